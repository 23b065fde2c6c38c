// Package httpproxy forwards the requests that a lying node answers truthfully. Its handlers are safe for concurrent use.
package httpproxy

import (
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"

	"mumble.social/mumble/internal/platform/netclient"
)

// New returns a handler that sends every request to backendURL, which is normalized.
func New(backendURL string, transport http.RoundTripper) *httputil.ReverseProxy {
	backend, _ := url.Parse(backendURL)
	return &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(backend)
			request.Out.Host = request.In.Host
		},
		Transport:     transport,
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
	}
}

// NewOpaque is New for a backend whose members the clients must not learn, because they would then bypass the proxy.
func NewOpaque(backendURL string, network *netclient.Client) http.Handler {
	network.Trust(backendURL)
	proxy := New(backendURL, network.HTTP().Transport)
	proxy.ModifyResponse = func(response *http.Response) error {
		response.Header.Del(netclient.MembersHeader)
		response.Header.Del(netclient.LeaderHeader)
		return nil
	}
	return proxy
}
