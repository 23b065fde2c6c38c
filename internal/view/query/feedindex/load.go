package feedindex

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxPendingEntries bounds the changes that wait for a snapshot, at a few hundred MB.
	maxPendingEntries            = 2 << 20
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 10 * time.Second
)

var (
	errReset           = errors.New("a change feed was reset")
	errTooManyChanges  = fmt.Errorf("more than %d changes and feed items arrived during the snapshot", maxPendingEntries)
	errHasNoFeedHeads  = errors.New("the partition does not list its feed heads")
	errSnapshotIsStale = errors.New("the snapshot does not continue the change feed")
)

// load is one attempt to add the snapshot of a partition to a store. Until it is complete, nothing else uses the keys
// of that partition's accounts.
type load struct {
	store  *store
	cancel context.CancelCauseFunc
	start  viewstate.FeedPosition

	// These are guarded by Index.mu.
	changes    []change // Those after start.
	entryCount int
	// position is that of the snapshot, once all of it is in the store.
	position viewstate.FeedPosition

	mu       sync.Mutex
	accounts []accountid.ID // Those whose keys are set.
}

func (p *partition) wake() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

func (x *Index) keepLoaded(ctx context.Context, p *partition) {
	for retryDelay := minRetryDelay; ctx.Err() == nil; {
		var retry <-chan time.Time
		if err := x.loadPartition(ctx, p); err != nil && ctx.Err() == nil {
			if retryDelay == minRetryDelay {
				x.logger.Warn("loading the feed heads failed; timelines are slower until a retry succeeds", "slots", p.source.Slots(), "error", err)
			}
			retry, retryDelay = time.After(retryDelay), min(2*retryDelay, maxRetryDelay)
		} else {
			retryDelay = minRetryDelay
		}
		select {
		case <-p.wakeup:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// loadPartition does nothing if p is loaded, or its change feed has not begun.
func (x *Index) loadPartition(ctx context.Context, p *partition) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	x.mu.Lock()
	if p.isLoaded || p.position.IsZero() {
		x.mu.Unlock()
		return nil
	}
	l := &load{store: x.store.Load(), cancel: cancel, start: p.position}
	p.load = l
	x.mu.Unlock()

	startTime := time.Now()
	if position, err := x.readSnapshot(ctx, l, p.source); err != nil {
		cancel(err)
	} else {
		x.logger.Info("loaded the feed heads", "slots", p.source.Slots(), "accounts", len(l.accounts), "duration", time.Since(startTime))
		x.mu.Lock()
		l.position = position
		x.completeLoad(p)
		x.mu.Unlock()
	}
	<-ctx.Done()

	x.mu.Lock()
	isCurrent := p.load == l
	p.load, p.hasFailed = nil, isCurrent
	x.mu.Unlock()
	if !isCurrent { // It has succeeded, or its store was discarded.
		return nil
	}
	for _, account := range l.accounts {
		l.store.free(blockRef(l.store.keys.Load(uint64(account))))
		l.store.keys.Store(uint64(account), 0)
	}
	return context.Cause(ctx)
}

func (x *Index) readSnapshot(ctx context.Context, l *load, partition viewstate.Partition) (viewstate.FeedPosition, error) {
	source, hasHeads := partition.(feedhead.Source)
	if !hasHeads {
		return viewstate.FeedPosition{}, errHasNoFeedHeads
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(runtime.GOMAXPROCS(0))
	position, err := source.ReadFeedHeads(ctx, l.start, func(chunk []byte) error {
		x.chunkCount.Add(1)
		workers.Go(func() error { return l.addChunk(chunk, x.accounts) })
		return ctx.Err()
	})
	if err == nil && (position.FeedID != l.start.FeedID || position.Offset < l.start.Offset) {
		err = fmt.Errorf("%w: it is at %+v, expected %+v or later", errSnapshotIsStale, position, l.start)
	}
	return position, errors.Join(workers.Wait(), err)
}

var blockBuffers = sync.Pool{New: func() any { return new([]uint64) }}

func (l *load) addChunk(chunk []byte, accounts *accountid.Table) (err error) {
	buffer := blockBuffers.Get().(*[]uint64)
	defer blockBuffers.Put(buffer)
	blocks := (*buffer)[:0]
	var added []accountid.ID // Zero until InternAll, for a did:plc.
	var packedDIDs []ids.PackedPLC
	var packedIndexes []int
	for decoded := new(feedhead.Account); len(chunk) > 0; {
		if chunk, err = decoded.Decode(chunk); err != nil {
			return err
		}
		var account accountid.ID
		if decoded.DID == "" {
			packedDIDs, packedIndexes = append(packedDIDs, decoded.PLC), append(packedIndexes, len(added))
		} else if account = accounts.Intern(decoded.DID); account == 0 {
			continue
		}
		blocks, added = appendBlock(blocks, 0, 0, 0, decoded.Head), append(added, account)
	}
	accounts.InternAll(len(packedDIDs), func(index int) ids.PackedPLC { return packedDIDs[index] }, func(index int, account accountid.ID) { added[packedIndexes[index]] = account })
	if *buffer = blocks; len(blocks) == 0 {
		return nil
	}
	ref := l.store.addBlocks(blocks)
	for _, account := range added {
		next := l.store.getBlock(ref)
		next.setAccount(account)
		l.store.keys.Store(uint64(account), makeKey(next.getHead().GetNewestBound(), ref))
		ref += blockRef(next.countUnits())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.accounts = append(l.accounts, added...)
	return nil
}

// addChange requires Index.mu.
func (l *load) addChange(next change) {
	entries := next.entries
	next.entries = nil
	for index := range entries {
		if isFeedEntry(entries[index]) {
			next.entries = append(next.entries, entries[index])
		}
	}
	if l.entryCount += max(1, len(next.entries)); l.entryCount > maxPendingEntries {
		l.cancel(errTooManyChanges)
		return
	}
	l.changes = append(l.changes, next)
}

// completeLoad applies the changes that follow the snapshot, once the change feed has reached it. It requires mu.
func (x *Index) completeLoad(p *partition) {
	l := p.load
	if l == nil || l.position.IsZero() || p.position.Offset < l.position.Offset || l.entryCount > maxPendingEntries {
		return
	}
	for index := range l.changes {
		if l.changes[index].offset > l.position.Offset {
			x.applyChange(l.changes[index])
		}
	}
	p.isLoaded, p.hasFailed, p.load = true, false, nil
	l.cancel(nil)
	if !slices.ContainsFunc(x.partitions, func(other partition) bool { return !other.isLoaded }) {
		l.store.firstVersion.Store(x.version)
	}
}
