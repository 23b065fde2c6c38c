package netclient

import "net/http"

// NewUnpooledHTTP returns a client that opens a connection to a normalized URL for each request, and follows no redirect.
// Unlike a pooled connection, that reaches the machine to which the URL leads now.
func (c *Client) NewUnpooledHTTP(serviceURL string) (*http.Client, error) {
	pooled, err := c.selectTransport(serviceURL)
	if err != nil {
		return nil, err
	}
	transport := pooled.Clone()
	transport.DisableKeepAlives = true
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}, nil
}
