// Package syncapi serves the reads by which other services copy and check repositories: the
// com.atproto.sync queries and the batch methods of package hostapi. Handlers run concurrently on
// any member. Heads come from memory, and contents from a snapshot of the store.
package syncapi

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/records"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/ratelimit"
)

// Limits of the standard methods.
const (
	// MaxConcurrentExports counts getRepo, getRepos and getCommits requests together.
	MaxConcurrentExports = 512
	// MaxConcurrentBlockSearches is low because getBlocks may read a whole repository for a small response.
	MaxConcurrentBlockSearches = 16
	// MaxConcurrentCollectionListings bounds listReposByCollection, which may read every repository for a small response.
	MaxConcurrentCollectionListings = 64
	// MaxSearchedRecordsPerHour keeps one address below 1% of a processor.
	MaxSearchedRecordsPerHour = 10_000_000
	MaxListLimit              = 1000
	MaxBlocksPerRequest       = 100

	defaultListLimit = 500
	carContentType   = "application/vnd.ipld.car"
)

type service struct {
	*backend.Backend
	// searchedRecords limits the work of getBlocks.
	searchedRecords *ratelimit.Limiter
	losses          LossRecorder
}

// LossRecorder takes the consumers' evidence of commits that the host has lost.
type LossRecorder interface {
	// CheckCursor takes the seq of a cursor that is not from this host's history.
	CheckCursor(ctx context.Context, seq int64)
	// MayLackRev reports whether rev is above the head of account, and may be from a history that the host has lost.
	MayLackRev(account *state.Repo, rev ids.TID) (bool, error)
	// SelectNewClaims returns those of knownRevs that RecordClaims must receive, on the leader.
	SelectNewClaims(knownRevs []hostapi.KnownRev) ([]hostapi.KnownRev, error)
	RecordClaims(ctx context.Context, claims []hostapi.KnownRev) error
}

// Register adds the package's routes.
func Register(b *backend.Backend, disableRateLimits bool, losses LossRecorder) {
	s, read := service{Backend: b, losses: losses}, b.Store.ServeRepoRead
	if !disableRateLimits {
		s.searchedRecords = ratelimit.New(ratelimit.Policy{Name: "records searched by getBlocks for one address", Count: MaxSearchedRecordsPerHour, Interval: time.Hour})
	}
	limit := admission.LimitConcurrency("exports", MaxConcurrentExports)
	b.Router.Query("com.atproto.sync.getLatestCommit", read(s.getLatestCommit))
	b.Router.Query("com.atproto.sync.getRepoStatus", read(s.getRepoStatus))
	b.Router.Query("com.atproto.sync.listRepos", b.ScheduleRead(s.listRepos))
	b.Router.Query(hostapi.MethodListReposByCollection, read(admission.LimitConcurrency("listings of collections", MaxConcurrentCollectionListings)(s.listReposByCollection)))
	b.Router.Query("com.atproto.sync.getRecord", b.ScheduleRead(s.getRecord))
	b.Router.Query("com.atproto.sync.getRepo", read(limit(s.getRepo)))
	b.Router.Query("com.atproto.sync.getBlocks", read(admission.LimitConcurrency("block searches", MaxConcurrentBlockSearches)(backend.BufferResponse(s.getBlocks))))
	b.Router.Query(hostapi.MethodListChangedRepos, read(clientlimit.WithTurns(b.Scheduler, s.listChangedRepos)))
	b.Router.Procedure(hostapi.MethodGetHeads, b.Store.ServeRepair(clientlimit.WithTurns(b.Scheduler, s.getHeads)))
	b.Router.Procedure(hostapi.MethodGetCommits, b.Store.ServeRepair(limit(clientlimit.WithTurns(b.Scheduler, s.getCommits))))
	b.Router.Procedure(hostapi.MethodGetRepos, b.Store.ServeRepair(limit(s.getRepos)))
}

func (s service) getLatestCommit(w http.ResponseWriter, r *http.Request) error {
	repo, err := s.Store.FindRepo(r.URL.Query().Get("did"))
	if err != nil {
		return err
	}
	if err := s.CheckReadable(r, repo); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, hostapi.LatestCommit{CID: repo.Commit, Rev: repo.Rev})
}

func (s service) getRepoStatus(w http.ResponseWriter, r *http.Request) error {
	repo, err := s.Store.FindRepo(r.URL.Query().Get("did"))
	if err != nil {
		return err
	}
	output := hostapi.RepoStatus{DID: repo.DID, Status: repo.Status()}
	if output.Active = output.Status == ""; output.Active {
		output.Rev = repo.Rev
	}
	return xrpc.WriteJSON(w, output)
}

func (s service) listRepos(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	limit, err := xrpc.ParseLimit(query, defaultListLimit, MaxListLimit)
	if err != nil {
		return err
	}
	cursor := query.Get("cursor")
	if _, err := ids.ParseDID(cursor); err != nil && cursor != "" {
		return xrpc.InvalidRequest("cursor=%.100q is not a cursor of listRepos", cursor)
	}
	repos, err := s.Store.ListRepos(cursor, limit)
	if err != nil {
		return err
	}
	page := hostapi.RepoList{Repos: make([]hostapi.ListedRepo, len(repos))}
	for index, repo := range repos {
		head := repo.Summarize()
		page.Repos[index] = hostapi.ListedRepo{DID: head.DID, Head: head.Commit, Rev: head.Rev, Active: &head.Active, Status: head.Status}
	}
	if len(repos) == limit {
		page.Cursor = string(repos[limit-1].DID)
	}
	return xrpc.WriteJSON(w, page)
}

// viewContents calls view with a reader of the repository that the did parameter names.
func (s service) viewContents(r *http.Request, view func(pebble.Reader, *contents.Reader, state.Head) error) error {
	return s.ViewReadableRepo(r, r.URL.Query().Get("did"), func(snapshot pebble.Reader, repo *state.Repo) error {
		reader := contents.NewReader(snapshot)
		defer reader.Close()
		return view(snapshot, reader, repo.Head)
	})
}

func (s service) writeArchive(w http.ResponseWriter, archive []byte) error {
	return admission.StreamResponse(w, s.Logger, carContentType, func(output io.Writer) error {
		_, err := output.Write(archive)
		return err
	})
}

func (s service) getRecord(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	path, err := records.JoinPath(query.Get("collection"), query.Get("rkey"))
	if err != nil {
		return err
	}
	return s.viewContents(r, func(_ pebble.Reader, reader *contents.Reader, head state.Head) error {
		proof, err := reader.BuildRecordProof(head, path)
		if err != nil {
			return err
		}
		return s.writeArchive(w, proof)
	})
}

// getRepo returns only the commit if since is its revision. For any other since it returns the whole
// export, because the repository specification requires a reader of a diff to ignore additional blocks.
func (s service) getRepo(w http.ResponseWriter, r *http.Request) error {
	text := r.URL.Query().Get("since")
	since, err := ids.ParseTID(text)
	if text != "" && err != nil {
		return xrpc.InvalidRequest("since: %v", err)
	}
	return s.viewContents(r, func(_ pebble.Reader, reader *contents.Reader, head state.Head) error {
		if text != "" && since == head.Rev {
			return admission.StreamResponse(w, s.Logger, carContentType, func(output io.Writer) error {
				_, err := output.Write(car.Encode(head.Commit, car.Block{CID: head.Commit, Data: head.Block}))
				return err
			})
		}
		return admission.StreamResponse(w, s.Logger, carContentType, s.scheduleExport(r, func(output io.Writer) error { return reader.WriteExport(output, head) }))
	})
}
