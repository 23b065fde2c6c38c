package replication

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

// formatServiceNames returns the value of netclient.ServiceHeader. A restored group keeps its public URL, and members that
// differ in their public URLs share the group's ID.
func (g *Group) formatServiceNames(groupID string) []string {
	return []string{g.node.PublicURL + " " + groupID}
}

// checkServiceNames refuses a request for a service of which this node's URL was once a member.
func (g *Group) checkServiceNames(r *http.Request) error {
	requested, names := r.Header.Get(netclient.ServiceHeader), g.node.PublicURL
	if current := g.routing.advertised.Load(); current != nil {
		names = current.service[0]
	}
	if requested == "" || netclient.IsSameService(requested, names) {
		return nil
	}
	return xrpc.NewError(http.StatusMisdirectedRequest, "MisdirectedRequest", "this node belongs to %s, not to %.300q", g.node.PublicURL, requested)
}
