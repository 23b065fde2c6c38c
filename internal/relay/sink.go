package relay

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/repostate"
)

// sink is the repostate.Sink of a session, and its only way to change the state.
type sink struct {
	storage
	publisher *replication.Publisher
	published publishedRevs
	announced *announcedAccounts // Nil without an archive.
	frames    []taggedFrame      // Those of the batch in Submit.
}

type taggedFrame struct {
	slot  uint16
	frame []byte
}

// Submit implements repostate.Sink. It does not compare Change.Previous, because the publisher rules out a second writer.
func (s *sink) Submit(_ context.Context, batch *repostate.Batch) (func(context.Context) error, error) {
	batch = s.published.addMissed(s.published.removeRepeated(batch), time.Now())
	update, err := buildUpdate(batch)
	if err != nil {
		return nil, err
	}
	for index := range batch.Changes {
		for _, frame := range batch.Changes[index].Frames {
			s.frames = append(s.frames, taggedFrame{uint16(batch.Changes[index].DID.Slot()), frame})
		}
	}
	hasFrames := len(s.frames) > 0
	wait, err := s.publisher.Publish(update.Repr(), len(s.frames), s.appendFrame)
	clear(s.frames)
	if s.frames = s.frames[:0]; err != nil || len(batch.Changes) == 0 {
		return wait, err
	}
	return func(ctx context.Context) error {
		err := wait(ctx)
		if err == nil && hasFrames {
			s.published.addChanges(batch.Changes, time.Now())
		}
		if err == nil && s.announced != nil {
			s.announced.addChanges(batch.Changes, &s.published.lossRecord)
		}
		return err
	}, nil
}

// appendFrame is a replication.AppendContentFunc.
func (s *sink) appendFrame(buffer []byte, index int, seq int64) (_ []byte, tag uint16, err error) {
	buffer, err = firehose.AppendWithSeq(buffer, s.frames[index].frame, seq)
	return buffer, s.frames[index].slot, err
}

func buildUpdate(batch *repostate.Batch) (*pebble.Batch, error) {
	const changeBytes = 440 // Two keys, a head and a signed commit.
	update := newUpdate(changeBytes*len(batch.Changes) + 80*len(batch.ResumeState))
	var key, value []byte
	for index := range batch.Changes {
		change := &batch.Changes[index]
		if !change.Head.Exists() {
			continue
		}
		key, value = append(append(key[:0], headPrefix...), change.DID...), change.Head.Append(value[:0])
		err := update.Set(key, value, nil)
		if key = append(append(key[:0], commitPrefix...), change.DID...); change.Block != nil {
			err = errors.Join(err, update.Set(key, change.Block, nil))
		} else if change.Previous.Commit != change.Head.Commit {
			err = errors.Join(err, update.Delete(key, nil))
		}
		if err != nil {
			return nil, err
		}
	}
	return update, batch.ResumeState.Store([]byte(resumeStatePrefix),
		func(key, value []byte) error { return update.Set(key, value, nil) },
		func(key []byte) error { return update.Delete(key, nil) })
}

// newUpdate returns an empty batch with room for sizeBytes. Its Repr is a command, so it is never closed.
func newUpdate(sizeBytes int) *pebble.Batch {
	const headerBytes = 12
	update := new(pebble.Batch)
	_ = update.SetRepr(make([]byte, headerBytes, headerBytes+sizeBytes)) // A header of zeros is valid.
	return update
}

// write durably applies the rows that fill adds, none of which may be a head or a part of the resume state.
// It is safe for concurrent use, and fails only when the session ends.
func (s *sink) write(fill func(update *pebble.Batch) error) error {
	update := newUpdate(0)
	if err := fill(update); err != nil {
		return err
	}
	_, err := s.publisher.Propose(update.Repr()).Wait(context.Background()) // Every proposal is resolved within seconds.
	return err
}

// writeRow is write for one row.
func (s *sink) writeRow(key string, value []byte) error {
	return s.write(func(update *pebble.Batch) error { return update.Set([]byte(key), value, nil) })
}

// storeResumeState makes entries durable while no engine runs.
func (s *sink) storeResumeState(ctx context.Context, entries repostate.ResumeState) error {
	wait, err := s.Submit(ctx, &repostate.Batch{ResumeState: entries})
	if err != nil {
		return err
	}
	return wait(ctx)
}

// startAt makes the next event have at least the number seq. It must precede the engine. A new log starts after
// seq, so that a cursor from before the loss of a disk gets OutdatedCursor.
func (s *sink) startAt(ctx context.Context, seq int64) error {
	if s.isEmpty() {
		seq++
	}
	if seq <= s.publisher.NextSeq() {
		return nil
	}
	s.publisher.AdvanceSeq(seq)
	return s.storeResumeState(ctx, nil)
}
