package relay

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/platform/witness"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
)

// Keys of the relay's store.
const (
	appliedSeqKey    = "a" // The last event whose update the store includes.
	checkpointPrefix = "c"
	createdAtKey     = "d" // The Unix time of the start with an empty disk.
	headPrefix       = "h" // Followed by the DID.
	commitPrefix     = "k" // Followed by the DID. The value is the signed commit of its head.
	hostPrefix       = "s" // Followed by the host's URL.
	// copiedCommitPrefix is commitPrefix for the heads of e71e2c6, whose commits 68e91c97 has copied from their hosts.
	copiedCommitPrefix = "K"
	// provisionalSeqKey is present until the first sequence number has been compared with the directory's time.
	provisionalSeqKey = "F"
	reservedSeqKey    = "R" // recordKeeper.reservedSeq.
)

const (
	scanBatchBytes = 1 << 20
	// The overlay is flushed after flushInterval, and at flushBytes.
	flushInterval = 10 * time.Second
	flushBytes    = 32 << 20
)

// storage is the relay's repostate.Sink: an event log of frames, and a store of
// heads and cursors that never gets ahead of the log.
type storage struct {
	log       *eventlog.Log
	db        *pebble.DB
	overlay   overlay // Of db.
	flushWake syncutil.Signal
	syncedSeq atomic.Int64 // db durably has the updates of the events up to here.
	failures  chan error   // Receives the store's first background error.
	createdAt time.Time    // Of the store; zero if an earlier release created it.
	witness   *witness.Witness
	wasEmpty  bool // At Open.
	published publishedRevs
	// maxIssuedSeq is at or above every number that this relay used before this process, on any disk.
	maxIssuedSeq atomic.Int64
	// isCurrent says that the state is not from an old disk, or has caught up since. After Open it belongs to the wait functions.
	isCurrent bool

	// The remaining fields belong to the goroutine that calls Submit.
	nextSeq int64
	payload []byte
	orphans orphanSet
	// unloggedCommit, if not nil, is closed once the last batch without frames is durable.
	unloggedCommit chan struct{}
}

func openStorage(node *daemon.Node, config Config) (*storage, error) {
	s := &storage{failures: make(chan error, 1), flushWake: syncutil.NewSignal()}
	err := node.MigrateFormat("store")
	if err != nil {
		return nil, err
	}
	if s.log, err = openLog(node, config.Retention, s.prepareTrim); err != nil {
		return nil, err
	}
	s.db, err = store.Open(store.Options{
		FS: node.FS, Dir: node.FS.PathJoin(node.DataDir, "store"), Logger: node.Logger, CacheBytes: config.CacheBytes / 8,
		Tune: store.DisableCompression,
		OnFailure: func(err error) {
			select {
			case s.failures <- err:
			default:
			}
		},
	})
	if err != nil {
		return nil, errors.Join(err, s.log.Close())
	}
	s.overlay.db = s.db
	if s.witness, err = node.OpenWitness("events", uint64(s.log.LastSeq())); err != nil {
		return nil, errors.Join(err, s.log.Close(), s.db.Close())
	}
	createdAt, startTime := time.Time{}, node.Now()
	if s.wasEmpty = s.log.LastSeq() == 0; s.wasEmpty {
		var isFinal bool
		createdAt = startTime
		if startTime, isFinal = readStartTime(context.Background(), node, config.DirectoryURL); !isFinal {
			if err := s.db.Set([]byte(provisionalSeqKey), nil, pebble.Sync); err != nil {
				return nil, errors.Join(err, s.close())
			}
		}
	}
	s.isCurrent = s.witness.IsDiskCurrent()
	if err := errors.Join(s.loadCreationTime(createdAt), deleteRecoveryStores(node, s.db), s.recover(computeClockSeq(node.PublicURL, startTime))); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

// loadCreationTime stores createdAt, unless that is zero.
func (s *storage) loadCreationTime(createdAt time.Time) error {
	if s.createdAt = createdAt; !createdAt.IsZero() {
		return s.db.Set([]byte(createdAtKey), binary.AppendVarint(nil, createdAt.Unix()), pebble.Sync)
	}
	_, err := store.View(s.db, []byte(createdAtKey), func(value []byte) error {
		seconds, _ := binary.Varint(value)
		s.createdAt = time.Unix(seconds, 0)
		return nil
	})
	return err
}

// recover selects the next sequence number and brings the store up to the log.
func (s *storage) recover(clockSeq int64) error {
	var appliedSeq int64
	if _, err := store.View(s.db, []byte(appliedSeqKey), func(value []byte) error {
		appliedSeq, _ = binary.Varint(value)
		return nil
	}); err != nil {
		return err
	}
	if err := s.setNextSeq(max(s.log.LastSeq()+1, appliedSeq+1, clockSeq)); err != nil || s.wasEmpty {
		return err
	}
	if appliedSeq < s.log.TrimmedSeq() {
		s.isCurrent = false
		return nil // The store is consistent but old, and the engine catches it up from the hosts.
	}
	var orphans []firehose.Summary
	err := s.scanLog(context.Background(), appliedSeq, func(event eventlog.Event) error {
		update, frame, err := splitPayload(event.Payload)
		if err != nil || len(update) == 0 {
			summary, _ := firehose.Peek(frame)
			orphans = append(orphans, summary)
			return err
		}
		orphans = orphans[:0]
		batch := s.db.NewBatch()
		defer batch.Close()
		if err := batch.SetRepr(bytes.Clone(update)); err != nil {
			return fmt.Errorf("the update in event %d: %w", event.Seq, err)
		}
		return batch.Commit(pebble.NoSync)
	})
	if err != nil {
		return err
	}
	return s.loadOrphans(orphans)
}

// setNextSeq must precede the first Submit. A new log starts after seq, so that a cursor from before the loss of a disk
// gets OutdatedCursor.
func (s *storage) setNextSeq(seq int64) error {
	defer func() { s.maxIssuedSeq.Store(s.nextSeq - 1) }()
	if s.nextSeq = seq; !s.wasEmpty {
		return nil
	}
	if err := s.log.Reset(s.nextSeq); err != nil {
		return err
	}
	s.nextSeq++
	return s.db.Set([]byte(appliedSeqKey), binary.AppendVarint(nil, s.log.LastSeq()), pebble.Sync)
}

// scanLog visits the events after afterSeq that were published before the call.
func (s *storage) scanLog(ctx context.Context, afterSeq int64, visit func(eventlog.Event) error) error {
	for cursor, lastSeq := s.log.NewCursor(afterSeq), s.log.LastSeq(); cursor.Seq() < lastSeq; {
		events, err := cursor.Poll(scanBatchBytes)
		if err := errors.Join(err, ctx.Err()); err != nil || len(events) == 0 {
			return err
		}
		for _, event := range events {
			if err := visit(event); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareTrim makes the updates of the events through seq durable in the store, before the log loses them.
func (s *storage) prepareTrim(seq int64) error {
	if s.overlay.db == nil || seq <= s.syncedSeq.Load() { // The log is trimmed while it is opened, too.
		return nil
	}
	return s.syncUpdates()
}

// syncUpdates makes the updates that have been committed durable in the store.
func (s *storage) syncUpdates() error {
	var appliedSeq int64
	_, err := s.overlay.view([]byte(appliedSeqKey), func(value []byte) error {
		appliedSeq, _ = binary.Varint(value)
		return nil
	})
	if err = errors.Join(err, s.overlay.flush(pebble.Sync)); err == nil {
		s.syncedSeq.Store(appliedSeq)
	}
	return err
}

// runFlushes returns when ctx ends or the store fails.
func (s *storage) runFlushes(ctx context.Context) error {
	for syncutil.Sleep(ctx, flushInterval, s.flushWake) == nil {
		if err := s.flushIfChanged(); err != nil {
			return err
		}
	}
	return nil
}

// flushIfChanged syncs, so that prepareTrim rarely has to. An idle relay writes nothing.
func (s *storage) flushIfChanged() error {
	if s.log.LastSeq() <= s.syncedSeq.Load() {
		return nil
	}
	return s.syncUpdates()
}

func (s *storage) close() error {
	return errors.Join(s.overlay.flush(pebble.NoSync), s.log.Close(), s.db.Close(), s.witness.Close())
}

// LoadHead implements repostate.Sink.
func (s *storage) LoadHead(did ids.DID) (repostate.Head, error) { return readHead(s.overlay.view, did) }

func readHead(view func(key []byte, visit func(value []byte) error) (bool, error), did ids.DID) (head repostate.Head, err error) {
	_, err = view([]byte(headPrefix+did), func(value []byte) (err error) {
		head, _, err = repostate.DecodeHead(value)
		return err
	})
	return head, err
}

// loadSignedHead returns the head together with its signed commit, which is nil if that is not stored.
func (s *storage) loadSignedHead(did ids.DID) (head repostate.Head, block []byte, err error) {
	if err := s.overlay.flush(pebble.NoSync); err != nil {
		return head, nil, err
	}
	snapshot := s.db.NewSnapshot()
	defer snapshot.Close()
	view := func(key []byte, visit func([]byte) error) (bool, error) { return store.View(snapshot, key, visit) }
	if head, err = readHead(view, did); err != nil {
		return head, nil, err
	}
	for _, prefix := range []string{commitPrefix, copiedCommitPrefix} {
		if block, _, err = store.Get(snapshot, []byte(prefix+string(did))); err != nil || cid.SumCBOR(block) == head.Commit {
			return head, block, err
		}
	}
	return head, nil, nil
}

// ScanCheckpoint implements repostate.Sink.
func (s *storage) ScanCheckpoint(start, end string, limit int) (repostate.Checkpoint, error) {
	if err := s.overlay.flush(pebble.NoSync); err != nil {
		return nil, err
	}
	return repostate.ReadCheckpoint(s.db, []byte(checkpointPrefix), start, end, limit)
}

// storeCheckpoint makes entries durable outside a batch of the engine.
func (s *storage) storeCheckpoint(entries repostate.Checkpoint) error {
	update := new(pebble.Batch)
	if err := addCheckpoint(update, entries); err != nil || update.Empty() {
		return err
	}
	_, err := s.overlay.add(update)
	return errors.Join(err, s.syncUpdates())
}

func addCheckpoint(update *pebble.Batch, entries repostate.Checkpoint) error {
	return entries.Store([]byte(checkpointPrefix),
		func(key, value []byte) error { return update.Set(key, value, nil) },
		func(key []byte) error { return update.Delete(key, nil) })
}

// Submit implements repostate.Sink. It does not compare Change.Previous,
// because the lock on the data directory rules out a second writer.
func (s *storage) Submit(ctx context.Context, batch *repostate.Batch) (wait func(context.Context) error, err error) {
	batch = s.published.removeRepeated(s.orphans.removePublished(batch))
	update, frameCount, err := s.buildUpdate(batch)
	if err != nil {
		return nil, err
	}
	if frameCount == 0 {
		committed := make(chan struct{})
		s.unloggedCommit = committed
		return func(context.Context) error {
			err := s.commitUpdate(batch, update, false)
			if err == nil {
				close(committed)
			}
			return err
		}, nil
	}
	// The log must not hold this batch while a crash can still lose an earlier one that is not in the log.
	if s.unloggedCommit != nil {
		select {
		case <-s.unloggedCommit:
			s.unloggedCommit = nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	lastSeq := s.nextSeq + int64(frameCount) - 1
	if err := update.Set([]byte(appliedSeqKey), binary.AppendVarint(nil, lastSeq), nil); err != nil {
		return nil, err
	}
	if err := s.appendFrames(batch, lastSeq, update.Repr()); err != nil {
		return nil, err
	}
	return func(context.Context) error {
		// An earlier Commit may have covered this batch too.
		if s.log.LastSeq() < lastSeq {
			if err := s.log.Commit(); err != nil {
				return err
			}
		}
		s.published.addChanges(batch.Changes)
		return s.commitUpdate(batch, update, true)
	}, nil
}

// commitUpdate stores the update of a batch whose frames are durable. Unless the log has the update too, it syncs it.
func (s *storage) commitUpdate(batch *repostate.Batch, update *pebble.Batch, isLogged bool) error {
	byteCount, err := s.overlay.add(update)
	switch {
	case err != nil:
	case !isLogged:
		err = s.syncUpdates()
	case byteCount >= 2*flushBytes:
		err = s.overlay.flush(pebble.NoSync)
	case byteCount >= flushBytes:
		s.flushWake.Notify()
	}
	if err != nil {
		return err
	}
	s.isCurrent = s.isCurrent || slices.ContainsFunc(batch.Checkpoint, func(entry repostate.CheckpointEntry) bool { return entry.Key == repostate.ReadyKey })
	if s.isCurrent {
		s.witness.Record(uint64(s.log.LastSeq()))
	}
	return nil
}

func (s *storage) buildUpdate(batch *repostate.Batch) (update *pebble.Batch, frameCount int, err error) {
	const changeBytes = 440                                                                   // Two keys, a head and a signed commit.
	update = s.db.NewBatchWithSize(changeBytes*len(batch.Changes) + 80*len(batch.Checkpoint)) // The overlay retains it, so it is never closed.
	var key, value []byte
	for index := range batch.Changes {
		change := &batch.Changes[index]
		key, value = append(append(key[:0], headPrefix...), change.DID...), change.Head.Append(value[:0])
		err := update.Set(key, value, nil)
		if key = append(append(key[:0], commitPrefix...), change.DID...); change.Block != nil {
			err = errors.Join(err, update.Set(key, change.Block, nil))
		} else if change.Previous.Commit != change.Head.Commit {
			err = errors.Join(err, update.Delete(key, nil))
		}
		if err != nil {
			return nil, 0, err
		}
		frameCount += len(change.Frames)
	}
	return update, frameCount, addCheckpoint(update, batch.Checkpoint)
}

func (s *storage) appendFrames(batch *repostate.Batch, lastSeq int64, update []byte) (err error) {
	for index := range batch.Changes {
		change := &batch.Changes[index]
		for _, frame := range change.Frames {
			if s.payload = appendUpdate(s.payload[:0], nil); s.nextSeq == lastSeq {
				s.payload = appendUpdate(s.payload[:0], update)
			}
			if s.payload, err = firehose.AppendWithSeq(s.payload, frame, s.nextSeq); err != nil {
				return err
			}
			if err := s.log.Append(eventlog.Event{Seq: s.nextSeq, Tag: uint16(change.DID.Slot()), Payload: s.payload}); err != nil {
				return err
			}
			s.nextSeq++
		}
	}
	return nil
}
