package identities_test

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

// scriptedHost serves the standard sync API for whatever repositories and events a test gives it.
type scriptedHost struct {
	url string

	mutex sync.Mutex // Protects repos, and serializes appends to log.
	repos map[ids.DID]*repotest.Repo
	log   *eventlog.Log
}

func (h *scriptedHost) Run(ctx context.Context) error { <-ctx.Done(); return nil }
func (h *scriptedHost) Ready() error                  { return nil }
func (h *scriptedHost) Close() error                  { return h.log.Close() }

func startScriptedHost(t *testing.T) *scriptedHost {
	h := &scriptedHost{repos: map[ids.DID]*repotest.Repo{}}
	daemontest.Start(t, "host", func(node *daemon.Node) (_ *scriptedHost, err error) {
		if h.log, err = eventlog.Open(eventlog.Options{FS: node.FS, Dir: node.FS.PathJoin(node.DataDir, "events")}); err != nil {
			return nil, err
		}
		h.url = node.PublicURL
		node.Router.Query(stream.NSID, stream.NewServer(node, stream.Config{Log: h.log}).Serve)
		node.Router.Query("com.atproto.sync.listRepos", h.listRepos)
		h.registerRead(node, "getRepo", func(_ *http.Request, hosted *repotest.Repo) ([]byte, error) { return hosted.Export(), nil })
		h.registerRead(node, "getRecord", func(r *http.Request, hosted *repotest.Repo) ([]byte, error) {
			return repo.BuildRecordProof(hosted.Head, hosted.Nodes, r.FormValue("collection")+"/"+r.FormValue("rkey"), hosted.GetRecord)
		})
		h.registerRead(node, "getRepoStatus", func(_ *http.Request, hosted *repotest.Repo) ([]byte, error) {
			return json.Marshal(hostapi.RepoStatus{DID: hosted.DID, Active: true, Rev: hosted.Head.Commit.Rev})
		})
		return h, nil
	})
	return h
}

func (h *scriptedHost) registerRead(node *daemon.Node, method string, read func(*http.Request, *repotest.Repo) ([]byte, error)) {
	node.Router.Query("com.atproto.sync."+method, func(w http.ResponseWriter, r *http.Request) error {
		h.mutex.Lock()
		hosted := h.repos[ids.DID(r.FormValue("did"))]
		h.mutex.Unlock()
		if hosted == nil {
			return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "no such repository")
		}
		body, err := read(r, hosted)
		if err == nil {
			_, _ = w.Write(body) // A failure means that the client has gone.
		}
		return err
	})
}

func (h *scriptedHost) listRepos(w http.ResponseWriter, _ *http.Request) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var page hostapi.RepoList
	for _, did := range slices.Sorted(maps.Keys(h.repos)) {
		head := h.repos[did].Head
		page.Repos = append(page.Repos, hostapi.ListedRepo{DID: did, Head: head.CID, Rev: head.Commit.Rev, Active: new(true)})
	}
	return xrpc.WriteJSON(w, page)
}

// serveRepo makes a copy of repository the state that the host exports.
func (h *scriptedHost) serveRepo(repository *repotest.Repo) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.repos[repository.DID] = repository.Clone()
}

func (h *scriptedHost) publishCommit(t *testing.T, commit *firehose.Commit) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	commit.Seq = h.log.AppendedSeq() + 1
	requireNoError(t, h.log.Append(eventlog.Event{Seq: commit.Seq, Tag: uint16(commit.DID.Slot()), Payload: commit.Append(nil)}))
	h.log.Publish(commit.Seq)
}

// writePost commits a post to repository, serves the result and publishes the commit.
func (h *scriptedHost) writePost(t *testing.T, repository *repotest.Repo, text string) *firehose.Commit {
	commit := repository.Apply(newPost(repository, text))
	h.serveRepo(repository)
	h.publishCommit(t, commit)
	return commit
}

func newPost(repository *repotest.Repo, text string) repo.Write {
	return repotest.Put("app.bsky.feed.post/"+repository.NextRev().String(), map[string]any{"text": text, "createdAt": "2026-01-01T00:00:00Z"})
}
