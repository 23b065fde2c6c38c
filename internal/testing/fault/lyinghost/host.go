// Package lyinghost is a test tool in front of a host. It reports every request for repository content and, on
// request, truncates the responses, signs them with the wrong key or stalls them. A Host is safe for concurrent use.
package lyinghost

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const methodGetRepo = "com.atproto.sync.getRepo"

// Host forwards every request to the real host.
type Host struct {
	Upstream http.Handler
	// OnFetch receives each request for repository content. Requests for heads alone are not reported.
	OnFetch func(method string, dids []ids.DID)

	lies atomic.Pointer[Lies]
}

// Lies is a period in which a Host answers each request for content with the next of Names: "truncate",
// "wrongSignature" or "stall".
type Lies struct {
	Names []string
	Ended <-chan struct{} // Closing it releases stalled requests.
	Told  atomic.Int64
}

// SetLies starts a period of lies. nil ends it.
func (h *Host) SetLies(lies *Lies) { h.lies.Store(lies) }

func (h *Host) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	method := strings.TrimPrefix(r.URL.Path, "/xrpc/")
	dids, err := listFetchedDIDs(method, r)
	if err != nil {
		xrpc.WriteError(w, err)
		return
	}
	if len(dids) > 0 {
		h.OnFetch(method, dids)
	}
	lies := h.lies.Load()
	if len(dids) == 0 || lies == nil {
		h.Upstream.ServeHTTP(w, r)
		return
	}
	name := lies.Names[int(lies.Told.Add(1)-1)%len(lies.Names)]
	if name == "stall" {
		select {
		case <-r.Context().Done():
		case <-lies.Ended:
		}
		xrpc.WriteError(w, xrpc.Unavailable("the request was stalled"))
		return
	}
	truthful := httptest.NewRecorder()
	r.Header.Del("Accept-Encoding")
	h.Upstream.ServeHTTP(truthful, r)
	w.Header().Set("Content-Type", truthful.Header().Get("Content-Type"))
	w.WriteHeader(truthful.Code)
	_, _ = w.Write(falsify(name, method, truthful.Body.Bytes())) // A failure means that the client has gone.
}

// listFetchedDIDs returns the repositories whose content a request asks for, and leaves its body readable.
func listFetchedDIDs(method string, r *http.Request) ([]ids.DID, error) {
	if method == methodGetRepo {
		return []ids.DID{ids.DID(r.URL.Query().Get("did"))}, nil
	}
	if method != hostapi.MethodGetRepos && method != hostapi.MethodGetCommits {
		return nil, nil
	}
	body, err := xrpc.ReadBody(r, hostapi.MaxBatchRequestBytes)
	if err != nil {
		return nil, err
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	var batch struct {
		hostapi.RepoBatch
		hostapi.CommitBatch
	}
	_ = json.Unmarshal(body, &batch) // The real host answers a malformed request.
	for _, commits := range batch.Repos {
		if !commits.HeadOnly {
			batch.DIDs = append(batch.DIDs, commits.DID)
		}
	}
	return batch.DIDs, nil
}
