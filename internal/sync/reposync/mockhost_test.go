package reposync

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// hostedRepo is a repository on a mockHost, whose mutex guards it.
type hostedRepo struct {
	*repotest.Repo
	host      *mockHost
	status    string             // Empty if active.
	log       []*firehose.Commit // The retained commits.
	changedAt int
}

// mockHost serves the sync API from memory. Its stream carries only what the test publishes.
type mockHost struct {
	stream mockStream
	url    string
	server *httptest.Server

	mu                  sync.Mutex
	repos               map[ids.DID]*hostedRepo
	isStandard          bool
	isDown              bool
	listsOneRepoPerPage bool
	isListingEndless    bool
	logID               int // Changing it invalidates audit cursors.
	changeCount         int
	// alterExport, if set, replaces each export. beforeRequest runs without the mutex.
	alterExport   func(export []byte) []byte
	beforeRequest func(r *http.Request)
	refuseRequest func(r *http.Request) bool
	refusalStatus int // Default: 503.
	// replaceResponse, if set, may return another body in place of a successful one. It runs without the mutex.
	replaceResponse func(r *http.Request, body []byte) []byte
	// Requests for content, by repository.
	commitFetches, exportFetches map[ids.DID]int
	knownRevs                    []hostapi.KnownRev // Of every getHeads request.
}

func newMockHost(isStandard bool) (*mockHost, http.Handler) {
	h := &mockHost{
		repos: make(map[ids.DID]*hostedRepo), isStandard: isStandard,
		commitFetches: make(map[ids.DID]int), exportFetches: make(map[ids.DID]int),
	}
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	router.Query("com.atproto.sync.subscribeRepos", func(w http.ResponseWriter, r *http.Request) error {
		h.stream.ServeHTTP(w, r)
		return nil
	})
	router.Query(hostapi.MethodListChangedRepos, h.guard(h.listChangedRepos))
	router.Procedure(hostapi.MethodGetHeads, h.guard(h.getHeads))
	router.Procedure(hostapi.MethodGetCommits, h.guard(h.getCommits))
	router.Procedure(hostapi.MethodGetRepos, h.guard(h.getRepos))
	router.Query("com.atproto.sync.listRepos", h.guard(h.listRepos))
	for _, method := range []string{"getRepoStatus", "getRecord", "getRepo"} {
		router.Query("com.atproto.sync."+method, h.guard(h.serveStandardRead))
	}
	return h, router
}

func startMockHost(t testing.TB, isStandard bool) *mockHost {
	h, router := newMockHost(isStandard)
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	h.server, h.url = server, server.URL
	return h
}

func (h *mockHost) update(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

func (h *mockHost) setDown(isDown bool) {
	h.update(func() { h.isDown = isDown })
	h.stream.setDown(isDown)
}

// guard runs handler with the mutex held, and sends its response after releasing it.
func (h *mockHost) guard(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		var beforeRequest func(*http.Request)
		var replaceResponse func(*http.Request, []byte) []byte
		if h.update(func() { beforeRequest, replaceResponse = h.beforeRequest, h.replaceResponse }); beforeRequest != nil {
			beforeRequest(r)
		}
		response := httptest.NewRecorder()
		h.update(func() {
			switch {
			case h.isDown || h.refuseRequest != nil && h.refuseRequest(r):
				err = xrpc.NewError(cmp.Or(h.refusalStatus, http.StatusServiceUnavailable), "Refused", "down")
			case h.isStandard && strings.Contains(r.URL.Path, "social.mumble"):
				err = xrpc.NotImplemented(r.URL.Path)
			default:
				err = handler(response, r)
			}
		})
		if err == nil && replaceResponse != nil {
			_, _ = w.Write(replaceResponse(r, response.Body.Bytes()))
		} else if err == nil {
			_, _ = w.Write(response.Body.Bytes())
		}
		return err
	}
}

// addRepo starts hosting source, without any retained commits.
func (h *mockHost) addRepo(source *repotest.Repo) *hostedRepo {
	hosted := &hostedRepo{Repo: source, host: h}
	hosted.update(func() { source.NullPrev, h.repos[source.DID] = h.isStandard, hosted })
	return hosted
}

// update calls change with the host's mutex held, and lists the repository as changed.
func (r *hostedRepo) update(change func()) {
	r.host.update(func() {
		change()
		r.host.changeCount++
		r.changedAt = r.host.changeCount
	})
}

// commit applies the writes and returns the event, which it does not publish.
func (r *hostedRepo) commit(writes ...repo.Write) (event *firehose.Commit) {
	r.update(func() {
		event = r.Apply(writes...)
		r.log = append(r.log, event)
	})
	return event
}

func (r *hostedRepo) setStatus(status string) *firehose.Account {
	r.update(func() { r.status = status })
	return &firehose.Account{Seq: 1, DID: r.DID, Time: r.Now(), Active: status == "", Status: status}
}

func (r *hostedRepo) clone() (copied *repotest.Repo) {
	r.host.update(func() { copied = r.Clone() })
	return copied
}

func (r *hostedRepo) getFetchCounts() (commitCount, exportCount int) {
	r.host.update(func() { commitCount, exportCount = r.host.commitFetches[r.DID], r.host.exportFetches[r.DID] })
	return commitCount, exportCount
}

func (h *mockHost) describeHead(did ids.DID) hostapi.SignedHead {
	hosted := h.repos[did]
	if hosted == nil || !hosted.Head.CID.Defined() {
		return hostapi.SignedHead{Head: hostapi.Head{DID: did, Status: hostapi.StatusNotFound}}
	}
	head := hostapi.SignedHead{Head: hostapi.Head{DID: did, Active: hosted.status == "", Status: hosted.status}}
	if hosted.status != hostapi.StatusDeleted {
		head.Rev, head.Commit = hosted.Head.Commit.Rev, hosted.Head.CID
	}
	if head.Active {
		head.Block = hosted.Head.Block
	}
	return head
}

func (h *mockHost) listByChange() []*hostedRepo {
	listed := slices.SortedFunc(maps.Values(h.repos), func(a, b *hostedRepo) int { return cmp.Compare(a.changedAt, b.changedAt) })
	return slices.DeleteFunc(listed, func(hosted *hostedRepo) bool { return !hosted.Head.CID.Defined() })
}

func (h *mockHost) listChangedRepos(w http.ResponseWriter, r *http.Request) error {
	const pageSize = 500
	var logID, offset int
	_, err := fmt.Sscanf(r.FormValue("cursor"), "%d-%d", &logID, &offset)
	page := hostapi.ChangedRepos{Reset: err == nil && logID != h.logID}
	if page.Reset {
		offset = 0
	}
	for _, hosted := range h.listByChange() {
		if page.More = len(page.Repos) == pageSize; page.More {
			break
		}
		if hosted.changedAt > offset {
			page.Repos, offset = append(page.Repos, h.describeHead(hosted.DID).Head), hosted.changedAt
		}
	}
	page.Cursor, page.More = fmt.Sprintf("%d-%d", h.logID, offset), page.More || h.isListingEndless
	return xrpc.WriteJSON(w, page)
}

func (h *mockHost) listRepos(w http.ResponseWriter, r *http.Request) error {
	var page hostapi.RepoList
	listed := h.listByChange()
	if h.listsOneRepoPerPage {
		index, _ := strconv.Atoi(r.FormValue("cursor"))
		listed, page.Cursor = listed[min(index, len(listed)):min(index+1, len(listed))], strconv.Itoa(index+1)
	}
	for _, hosted := range listed {
		head := h.describeHead(hosted.DID)
		page.Repos = append(page.Repos, hostapi.ListedRepo{DID: head.DID, Head: head.Commit, Rev: head.Rev, Active: &head.Active, Status: head.Status})
	}
	return xrpc.WriteJSON(w, page)
}

func (h *mockHost) getHeads(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.DIDBatch
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	h.knownRevs = append(h.knownRevs, input.KnownRevs...)
	var output hostapi.SignedHeads
	for _, did := range input.DIDs {
		output.Heads = append(output.Heads, h.describeHead(did))
	}
	return xrpc.WriteJSON(w, output)
}

func writeSection(output *hostapi.SectionWriter, header hostapi.SectionHeader, chunks ...[]byte) {
	_ = output.BeginSection(header)
	for _, chunk := range chunks {
		_, _ = output.Write(chunk)
	}
	_ = output.EndSection()
}

func (h *mockHost) getCommits(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.CommitBatch
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	output := hostapi.NewSectionWriter(w)
	for _, requested := range input.Repos {
		h.commitFetches[requested.DID]++
		header := hostapi.SectionHeader{SignedHead: h.describeHead(requested.DID), Error: hostapi.ErrorNotRetained}
		var frames [][]byte
		if header.Active {
			log := h.repos[requested.DID].log
			start := slices.IndexFunc(log, func(event *firehose.Commit) bool { return event.Since == requested.Since })
			if start >= 0 && len(log)-start <= input.MaxCommits {
				header.Error = ""
				for _, event := range log[start:] {
					frames = append(frames, event.Append(nil))
				}
			}
		}
		writeSection(output, header, frames...)
	}
	return output.Flush()
}

func (h *mockHost) export(did ids.DID) []byte {
	h.exportFetches[did]++
	export := h.repos[did].Export()
	if h.alterExport != nil {
		return h.alterExport(export)
	}
	return export
}

func (h *mockHost) getRepos(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.RepoBatch
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	output := hostapi.NewSectionWriter(w)
	for _, did := range input.DIDs {
		switch header := (hostapi.SectionHeader{SignedHead: h.describeHead(did)}); {
		case !header.Active:
			writeSection(output, hostapi.SectionHeader{SignedHead: header.SignedHead, Error: hostapi.ErrorInactive})
		case int64(len(h.repos[did].Records)) > input.MaxRecords:
			writeSection(output, hostapi.SectionHeader{SignedHead: header.SignedHead, Error: hostapi.ErrorTooLarge})
		default:
			writeSection(output, header, h.export(did))
		}
	}
	return output.Flush()
}

func (h *mockHost) serveStandardRead(w http.ResponseWriter, r *http.Request) (err error) {
	head := h.describeHead(ids.DID(r.FormValue("did")))
	switch method := r.URL.Path[strings.LastIndex(r.URL.Path, ".")+1:]; {
	case head.Status == hostapi.StatusNotFound:
		return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "no such repository")
	case method == "getRepoStatus":
		return xrpc.WriteJSON(w, hostapi.RepoStatus{DID: head.DID, Active: head.Active, Status: head.Status, Rev: head.Rev})
	case !head.Active:
		return xrpc.NewError(http.StatusBadRequest, "RepoDeactivated", "inactive")
	case method == "getRecord":
		hosted := h.repos[head.DID]
		proof, _ := repo.BuildRecordProof(hosted.Head, hosted.Nodes, r.FormValue("collection")+"/"+r.FormValue("rkey"), hosted.GetRecord)
		_, err = w.Write(proof)
	default:
		_, err = w.Write(h.export(head.DID))
	}
	return err
}
