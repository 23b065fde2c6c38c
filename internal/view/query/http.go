package query

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/fastconn"
	"mumble.social/mumble/internal/view/query/endpoint"
)

// Header names, in canonical form.
const (
	headerMinRev        = "Mumble-Min-Rev"
	headerMinRevTimeout = "Mumble-Min-Rev-Timeout-Ms"
	headerRepoRev       = "Mumble-Repo-Rev"
	headerPosition      = "Mumble-Position"
	headerMinPosition   = "Mumble-Min-Position"
	headerIncomplete    = "Mumble-Incomplete"
	headerViewerRev     = "Atproto-Repo-Rev"
	headerIdentityAge   = "Mumble-Identity-Age-Ms"
)

// The indexes of fastconn.Request.HeaderValues.
const (
	authorizationIndex = iota
	minRevIndex
	minRevTimeoutIndex
	minPositionIndex
	acceptEncodingIndex
)

var requestHeaderNames = []string{
	authorizationIndex:  "Authorization",
	minRevIndex:         headerMinRev,
	minRevTimeoutIndex:  headerMinRevTimeout,
	minPositionIndex:    headerMinPosition,
	acceptEncodingIndex: "Accept-Encoding",
}

func (s *Server) registerEndpoint(method endpoint.Endpoint) {
	route := s.connections.AddRoute(xrpc.PathPrefix+method.NSID, s.newHandler(method))
	s.node.Router.Query(method.NSID, func(w http.ResponseWriter, r *http.Request) error {
		route.ServeHTTP(w, r)
		return nil
	})
}

func (s *Server) newHandler(method endpoint.Endpoint) fastconn.Handler {
	durations := s.metrics.durations.WithLabelValues(method.NSID)
	return func(ctx context.Context, r *fastconn.Request, w fastconn.ResponseWriter) {
		start := time.Now()
		x, err := s.admitExchange(ctx, &method, request{
			client:        r.Client,
			minPosition:   r.HeaderValues[minPositionIndex],
			params:        endpoint.Params(r.RawQuery),
			authorization: r.HeaderValues[authorizationIndex],
			minRev:        r.HeaderValues[minRevIndex],
			minRevTimeout: r.HeaderValues[minRevTimeoutIndex],
		})
		if err == nil {
			defer x.release()
			err = x.respond(ctx)
			x.setHeaders(w)
		}
		durations.Observe(time.Since(start).Seconds())
		if err == nil {
			err = x.sendBody(w, s.compression.appliesTo(r) && acceptsGzip(r.HeaderValues[acceptEncodingIndex]))
		}
		if err != nil {
			s.sendError(w, method.NSID, err)
		}
	}
}

// sendBody sends the successful response, or returns an error and sends nothing.
func (x *exchange) sendBody(w fastconn.ResponseWriter, mayCompress bool) error {
	isCompressed := mayCompress && len(x.call.Body) >= minCompressedBytes
	if isCompressed {
		x.call.Body = x.server.encoder.CompressInPlace(x.call.Body, x.call.SegmentEnds)
	}
	if x.limits.sendingBytes.Load() > shrinkThresholdBytes {
		x.shrinkBody()
	}
	if err := x.beginSending(x.call.Body); err != nil {
		return err
	}
	if isCompressed {
		w.SetHeader("Content-Encoding", append(x.headerValue[:0], "gzip"...))
		w.SetHeader("Vary", append(x.headerValue[:0], "Accept-Encoding"...))
	}
	if x.call.IsIncomplete {
		w.SetHeader(headerIncomplete, []byte("counts"))
	}
	w.Send(http.StatusOK, x.call.Body)
	return nil
}

func (s *Server) sendError(w fastconn.ResponseWriter, nsid string, err error) {
	response := xrpc.ToError(err)
	s.metrics.countFailure(nsid, response)
	if response.Status == http.StatusInternalServerError {
		s.node.Logger.Error("read failed", "method", nsid, "error", err)
	}
	if retryAfter := response.RetryAfterHeader(); retryAfter != "" {
		w.SetHeader("Retry-After", []byte(retryAfter))
	}
	body, _ := response.MarshalJSON() // Its fields are strings and revisions.
	w.Send(response.Status, body)
}

func (x *exchange) setHeaders(w fastconn.ResponseWriter) {
	w.SetHeader(headerIdentityAge, strconv.AppendInt(x.headerValue[:0], x.identityAge.Milliseconds(), 10))
	if x.hasReachedPosition {
		w.SetHeader(headerPosition, x.server.cache.PositionToken())
	}
	if x.viewerRev != 0 {
		w.SetHeader(headerViewerRev, x.viewerRev.Append(x.headerValue[:0]))
	}
	if value := appendRepoRevs(x.headerValue[:0], x.call.Revs); len(value) > 0 {
		w.SetHeader(headerRepoRev, value)
	}
}

// appendRepoRevs appends the value of the Mumble-Repo-Rev header, which omits the repositories that
// have no revision.
func appendRepoRevs(dst []byte, revs []endpoint.RepoRev) []byte {
	separator := ""
	for _, reported := range revs {
		if reported.Rev != 0 {
			dst = reported.Rev.Append(append(append(append(dst, separator...), reported.DID...), '='))
			separator = ", "
		}
	}
	return dst
}

// serveDIDDocument lets a host resolve the view's did:web, in order to proxy requests to it.
func (s *Server) serveDIDDocument(w http.ResponseWriter, _ *http.Request) error {
	return xrpc.WriteJSON(w, map[string]any{
		"@context": []string{"https://www.w3.org/ns/did/v1"},
		"id":       s.node.DID,
		"service": []map[string]string{
			{"id": serviceIDs[0], "type": "BskyAppView", "serviceEndpoint": s.node.PublicURL},
			{"id": serviceIDs[1], "type": "BskyFeedGenerator", "serviceEndpoint": s.node.PublicURL},
		},
	})
}

// rejectUpdateSeen does not acknowledge what a query node could not keep.
func rejectUpdateSeen(http.ResponseWriter, *http.Request) error {
	return xrpc.NewError(http.StatusNotImplemented, "MethodNotImplemented",
		"a view stores no private state: call updateSeen on a Mumble host, or pass seenAt to listNotifications and getUnreadCount")
}
