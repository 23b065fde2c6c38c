package query

import (
	"cmp"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/fastconn"
	"mumble.social/mumble/internal/sync/identity"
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
	s.endpointPaths[xrpc.PathPrefix+method.NSID] = true
	s.node.Router.FrequentQuery(method.NSID, func(w http.ResponseWriter, r *http.Request) error {
		handler(w, r)
		return nil
	})
}

// getHeader joins the values of a repeated header. name must be in canonical form.
func getHeader(r *http.Request, name string) string { return strings.Join(r.Header[name], ",") }

const jsonField = "Content-Type: application/json; charset=utf-8\r\n"

func (s *Server) newHandler(method endpoint.Endpoint) http.HandlerFunc {
	durations, sendRefusal := s.metrics.durations.WithLabelValues(method.NSID), s.prepareRefusal(method.NSID)
	return func(w http.ResponseWriter, r *http.Request) {
		x, err := s.admitExchange(r, &method)
		if err == errOverloaded {
			sendRefusal(w)
			return
		} else if err != nil {
			s.sendError(w, method.NSID, nil, err)
			return
		}
		defer x.release()
		err = x.respond(r.Context())
		x.buildFields()
		durations.Observe((s.limits.gate.GetTime() - x.arrival).Seconds())
		if err == nil {
			err = x.sendBody(w, len(x.call.Body) >= minCompressedBytes && acceptsGzip(getHeader(r, "Accept-Encoding")) && s.compression.appliesTo(r))
		}
		if err != nil {
			s.sendError(w, method.NSID, x.fields, err)
		}
	}
}

// sendBody sends the successful response, or returns an error and sends nothing.
func (x *exchange) sendBody(w http.ResponseWriter, isCompressed bool) error {
	if isCompressed {
		x.call.Body = x.server.encoder.CompressInPlace(x.call.Body, x.call.SegmentEnds)
	}
	if x.limits.unsentBytes.Load() > shrinkThresholdBytes {
		x.shrinkBody()
	}
	if err := x.beginSending(x.call.Body); err != nil {
		return err
	}
	if x.fields = append(x.fields, jsonField...); isCompressed {
		x.fields = append(x.fields, "Content-Encoding: gzip\r\nVary: Accept-Encoding\r\n"...)
	}
	if marks := formatMarks(&x.call); marks != "" {
		x.fields = x.fields.Add(headerIncomplete, marks)
	}
	fastconn.Send(w, http.StatusOK, x.fields, x.call.Body, sendTimeout)
	return nil
}

// formatMarks returns the value of Mumble-Incomplete. It is one line, because many clients read only the first of a header.
func formatMarks(call *endpoint.Call) (marks string) {
	if call.OmitsRecords {
		marks = "records"
	} else if call.HasPartialTotals {
		marks = "totals"
	}
	if call.IsIncomplete || call.OmitsGatedCount {
		return strings.TrimSuffix("counts, "+marks, ", ")
	}
	return marks
}

func encodeError(fields fastconn.Fields, response *xrpc.Error) (_ fastconn.Fields, body []byte) {
	if retryAfter := response.RetryAfterHeader(); retryAfter != "" {
		fields = fields.Add("Retry-After", retryAfter)
	}
	body, _ = response.MarshalJSON() // Its fields are strings and revisions.
	return append(fields, jsonField...), body
}

func (s *Server) sendError(w http.ResponseWriter, nsid string, fields fastconn.Fields, err error) {
	response := xrpc.ToError(err)
	s.metrics.countFailure(nsid, response)
	if response.Status == http.StatusInternalServerError {
		s.node.Logger.Error("read failed", "method", nsid, "error", err)
	}
	fields, body := encodeError(fields, response)
	fastconn.Send(w, response.Status, fields, body, sendTimeout)
}

// prepareRefusal returns sendError for errOverloaded, with its work done in advance. The cost of a refusal is goodput.
func (s *Server) prepareRefusal(nsid string) func(http.ResponseWriter) {
	fields, body := encodeError(nil, errOverloaded)
	getCounters := sync.OnceValue(func() []prometheus.Counter { return s.metrics.listFailureCounters(nsid, errOverloaded) })
	return func(w http.ResponseWriter) {
		for _, counter := range getCounters() {
			counter.Inc()
		}
		fastconn.Send(w, errOverloaded.Status, fields, body, sendTimeout)
	}
}

// buildFields sets the headers that a success and a failure have in common.
func (x *exchange) buildFields() {
	fields := fastconn.Fields(strconv.AppendInt(x.fields[:0].Begin(headerIdentityAge), x.identityAge.Milliseconds(), 10)).End()
	if x.hasReachedPosition {
		fields = fields.Add(headerPosition, x.server.cache.PositionToken())
	}
	if x.labels != nil && x.labels.ContentHeader() != "" {
		fields = fields.Add(labels.ContentHeader, x.labels.ContentHeader())
	}
	if x.viewerRev != 0 {
		fields = fastconn.Fields(x.viewerRev.Append(fields.Begin(headerViewerRev))).End()
	}
	if slices.ContainsFunc(x.call.Revs, func(reported endpoint.RepoRev) bool { return reported.Rev != 0 }) {
		fields = fastconn.Fields(appendRepoRevs(fields.Begin(headerRepoRev), x.call.Revs)).End()
	}
	x.fields = fields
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
	var services []map[string]string
	for _, id := range s.serviceIDs {
		serviceType := cmp.Or(map[string]string{"#bsky_appview": "BskyAppView", "#bsky_fg": "BskyFeedGenerator"}[id], identity.AppServiceType)
		services = append(services, map[string]string{"id": id, "type": serviceType, "serviceEndpoint": s.node.PublicURL})
	}
	return xrpc.WriteJSON(w, map[string]any{
		"@context":    []string{"https://www.w3.org/ns/did/v1"},
		"id":          s.node.DID,
		"alsoKnownAs": []string{"at://" + s.handle},
		"service":     services,
	})
}

// serveOwnDID verifies the view's handle.
func (s *Server) serveOwnDID(w http.ResponseWriter, _ *http.Request) error {
	w.Header().Set("Content-Type", "text/plain")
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
