package cache

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

const warmingPause = 50 * time.Millisecond

// HotKey names a cell, independently of the process and of the cell's content.
type HotKey struct {
	Role    role
	Index   viewstate.IndexID
	Subject string
	Source  ids.DID // For a lookup only.
}

func describeCell(value cell) HotKey {
	switch c := value.(type) {
	case *Actor:
		return HotKey{Role: roleActor, Subject: string(c.Account.DID)}
	case *handleCell:
		return HotKey{Role: roleHandle, Subject: c.handle}
	case *Post:
		return HotKey{Role: rolePost, Subject: c.URI}
	case *Record:
		return HotKey{Role: roleRecord, Subject: bsky.FormatURI(c.DID, c.Path)}
	case *List:
		return HotKey{Role: selectRole(c.bySource, roleSourceList, roleList), Index: c.index, Subject: c.subject}
	case *countCell:
		return HotKey{Role: selectRole(c.bySource, roleSourceCount, roleCount), Index: c.index, Subject: c.subject}
	case *edgeSet:
		return HotKey{Role: selectRole(!c.inbound, roleOutbound, roleInbound), Index: c.index, Subject: string(c.owner)}
	case *subjectPage: // Its key has a revision, which a later start may not have.
		return HotKey{Role: roleActor, Subject: string(c.did)}
	}
	lookup := value.(*lookupCell)
	return HotKey{Role: roleLookup, Index: lookup.index, Subject: lookup.key, Source: lookup.source}
}

func selectRole(isBySource bool, bySource, byKey role) role {
	if isBySource {
		return bySource
	}
	return byKey
}

// visitCells calls visit under writeMu, for one segment at a time, in random order.
func (x *instance) visitCells(visit func(*header)) {
	x.writeMu.Lock()
	segments := slices.Clone(x.store.arena.queue)
	x.writeMu.Unlock()
	rand.Shuffle(len(segments), func(a, b int) { segments[a], segments[b] = segments[b], segments[a] })
	for _, visited := range segments {
		x.writeMu.Lock()
		visited.visitCells(func(stored *header, _ location) { visit(stored) })
		x.writeMu.Unlock()
		runtime.Gosched()
	}
}

// AgeHotKeys makes the cells that were not read since the previous call cease to be hot.
func (c *Cache) AgeHotKeys() {
	bit := uint32(evenHotReference) << (c.agingCount.Add(1) % 2)
	c.current.Load().visitCells(func(stored *header) { stored.references.And(^bit) })
}

// ListHotKeys returns the hot cells, or a sample of limit of them.
func (c *Cache) ListHotKeys(limit int) []HotKey {
	// Growing the slice would hold writeMu for long.
	keys := make([]HotKey, 0, min(limit, int(c.UsedBytes()/minCellBytes*2)))
	c.current.Load().visitCells(func(stored *header) {
		if stored.references.Load()&^clockReference != 0 && len(keys) < limit {
			keys = append(keys, describeCell(cellTypes[stored.kind].convert(stored.getBase())))
		}
	})
	return keys
}

// Warm loads the cells that ListHotKeys returned in a cache with the same indexes. It stops when the
// cache is nearly full. It pauses, and calls onPause, while any read waits for fills.
func (c *Cache) Warm(ctx context.Context, keys []HotKey, onPause func()) error {
	var batches errgroup.Group
	batches.SetLimit(bulkWorkers)
	for batch := range slices.Chunk(keys, maxBatchCells) {
		for c.fillingReadCount.Load() > 0 && ctx.Err() == nil {
			onPause()
			time.Sleep(warmingPause)
		}
		if ctx.Err() != nil || c.UsedBytes() > c.config.CapacityBytes/10*9 {
			break
		}
		batches.Go(func() error { return c.Read(ctx, new(Reader), hotKeyBatch(batch)) })
	}
	return batches.Wait()
}

// hotKeyBatch is an Assembler that only needs its cells.
type hotKeyBatch []HotKey

func (hotKeyBatch) PrepareToWait(context.Context) error { return nil }

func (hotKeyBatch) FinishWait(context.Context) error { return nil }

func (b hotKeyBatch) Assemble(r *Reader) error {
	for _, key := range b {
		switch did := ids.DID(key.Subject); key.Role {
		case roleActor:
			r.Actor(did)
		case roleHandle:
			r.ResolveHandle(key.Subject)
		case rolePost:
			r.PartialPost(&Ref{Key: HashString(key.Subject)}, key.Subject)
		case roleRecord:
			r.Record(key.Subject)
		case roleList, roleSourceList:
			r.getList(key.Index, key.Subject, key.Role == roleSourceList)
		case roleCount:
			r.OptionalCount(key.Index, key.Subject)
		case roleSourceCount:
			r.SourceCount(key.Index, did)
		case roleInbound:
			r.Inbound(key.Index, did, HashDID(did))
		case roleOutbound:
			r.Outbound(key.Index, did, HashDID(did))
		case roleLookup:
			r.Lookup(key.Index, key.Subject, key.Source)
		}
	}
	return nil
}
