package query

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/query/endpoint"
	"mumble.social/mumble/internal/xrpc"
)

// Header names, in canonical form.
const (
	headerMinRev        = "Mumble-Min-Rev"
	headerMinRevTimeout = "Mumble-Min-Rev-Timeout-Ms"
	headerRepoRev       = "Mumble-Repo-Rev"
	headerViewerRev     = "Atproto-Repo-Rev"
	headerIdentityAge   = "Mumble-Identity-Age-Ms"
)

func (s *Server) registerEndpoint(method endpoint.Endpoint) {
	durations := s.metrics.durations.WithLabelValues(method.NSID)
	s.node.Router.Query(method.NSID, func(w http.ResponseWriter, r *http.Request) error {
		start := time.Now()
		x, err := s.admitExchange(&method, request{
			params:        endpoint.Params(r.URL.RawQuery),
			authorization: r.Header.Get("Authorization"),
			minRev:        strings.Join(r.Header[headerMinRev], ","),
			minRevTimeout: r.Header.Get(headerMinRevTimeout),
		})
		if err == nil {
			defer x.release()
			err = x.respond(r.Context())
			x.setHeaders(w.Header())
		}
		durations.Observe(time.Since(start).Seconds())
		if err != nil {
			s.metrics.countFailure(method.NSID, xrpc.ToError(err).Status)
			return err
		}
		// The server clears the deadline after the response. Setting it fails only on a closed connection.
		_ = http.NewResponseController(w).SetWriteDeadline(start.Add(sendTimeout))
		xrpc.WriteEncodedJSON(w, x.call.Body)
		return nil
	})
}

func (x *exchange) setHeaders(header http.Header) {
	header[headerIdentityAge] = []string{strconv.FormatInt(x.identityAge.Milliseconds(), 10)}
	if x.viewerRev != 0 {
		header[headerViewerRev] = []string{x.viewerRev.String()}
	}
	var buffer [128]byte
	if value := appendRepoRevs(buffer[:0], x.call.Revs); len(value) > 0 {
		header[headerRepoRev] = []string{string(value)}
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
