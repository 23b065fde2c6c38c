package replication

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/platform/syncutil"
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

// logErasure is a pass whose ranges have left the store. Its marks stay until its commands have left the Raft log too.
type logErasure struct {
	markKeys  [][]byte
	lastIndex uint64    // The last entry when the log's files were sealed. A new leader can replace it.
	sealedSeq int64     // The last record of those files.
	deadline  time.Time // Until then, the entries are kept for absent members.
}

func (g *Group) runErasure(ctx context.Context) error {
	var pending []logErasure
	for passAt := time.Now().Add(g.config.ErasureInterval); ; {
		delay := time.Until(passAt)
		if len(pending) > 0 {
			delay = min(delay, maintenanceInterval)
		}
		_ = syncutil.Sleep(ctx, delay, nil)
		var err error
		if ctx.Err() == nil && !time.Now().Before(passAt) {
			var compactionTime time.Duration
			pending, compactionTime, err = g.eraseMarkedRanges(ctx, pending)
			passAt = time.Now().Add(max(g.config.ErasureInterval, erasurePauseFactor*compactionTime))
		}
		for isErased := true; ctx.Err() == nil && err == nil && len(pending) > 0 && isErased; {
			if isErased, err = g.eraseRaftLog(ctx, pending[0]); isErased {
				pending = pending[1:]
			}
		}
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// eraseMarkedRanges erases the ranges of the marks that pending lacks from the store, and appends that pass to pending.
func (g *Group) eraseMarkedRanges(ctx context.Context, pending []logErasure) (_ []logErasure, compactionTime time.Duration, err error) {
	isPending := make(map[string]bool)
	for _, pass := range pending {
		for _, key := range pass.markKeys {
			isPending[string(key)] = true
		}
	}
	var pass logErasure
	var ranges []pebble.KeyRange
	addMark := func(key, end []byte) error {
		if !isPending[string(key)] {
			key = bytes.Clone(key)
			pass.markKeys, ranges = append(pass.markKeys, key), append(ranges, pebble.KeyRange{Start: key[reclaimHeaderBytes:], End: bytes.Clone(end)})
		}
		return nil
	}
	if g.recent != nil {
		err = store.Scan(g.recent, store.PrefixBounds(reclaimPrefix), addMark)
	} else {
		err = store.Scan(g.db, store.PrefixBounds(reclaimPrefix), addMark)
	}
	if err != nil || len(ranges) == 0 {
		return pending, 0, err
	}
	// Prepared commands and redo records are copies of the state machine's values.
	ranges = append(ranges, pebble.KeyRange{Start: preparedPrefix, End: preparedEnd}, pebble.KeyRange{Start: redoPrefix, End: store.PrefixEnd(redoPrefix)})
	g.diskSpace.isErasing.Store(true)
	defer g.diskSpace.isErasing.Store(false)
	g.signals.spaceRecovery.Notify()
	if err := g.drainStore(ctx); err != nil {
		return nil, 0, err
	}
	if err := store.WaitForOpenSnapshots(ctx, g.db); err != nil {
		return nil, 0, err
	}
	startedAt := time.Now()
	if err := store.RewriteRanges(ctx, g.db, ranges); err != nil {
		return nil, 0, err
	}
	compactionTime = time.Since(startedAt)
	if err := g.waitUntil(ctx, func() bool { return g.raft != nil }); err != nil {
		return nil, 0, err
	}
	g.logWriteMutex.Lock()
	defer g.logWriteMutex.Unlock()
	g.log.Files.SealSegment()
	pass.lastIndex, pass.sealedSeq, pass.deadline = g.log.GetLastID().Index, g.log.Files.AppendedSeq(), time.Now().Add(maxErasureDelay)
	return append(pending, pass), compactionTime, errors.Join(g.commitLog(), g.events.RemoveSpares())
}

// eraseRaftLog completes a pass, unless a member still needs an entry in the files that the pass has sealed.
func (g *Group) eraseRaftLog(ctx context.Context, pass logErasure) (isErased bool, err error) {
	if index := min(pass.lastIndex, g.log.GetLastID().Index); g.log.Files.TrimmedSeq() < pass.sealedSeq {
		if g.findDispensableIndex(time.Now().Before(pass.deadline)) < index {
			return false, nil
		}
		// The entries up to index are applied, so this flush covers them. Later ones may be appended during it.
		if err := g.flushStore(ctx); err != nil {
			return false, err
		}
		if err := g.log.TrimThrough(index); err != nil || g.log.Files.TrimmedSeq() < pass.sealedSeq {
			return false, err
		}
	}
	removals := g.db.NewBatch()
	defer removals.Close()
	err = g.log.Files.RemoveSpares()
	for _, key := range pass.markKeys {
		err = errors.Join(err, removals.Delete(key, nil))
	}
	if err != nil {
		return false, err
	}
	g.metrics.erasedRanges.Add(float64(len(pass.markKeys)))
	return true, g.updateDatabase(ctx, func() error { return removals.Commit(pebble.NoSync) })
}
