package replication

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// Deleted data stays in the store's tables until a compaction, and in the Raft log until its file is overwritten. On a
// quiet member neither may ever happen, so a state machine marks the ranges whose deleted data must leave the disk.

const (
	// maxErasureDelay is how long an absent member delays the erasure of the Raft log. It then needs a snapshot.
	maxErasureDelay = time.Hour
	// erasurePauseFactor limits compactions for erasure to a fifth of the time.
	erasurePauseFactor = 4
)

// A mark's key is reclaimPrefix, a log index and the start of the range. Its value is the end.
var reclaimPrefix = []byte{ReservedPrefix, 'c'}

const reclaimHeaderBytes = 10

func makeReclaimKey(index uint64, start []byte) []byte {
	return append(binary.BigEndian.AppendUint64(slices.Clip(reclaimPrefix), index), start...)
}

// Reclaim makes every member erase the deleted and overwritten values in [start, end) from its store's files, and the
// commands up to this one from its Raft log. That starts within Config.ErasureInterval, and resumes after a crash.
func (tx *Transaction) Reclaim(start, end []byte) {
	tx.recordError(tx.unread.Set(makeReclaimKey(tx.position.Index, start), end, nil))
}

func (g *Group) runErasure(ctx context.Context) error {
	for delay := g.config.ErasureInterval; ; {
		if sleep(ctx, delay); ctx.Err() != nil {
			return nil
		}
		compactionTime, err := g.eraseMarkedRanges(ctx)
		if err != nil && ctx.Err() == nil {
			return err
		}
		delay = max(g.config.ErasureInterval, erasurePauseFactor*compactionTime)
	}
}

func (g *Group) eraseMarkedRanges(ctx context.Context) (compactionTime time.Duration, err error) {
	var ranges []pebble.KeyRange
	removals := g.db.NewBatch()
	defer removals.Close()
	err = store.Scan(g.db, store.PrefixBounds(reclaimPrefix), func(key, end []byte) error {
		ranges = append(ranges, pebble.KeyRange{Start: bytes.Clone(key[reclaimHeaderBytes:]), End: bytes.Clone(end)})
		return removals.Delete(key, nil)
	})
	if err != nil || len(ranges) == 0 {
		return 0, err
	}
	if err := store.WaitForOpenSnapshots(ctx, g.db); err != nil {
		return 0, err
	}
	startedAt := time.Now()
	if err := store.RewriteRanges(ctx, g.db, ranges); err != nil {
		return 0, err
	}
	compactionTime = time.Since(startedAt)
	if err := g.eraseRaftLog(ctx); err != nil {
		return 0, err
	}
	if err := g.events.RemoveSpares(); err != nil {
		return 0, err
	}
	g.metrics.erasedRanges.Add(float64(len(ranges)))
	return compactionTime, removals.Commit(pebble.NoSync)
}

// eraseRaftLog removes every file that holds one of the present entries, once no member needs them.
func (g *Group) eraseRaftLog(ctx context.Context) error {
	if err := g.waitUntil(ctx, func() bool { return g.raft != nil }); err != nil {
		return err
	}
	g.logWriteMutex.Lock()
	g.log.Files.SealSegment()
	index, err := g.log.GetLastID().Index, g.commitLog()
	g.logWriteMutex.Unlock()
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(maxErasureDelay); g.findDispensableIndex(time.Now().Before(deadline)) < min(index, g.log.GetLastID().Index); {
		if sleep(ctx, maintenanceInterval); ctx.Err() != nil {
			return ctx.Err()
		}
	}
	if err := g.flushStore(ctx); err != nil {
		return err
	}
	if err := g.log.TrimThrough(index); err != nil {
		return err
	}
	return g.log.Files.RemoveSpares()
}
