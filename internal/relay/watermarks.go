package relay

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync"
)

// A relay publishes the accounts of one host in any order. So the archive has a watermark for each host, with the accounts
// that may lack a commit below it. Invariant: every commit up to its account's revision there, or else up to its host's
// watermark, has been published or superseded. See journal/bugs/empty-relay-omits-overtaken-commit.md.

// hostReorderTime is how long after a later commit a busy host is expected to send an earlier one.
const hostReorderTime = time.Second

// pendingAccounts has, by host, the revision up to which each account with unfinished work is published.
type pendingAccounts map[repostate.HostID]map[ids.DID]ids.TID

// archivedWatermarks is a copy of two objects of the archive.
type archivedWatermarks struct {
	revs    map[repostate.HostID]ids.TID
	pending pendingAccounts
}

// saveWatermarks sends no request if the archive has everything that was published.
func (k *recordKeeper) saveWatermarks(ctx context.Context, reorderTime time.Duration) error {
	published := &k.sink.published
	published.mutex.Lock()
	newestRevs := published.unsaved
	published.unsaved = nil
	published.mutex.Unlock()
	if len(newestRevs) == 0 {
		return nil
	}
	defer func() { // Returns the hosts that remain to unsaved.
		published.mutex.Lock()
		defer published.mutex.Unlock()
		for hostID, rev := range published.unsaved {
			newestRevs[hostID] = max(newestRevs[hostID], rev)
		}
		published.unsaved = newestRevs
	}()
	saved := k.watermarks
	if k.watermarks = nil; saved == nil {
		saved = &archivedWatermarks{make(map[repostate.HostID]ids.TID), make(pendingAccounts)}
		if err := cmp.Or(readJSONObject(ctx, k.archive, publishedObjectName, &saved.revs), readJSONObject(ctx, k.archive, pendingObjectName, &saved.pending)); err != nil {
			return err
		}
	}
	progress := k.hosts.engine.ListPending(slices.Collect(maps.Keys(newestRevs)), reorderTime)
	// An earlier watermark's exceptions are replaced only by a list that reaches as far.
	maps.DeleteFunc(progress, func(hostID repostate.HostID, host *reposync.HostProgress) bool {
		return host.CoveredRev < max(1, saved.revs[hostID])
	})
	next := archivedWatermarks{maps.Clone(saved.revs), maps.Clone(saved.pending)}
	for hostID, newestRev := range newestRevs {
		next.revs[hostID] = max(1, saved.revs[hostID]) // Any watermark shows that the host was crawled.
		if host := progress[hostID]; host != nil {
			revs, err := k.loadPublishedRevs(hostID, host.PendingDIDs)
			if err != nil {
				return err
			}
			if next.revs[hostID], next.pending[hostID] = max(next.revs[hostID], min(newestRev, host.CoveredRev)), revs; len(revs) == 0 {
				delete(next.pending, hostID)
			}
		}
	}
	if err := k.writeWatermarks(ctx, saved, &next); err != nil {
		return err
	}
	k.watermarks = &next
	maps.DeleteFunc(newestRevs, func(hostID repostate.HostID, rev ids.TID) bool {
		return progress[hostID] != nil && rev <= next.revs[hostID]
	})
	return nil
}

// loadPublishedRevs relies on a head being stored together with its frames.
func (k *recordKeeper) loadPublishedRevs(hostID repostate.HostID, dids []ids.DID) (map[ids.DID]ids.TID, error) {
	revs := make(map[ids.DID]ids.TID, len(dids))
	for _, did := range dids {
		head, err := k.sink.LoadHead(did)
		if err != nil {
			return nil, err
		}
		if revs[did] = k.sink.published.getPublishedRev(hostID, did); head.Host == hostID && head.State != repostate.AwaitingHost {
			revs[did] = max(revs[did], head.Rev)
		}
	}
	return revs, nil
}

// writeWatermarks writes the exceptions first. They are valid for the earlier watermarks too.
func (k *recordKeeper) writeWatermarks(ctx context.Context, saved, next *archivedWatermarks) error {
	if err := writeChangedHosts(ctx, k.archive, pendingObjectName, saved.pending, next.pending, maps.Equal); err != nil {
		return err
	}
	return writeChangedHosts(ctx, k.archive, publishedObjectName, saved.revs, next.revs, func(a, b ids.TID) bool { return a == b })
}

// writeChangedHosts applies the difference between saved and next to an object, and sends no request if there is none.
func writeChangedHosts[Value any](ctx context.Context, target *archive.Archive, name string, saved, next map[repostate.HostID]Value, isEqual func(a, b Value) bool) error {
	if maps.EqualFunc(saved, next, isEqual) {
		return nil
	}
	_, err := target.UpdateObject(ctx, name, func(encoded []byte) ([]byte, error) {
		stored := make(map[repostate.HostID]Value)
		if encoded != nil {
			if err := json.Unmarshal(encoded, &stored); err != nil {
				return nil, err
			}
		}
		for hostID := range saved {
			if _, isKept := next[hostID]; !isKept {
				delete(stored, hostID)
			}
		}
		for hostID, value := range next {
			if _, isStored := stored[hostID]; !isStored || !isEqual(saved[hostID], value) {
				stored[hostID] = value
			}
		}
		return json.Marshal(stored)
	})
	return err
}
