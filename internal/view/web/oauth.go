package web

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

// oauthConfig is shared by the page and the client's metadata.
var oauthConfig = struct {
	MetadataPath string `json:"metadataPath"`
	Scope        string `json:"scope"`
}{"/oauth-client-metadata.json", "atproto transition:generic identity:* account:email account:status?action=manage account:repo?action=manage"}

// serveClientMetadata describes the client at the origin of the request, because each query node of a view can have its own.
func serveClientMetadata(w http.ResponseWriter, r *http.Request) error {
	origin, err := netclient.NormalizeURL(r.Host)
	if err != nil {
		return xrpc.InvalidRequest("the Host header: %v", err)
	}
	return xrpc.WriteJSON(w, map[string]any{
		"client_id": origin + oauthConfig.MetadataPath, "client_name": "Mumble", "client_uri": origin, "redirect_uris": []string{origin + "/"},
		"scope": oauthConfig.Scope, "grant_types": []string{"authorization_code", "refresh_token"}, "response_types": []string{"code"},
		"token_endpoint_auth_method": "none", "dpop_bound_access_tokens": true,
	})
}
