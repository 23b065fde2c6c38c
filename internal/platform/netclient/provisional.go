package netclient

import (
	"context"
	"fmt"
	"net/http"
	"strings"
)

// Provisional members were learned from a third party. They are not stored, cannot name further members, and get only
// XRPC requests without credentials.

// unreachableQueueLength bounds the reports that nobody has received. A dropped one is repeated by the next failure.
const unreachableQueueLength = 1024

// UnreachableServices names a service after each of its failures, unless its members are known or it is trusted.
// It suits one receiver.
func (c *Client) UnreachableServices() <-chan string {
	return c.unreachable
}

func (c *Client) reportUnreachable(service string) {
	if !c.isTrusted(service) {
		select {
		case c.unreachable <- service:
		default:
		}
	}
}

// SetProvisionalMembers does nothing if the service's members are known.
func (c *Client) SetProvisionalMembers(service string, members []string) {
	c.members.mutex.Lock()
	defer c.members.mutex.Unlock()
	if c.members.services[service] == nil {
		c.members.setMembers(service, strings.Join(members, ",")).isProvisional = true
	}
}

// RemoveProvisionalMembers undoes SetProvisionalMembers.
func (c *Client) RemoveProvisionalMembers(service string) {
	c.members.mutex.Lock()
	defer c.members.mutex.Unlock()
	if state := c.members.services[service]; state != nil && state.isProvisional {
		delete(c.members.services, service)
	}
}

// ConfirmMembers replaces any provisional members with those that the service's own URL names, if that is ready.
func (c *Client) ConfirmMembers(ctx context.Context, service string) error {
	response, err := sendProbe(ctx, c.directClient, service+readinessPath)
	if err != nil {
		return err
	}
	if response.StatusCode >= http.StatusInternalServerError {
		return fmt.Errorf("%s/readyz returned status %d", service, response.StatusCode)
	}
	c.RemoveProvisionalMembers(service)
	c.ObserveHeaders(service, response.Header)
	return nil
}

// needsOwnURL reports whether request must not go to the provisional members of service.
func (c *Client) needsOwnURL(request *http.Request, service string) bool {
	if strings.HasPrefix(request.URL.Path, "/xrpc/") && request.Header.Get("Authorization") == "" {
		return false
	}
	c.members.mutex.Lock()
	defer c.members.mutex.Unlock()
	state := c.members.services[service]
	return state != nil && state.isProvisional
}
