package query

import (
	"context"
	"net/http"
	"net/url"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/query/endpoint"
)

var minimumStateCheck = endpoint.Endpoint{NSID: "minimum-state", Viewer: endpoint.ViewerUnused, Handle: func(*endpoint.Call) error { return nil }}

// awaitMinimumState applies a request's minimum revisions and position to every route of the node that is no endpoint,
// such as an export, a stream or an image. Those read the cache or a partition afterwards, and neither goes back.
// An endpoint checks them in the snapshot of its response.
func (s *Server) awaitMinimumState(r *http.Request) error {
	if r.Header[headerMinRev] == nil && r.Header[headerMinPosition] == nil || s.endpointPaths[r.URL.Path] {
		return nil
	}
	return s.readAnonymously(r, &minimumStateCheck, headerMinRev, headerMinRevTimeout, headerMinPosition)
}

// readAnonymously runs method for the client of r, with only the given headers, and discards the response.
func (s *Server) readAnonymously(r *http.Request, method *endpoint.Endpoint, headerNames ...string) error {
	anonymous := r.WithContext(r.Context())
	anonymous.URL, anonymous.Header = new(url.URL), http.Header{"X-Forwarded-For": r.Header["X-Forwarded-For"]}
	for _, name := range headerNames {
		anonymous.Header[name] = r.Header[name]
	}
	x, err := s.admitExchange(anonymous, method)
	if err != nil {
		return err
	}
	defer x.release()
	return x.respond(r.Context())
}

// CatchUp returns once this node's reads include every change that the partition of did had before the call. It follows a
// read that has bypassed the cache, so that the revisions that the node reports never decrease.
func (s *Server) CatchUp(ctx context.Context, did ids.DID) error {
	return s.cache.CatchUp(ctx, did)
}
