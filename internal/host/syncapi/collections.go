package syncapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/contents"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

// No index lists the accounts of a collection, because every commit would pay for it. These methods seek in each
// repository instead, as bulk work. See journal/decisions/views-of-selected-collections.md.

const (
	// maxCollectionScanTime ends a page of listReposByCollection, which can then be short or empty.
	maxCollectionScanTime = 5 * time.Second
	// collectionScanChunk is the number of repositories that are read from one snapshot, in one turn.
	collectionScanChunk = 256
)

// findCollectionHolders reports for each of heads whether its account is active and has a record in one of collections,
// at that revision or a later one. It reports true if the store is behind the head, so that no account is missed.
func (s service) findCollectionHolders(ctx context.Context, client string, heads []hostapi.Head, collections []string) (isHolder []bool, err error) {
	for chunk := range slices.Chunk(heads, collectionScanChunk) {
		ticket, err := s.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Bulk, Tenant: client})
		if err != nil {
			return nil, err
		}
		err = s.Store.View(func(snapshot pebble.Reader) error {
			reader := contents.NewReader(snapshot)
			defer reader.Close()
			for _, head := range chunk {
				repo, err := state.ReadRepo(snapshot, head.DID)
				hasCollection := head.Active
				if err == nil && head.Active && repo != nil && (repo.Rev >= head.Rev || repo.IsDeleted()) {
					hasCollection, err = reader.HasCollection(repo.Storage, collections)
				}
				if err != nil {
					return err
				}
				isHolder = append(isHolder, hasCollection)
			}
			return nil
		})
		if ticket.Release(); err != nil {
			return nil, err
		}
	}
	return isHolder, nil
}

func (s service) listReposByCollection(w http.ResponseWriter, r *http.Request) error {
	collection, limit, err := hostapi.ParseCollectionListing(r.URL.Query())
	if err != nil {
		return err
	}
	page := hostapi.CollectionRepos{Repos: []hostapi.CollectionRepo{}, Cursor: r.URL.Query().Get("cursor")}
	if _, err := ids.ParseDID(page.Cursor); err != nil && page.Cursor != "" {
		return xrpc.InvalidRequest("cursor=%.100q is not a cursor of listReposByCollection", page.Cursor)
	}
	for deadline := time.Now().Add(maxCollectionScanTime); time.Now().Before(deadline); {
		repos, err := s.Store.ListRepos(page.Cursor, collectionScanChunk)
		if err != nil {
			return err
		} else if len(repos) == 0 {
			page.Cursor = ""
			break
		}
		heads := make([]hostapi.Head, len(repos))
		for index, repo := range repos {
			heads[index] = repo.Summarize()
		}
		isHolder, err := s.findCollectionHolders(r.Context(), ratelimit.GetClientKey(r), heads, []string{collection})
		if err != nil {
			return err
		}
		for index, head := range heads {
			if page.Cursor = string(head.DID); isHolder[index] {
				if page.Repos = append(page.Repos, hostapi.CollectionRepo{DID: head.DID}); len(page.Repos) == limit {
					return xrpc.WriteJSON(w, page)
				}
			}
		}
	}
	return xrpc.WriteJSON(w, page)
}

// filterChanges replaces the head of each account without records in collections by its hash.
func (s service) filterChanges(r *http.Request, page *hostapi.ChangedRepos, collections []string) error {
	isHolder, err := s.findCollectionHolders(r.Context(), ratelimit.GetClientKey(r), page.Repos, collections)
	if err != nil {
		return err
	}
	heads := page.Repos
	page.Repos, page.IsFiltered = heads[:0], true
	for index, head := range heads {
		if isHolder[index] {
			page.Repos = append(page.Repos, head)
		} else {
			page.OtherHashes = hostapi.AppendAccountHash(page.OtherHashes, hostapi.HashAccount(head.DID))
		}
	}
	return nil
}
