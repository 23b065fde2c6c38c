// Package feedindex keeps the head of every account's author feed in memory, and merges them into timelines.
//
// An Index loads one snapshot from each partition, and then follows the changes that its owner passes to it. It keeps
// each version that a reader can still use, outside the Go heap, and readers take no lock. It is only an accelerator:
// a reader gets from the author feeds themselves whatever it does not have. See journal/decisions/timeline-index.md.
package feedindex

import (
	"context"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/viewstate"
)

// Index is safe for concurrent use.
type Index struct {
	accounts   *accountid.Table
	logger     *slog.Logger
	store      atomic.Pointer[store] // It is replaced under mu.
	chunkCount atomic.Int64

	mu         sync.Mutex
	version    uint64 // Of the last batch.
	partitions []partition
	head       feedhead.Head
}

// partition is guarded by Index.mu.
type partition struct {
	source   viewstate.Partition
	position viewstate.FeedPosition // Of the last batch, or zero.
	isLoaded bool
	// hasFailed means that an attempt to load the partition has failed.
	hasFailed bool
	load      *load // The attempt in progress, or nil.
	// wakeup has a value if an attempt may be due.
	wakeup chan struct{}
}

// New returns an index of partitions that has no version yet. The caller must call Run.
func New(accounts *accountid.Table, partitions []viewstate.Partition, logger *slog.Logger) *Index {
	x := &Index{accounts: accounts, logger: logger}
	x.store.Store(newStore())
	for _, source := range partitions {
		x.partitions = append(x.partitions, partition{source: source, wakeup: make(chan struct{}, 1)})
	}
	return x
}

// Run loads the partitions, at first and after each Reset, until ctx is canceled.
func (x *Index) Run(ctx context.Context) {
	var loaders sync.WaitGroup
	for index := range x.partitions {
		loaders.Go(func() { x.keepLoaded(ctx, &x.partitions[index]) })
	}
	loaders.Wait()
}

// Apply adds a batch of the partition at partitionIndex as version, which must be above every earlier one. No reader
// may use that version before Apply returns, or one below oldestVersion after it was called.
func (x *Index) Apply(partitionIndex int, batch *viewstate.ChangeBatch, version, oldestVersion uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	p := &x.partitions[partitionIndex]
	if p.position.IsZero() {
		p.wake()
	}
	x.version, p.position = version, batch.Position
	for index := range batch.Changes {
		full := &batch.Changes[index]
		if next := (change{full.Offset, full.Account.DID, full.Account.IsUnknown(), full.Entries}); p.isLoaded {
			x.applyChange(next)
		} else if p.load != nil {
			p.load.addChange(next)
		}
	}
	x.completeLoad(p)
	x.store.Load().reclaim(oldestVersion)
}

func isFeedEntry(entry viewstate.EntryChange) bool { return entry.Index == bsky.IndexAuthorFeed }

// change is the part of a viewstate.Change that an Index needs.
type change struct {
	offset    int64
	did       ids.DID
	isUnknown bool
	entries   []viewstate.EntryChange
}

func (x *Index) applyChange(next change) {
	s, hasItems := x.store.Load(), slices.ContainsFunc(next.entries, isFeedEntry)
	account := x.accounts.Find(next.did)
	if account == 0 && (hasItems || next.isUnknown) {
		account = x.accounts.Intern(next.did)
	}
	if account == 0 || !hasItems && !next.isUnknown && !s.mayBeUnknown(account) {
		return
	}
	x.head = s.copyHead(x.head, account)
	x.head.SetUnknown(next.isUnknown)
	for index := range next.entries {
		if entry := &next.entries[index]; entry.Index == bsky.IndexAuthorFeed {
			x.head = x.head.Apply(entry.SortTime, entry.Path, entry.Value, entry.Removed)
		}
	}
	s.replaceHead(account, x.version, x.head)
}

// Reset discards everything, because the next batch of the partition at partitionIndex does not continue its last one.
func (x *Index) Reset(partitionIndex int) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.store.Store(newStore())
	x.partitions[partitionIndex].position = viewstate.FeedPosition{}
	for index := range x.partitions {
		p := &x.partitions[index]
		if p.load != nil {
			p.load.cancel(errReset)
		}
		p.isLoaded, p.load = false, nil
		p.wake()
	}
}

// IsLoading reports whether the index is incomplete, and no attempt to load it has failed.
func (x *Index) IsLoading() (isLoading bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for index := range x.partitions {
		if x.partitions[index].hasFailed {
			return false
		}
		isLoading = isLoading || !x.partitions[index].isLoaded
	}
	return isLoading
}

// CountChunks returns the number of chunks that all attempts to load a partition have received.
func (x *Index) CountChunks() int64 { return x.chunkCount.Load() }

// CountBytes returns the memory of the index and of its table of accounts.
func (x *Index) CountBytes() int64 {
	const wordBytes = 8
	return int64(x.store.Load().endUnit.Load())*wordsPerUnit*wordBytes + int64(x.accounts.Count())*(wordBytes+accountid.BytesPerID)
}

// Snapshot is one version of an Index.
type Snapshot struct {
	accounts *accountid.Table
	store    *store
	version  uint64
	// isPartial means that the index was still being loaded. Every head is then empty, and its whole feed is the rest.
	isPartial bool
}

// GetSnapshot returns false, with a snapshot that has no item of any feed, if the index lacks version.
func (x *Index) GetSnapshot(version uint64) (_ Snapshot, isComplete bool) {
	s := x.store.Load()
	isComplete = s.firstVersion.Load() <= version
	return Snapshot{x.accounts, s, version, !isComplete}, isComplete
}

// HasItems reports whether the head of account has an item. It requires a complete snapshot.
func (s Snapshot) HasItems(account accountid.ID) bool {
	defer runtime.KeepAlive(s.store)
	found := s.store.findBlock(blockRef(s.store.keys.Load(uint64(account))), s.version)
	return found != nil && len(found.getHead().Items()) > 0
}
