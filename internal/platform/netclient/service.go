package netclient

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"
)

// A member's URL can pass to another service, and a service can leave its members. Only the service's own URL has
// authority over either: it gives the names that members must have, and is asked again once per revalidationInterval.

// ServiceHeader holds the names of a replicated service, separated by spaces: its public URL and its group's ID.
// A request to a member has it too, and a member that has none of the names answers 421 without executing the request.
const ServiceHeader = "Mumble-Service"

const revalidationInterval = time.Minute

// ErrNotMember reports a response from a member's URL that is not from the service.
var ErrNotMember = errors.New("the URL of a former member now belongs to another service")

// IsSameService reports whether two values of ServiceHeader have a name in common.
func IsSameService(names, otherNames string) bool {
	return names == otherNames && names != "" ||
		slices.ContainsFunc(strings.Fields(names), func(name string) bool { return slices.Contains(strings.Fields(otherNames), name) })
}

// isMemberResponse reports whether a response is from the service. The mirror of a relay sends members and no names.
func (s *replicatedService) isMemberResponse(header http.Header) bool {
	if names := header.Get(ServiceHeader); names != "" && s.names != "" {
		return IsSameService(names, s.names)
	}
	return s.names == "" || header.Get(MembersHeader) == s.membersHeader
}

func (t *memberTable) getNames(service string) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.services[service]; state != nil {
		return state.names
	}
	return ""
}

// revalidateMembers takes the members from the service's own URL, and forgets them if that is ready and names none.
func (c *Client) revalidateMembers(service string) {
	response, err := sendProbe(context.Background(), c.directClient, service+readinessPath)
	if err != nil {
		return
	}
	c.ObserveHeaders(service, response.Header)
	if response.StatusCode != http.StatusOK || response.Header.Get(MembersHeader) != "" {
		return
	}
	c.members.mutex.Lock()
	delete(c.members.services, service)
	c.members.mutex.Unlock()
	c.members.requestSave()
}
