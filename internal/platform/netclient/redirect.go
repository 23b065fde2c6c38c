package netclient

import (
	"fmt"
	"net/http"
)

const maxRedirectCount = 10

// checkRedirect is the http.Client.CheckRedirect of every client. After status 301, 302 or 303, net/http repeats a POST
// as a GET, whose success would pass for that of the write. A service that the operator configured is exempt from the
// guard, and limits this node by its address, so no other may direct requests to it.
func (c *Client) checkRedirect(request *http.Request, via []*http.Request) error {
	switch origin := formatOrigin(request.URL); {
	case request.Method != via[0].Method:
		return http.ErrUseLastResponse
	case len(via) >= maxRedirectCount:
		return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
	case c.isTrusted(origin) && !c.isTrusted(formatOrigin(via[len(via)-1].URL)) && !c.isTrusted(formatOrigin(via[0].URL)):
		return fmt.Errorf("redirect to the configured service %s: %w", origin, ErrForbiddenAddress)
	}
	return nil
}

// WithoutRedirects returns a client that returns a redirect instead of following it.
func WithoutRedirects(client *http.Client) *http.Client {
	return &http.Client{Transport: client.Transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}
