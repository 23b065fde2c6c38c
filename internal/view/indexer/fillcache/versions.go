package fillcache

import (
	"context"
	"errors"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

const readBatchBytes = 256 << 10

var errLacksEntries = errors.New("a change lacks its entries")

// subject names the part of the state that a query reads. Subjects that share a slot of the table
// only invalidate each other.
type subject struct {
	kind  viewstate.QueryKind
	index viewstate.IndexID
	did   ids.DID
	text  string
}

// getSubject returns false for a query that scans many subjects.
func getSubject(query *viewstate.Query) (_ subject, isTracked bool) {
	switch query.Kind {
	case viewstate.QueryAccount:
		return subject{kind: viewstate.QueryAccount, did: query.DID}, true
	case viewstate.QueryHandle:
		return subject{kind: viewstate.QueryHandle, text: query.Key}, true
	case viewstate.QueryRecord:
		return subject{kind: viewstate.QueryRecord, did: query.DID, text: query.Path}, true
	case viewstate.QueryList, viewstate.QueryCount, viewstate.QueryCounts:
		return subject{kind: viewstate.QueryList, text: query.Key}, true
	case viewstate.QueryLookup, viewstate.QuerySourceEntries, viewstate.QuerySourceCount:
		return subject{kind: viewstate.QuerySourceEntries, did: query.DID, index: query.Index}, true
	}
	return subject{}, false
}

// coverage says that a versionTable reflects every change of a feed in the interval (first, last].
type coverage struct {
	feedID      uint64
	first, last int64
	// restartCount identifies the uninterrupted part of the feed.
	restartCount int
	// If hasAllKeys, the filter has every list that has an entry at some offset in [keysFirst, last].
	hasAllKeys bool
	keysFirst  int64
	// counts, if set, is complete, and has the changes up to last or a later offset.
	counts *countTable
}

// versionTable holds an upper bound of the offset at which each subject last changed, and a filter
// of the lists that have entries.
type versionTable struct {
	events     *eventlog.Log
	seed       maphash.Seed
	offsets    []atomic.Int64       // They never decrease, and are written under mutex.
	keys       repostore.ListFilter // It is never cleared.
	countBytes int64

	mutex   sync.Mutex
	covered coverage
	layout  *repostore.Layout
	counts  *countTable      // Of this uninterrupted part of the feed.
	cursor  *eventlog.Cursor // At covered.last.
}

func (t *versionTable) selectSlot(s subject) *atomic.Int64 {
	return &t.offsets[maphash.Comparable(t.seed, s)%uint64(len(t.offsets))]
}

// advance reads the feed up to position, and returns a coverage that ends at or after it.
func (t *versionTable) advance(ctx context.Context, position viewstate.FeedPosition, layout *repostore.Layout) (coverage, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.layout == nil || t.covered.feedID != position.FeedID || t.layout.Version != layout.Version {
		t.layout = layout
		t.restartAt(position)
	}
	for t.covered.last < position.Offset {
		events, err := t.cursor.Next(ctx, readBatchBytes)
		if err == nil {
			err = t.recordEvents(events)
		}
		if err != nil && !errors.Is(err, ctx.Err()) {
			t.restartAt(position)
		}
		if errors.Is(err, eventlog.ErrTrimmed) || errors.Is(err, errLacksEntries) {
			break
		} else if err != nil {
			return coverage{}, err
		}
		t.covered.last = t.cursor.Seq()
	}
	return t.covered, nil
}

func (t *versionTable) restartAt(position viewstate.FeedPosition) {
	t.covered = coverage{feedID: position.FeedID, first: position.Offset, last: position.Offset, restartCount: t.covered.restartCount + 1}
	t.cursor, t.counts = t.events.NewCursor(position.Offset), newCountTable(t.countBytes, position.Offset)
}

// addScannedCounts is countTable.addScanned, unless the feed was interrupted after restartCount was read.
func (t *versionTable) addScannedCounts(restartCount int, lists []repostore.ListCount, firstBucket, nextBucket int, offset int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.covered.restartCount == restartCount {
		t.counts.addScanned(lists, firstBucket, nextBucket, offset)
	}
}

// markKeysComplete does nothing if the feed was interrupted after restartCount was read.
func (t *versionTable) markKeysComplete(restartCount int, offset int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.covered.restartCount == restartCount {
		t.covered.hasAllKeys, t.covered.keysFirst = true, offset
		if t.counts.scannedBuckets == repostore.ListFilterBuckets {
			t.covered.counts = t.counts
		}
	}
}

func (t *versionTable) recordEvents(events []eventlog.Event) error {
	for _, event := range events {
		change, err := wire.DecodeChange(event.Seq, event.Payload)
		if err != nil {
			return err
		}
		if change.LacksEntries {
			return errLacksEntries
		}
		t.recordChange(&change)
	}
	return nil
}

// recordChange raises the version of every query whose result the change can affect.
func (t *versionTable) recordChange(change *viewstate.Change) {
	did := change.Account.DID
	raiseVersion := func(query viewstate.Query) {
		changed, _ := getSubject(&query)
		if slot := t.selectSlot(changed); slot.Load() < change.Offset {
			slot.Store(change.Offset)
		}
	}
	raiseVersion(viewstate.Query{Kind: viewstate.QueryAccount, DID: did})
	raiseVersion(viewstate.Query{Kind: viewstate.QueryHandle, Key: change.Account.Handle})
	raiseVersion(viewstate.Query{Kind: viewstate.QueryHandle, Key: change.PreviousHandle})
	for index := range change.Records {
		raiseVersion(viewstate.Query{Kind: viewstate.QueryRecord, DID: did, Path: change.Records[index].Path})
	}
	for index := range change.Entries {
		entry := &change.Entries[index]
		raiseVersion(viewstate.Query{Kind: viewstate.QueryList, Key: entry.Key})
		raiseVersion(viewstate.Query{Kind: viewstate.QuerySourceEntries, DID: did, Index: entry.Index})
		list := repostore.ListCount{ListID: repostore.NewListID(repostore.StoredID(entry.Index), entry.Key), Count: -1}
		if !entry.Removed {
			list.Count = 1
			t.keys.Add(list.ListID)
		}
		if !t.layout.IsUncounted[list.Index] { // After the version, because a fill reads them in the opposite order.
			t.counts.recordChange(countChange{change.Offset, list})
		}
	}
}
