package query

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/view/labels"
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

func (s *Server) registerEndpoint(method endpoint.Endpoint) {
	handler := s.newHandler(method)
	s.node.Router.FrequentQuery(method.NSID, func(w http.ResponseWriter, r *http.Request) error {
		handler(w, r)
		return nil
	})
}

// getHeader joins the values of a repeated header. name must be in canonical form.
func getHeader(r *http.Request, name string) string { return strings.Join(r.Header[name], ",") }

// setHeader requires name in canonical form.
func setHeader(w http.ResponseWriter, name, value string) { w.Header()[name] = []string{value} }

// sendJSON reports no failure, because that means that the client is gone.
func sendJSON(w http.ResponseWriter, status int, body []byte) {
	// The server clears the deadline after the response.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(sendTimeout))
	setHeader(w, "Content-Type", "application/json; charset=utf-8")
	setHeader(w, "Content-Length", strconv.Itoa(len(body)))
	w.WriteHeader(status)
	_, _ = w.Write(body)
}

func (s *Server) newHandler(method endpoint.Endpoint) http.HandlerFunc {
	durations := s.metrics.durations.WithLabelValues(method.NSID)
	return func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		start := time.Now()
		x, err := s.admitExchange(ctx, &method, request{
			client:        ratelimit.GetClientKey(r),
			header:        r.Header,
			minPosition:   getHeader(r, headerMinPosition),
			params:        endpoint.Params(r.URL.RawQuery),
			authorization: getHeader(r, "Authorization"),
			minRev:        getHeader(r, headerMinRev),
			minRevTimeout: getHeader(r, headerMinRevTimeout),
		})
		if err == nil {
			defer x.release()
			err = x.respond(ctx)
			x.setHeaders(w)
		}
		durations.Observe(time.Since(start).Seconds())
		if err == nil {
			err = x.sendBody(w, s.compression.appliesTo(r) && acceptsGzip(getHeader(r, "Accept-Encoding")))
		}
		if err != nil {
			s.sendError(w, method.NSID, err)
		}
	}
}

// sendBody sends the successful response, or returns an error and sends nothing.
func (x *exchange) sendBody(w http.ResponseWriter, mayCompress bool) error {
	isCompressed := mayCompress && len(x.call.Body) >= minCompressedBytes
	if isCompressed {
		x.call.Body = x.server.encoder.CompressInPlace(x.call.Body, x.call.SegmentEnds)
	}
	if x.limits.unsentBytes.Load() > shrinkThresholdBytes {
		x.shrinkBody()
	}
	if err := x.beginSending(x.call.Body); err != nil {
		return err
	}
	if isCompressed {
		setHeader(w, "Content-Encoding", "gzip")
		setHeader(w, "Vary", "Accept-Encoding")
	}
	if x.call.IsIncomplete || x.call.OmitsGatedCount {
		setHeader(w, headerIncomplete, "counts")
	}
	if x.call.OmitsRecords {
		w.Header().Add(headerIncomplete, "records")
	} else if x.call.HasPartialTotals {
		w.Header().Add(headerIncomplete, "totals")
	}
	sendJSON(w, http.StatusOK, x.call.Body)
	return nil
}

func (s *Server) sendError(w http.ResponseWriter, nsid string, err error) {
	response := xrpc.ToError(err)
	s.metrics.countFailure(nsid, response)
	if response.Status == http.StatusInternalServerError {
		s.node.Logger.Error("read failed", "method", nsid, "error", err)
	}
	if retryAfter := response.RetryAfterHeader(); retryAfter != "" {
		setHeader(w, "Retry-After", retryAfter)
	}
	body, _ := response.MarshalJSON() // Its fields are strings and revisions.
	sendJSON(w, response.Status, body)
}

func (x *exchange) setHeaders(w http.ResponseWriter) {
	setHeader(w, headerIdentityAge, strconv.FormatInt(x.identityAge.Milliseconds(), 10))
	if x.hasReachedPosition {
		setHeader(w, headerPosition, x.server.cache.PositionToken())
	}
	if x.labels != nil {
		setHeader(w, labels.ContentHeader, x.labels.ContentHeader())
	}
	if x.viewerRev != 0 {
		setHeader(w, headerViewerRev, x.viewerRev.String())
	}
	if value := appendRepoRevs(x.headerValue[:0], x.call.Revs); len(value) > 0 {
		setHeader(w, headerRepoRev, string(value))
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
		"@context":    []string{"https://www.w3.org/ns/did/v1"},
		"id":          s.node.DID,
		"alsoKnownAs": []string{"at://" + s.handle},
		"service": []map[string]string{
			{"id": serviceIDs[0], "type": "BskyAppView", "serviceEndpoint": s.node.PublicURL},
			{"id": serviceIDs[1], "type": "BskyFeedGenerator", "serviceEndpoint": s.node.PublicURL},
		},
	})
}

// serveOwnDID verifies the view's handle.
func (s *Server) serveOwnDID(w http.ResponseWriter, _ *http.Request) error {
	setHeader(w, "Content-Type", "text/plain")
	_, _ = io.WriteString(w, s.node.DID) // A failure means that the client is gone.
	return nil
}

// resolveOwnHandle extends the handler of resolveHandle by the view's handle, unless an account has that.
func (s *Server) resolveOwnHandle(resolve func(*endpoint.Call) error) func(*endpoint.Call) error {
	return func(call *endpoint.Call) error {
		err := resolve(call)
		if !xrpc.HasErrorName(err, "HandleNotFound") || !strings.EqualFold(call.Params.Get("handle"), s.handle) {
			return err
		}
		call.AppendString(`{"did":`, s.node.DID)
		call.Append("}")
		return nil
	}
}

// rejectUpdateSeen does not acknowledge what a query node could not keep.
func rejectUpdateSeen(http.ResponseWriter, *http.Request) error {
	return xrpc.NewError(http.StatusNotImplemented, "MethodNotImplemented",
		"a view stores no private state: call updateSeen on a Mumble host, or pass seenAt to listNotifications and getUnreadCount")
}
