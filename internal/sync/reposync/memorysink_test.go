package reposync

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
)

// recordSet maps the paths of a repository to the CIDs of its records.
type recordSet map[string]cid.CID

func (records recordSet) computeRoot() cid.CID {
	var builder mst.Builder
	for _, path := range slices.Sorted(maps.Keys(records)) {
		_ = builder.Add(path, records[path])
	}
	root, _ := builder.Finish()
	return root
}

// storedRepo is what a memorySink has of one repository.
type storedRepo struct {
	head    Head
	records recordSet
	handle  string
	changes []Change
}

// apply checks the contract of Change, and that the records are exactly those of the new head.
func (stored *storedRepo) apply(change Change, storesRecords bool) error {
	previous, head := stored.head, change.Head
	switch {
	case change.Previous != previous:
		return fmt.Errorf("change expects head %+v, but the sink has %+v", change.Previous, previous)
	case head.Rev < previous.Rev && previous.State != AwaitingHost:
		return fmt.Errorf("rev decreased from %s to %s within an epoch", previous.Rev, head.Rev)
	case head.Epoch != previous.Epoch && change.Identity == nil:
		return errors.New("the epoch changed without an identity")
	case previous.Exists() && head.Epoch != previous.Epoch && head.State != AwaitingHost:
		return errors.New("the epoch changed without withholding the account")
	}
	if change.Snapshot != nil {
		stored.records = change.Snapshot.(recordSet)
	}
	if stored.records == nil {
		stored.records = recordSet{}
	}
	for _, op := range change.Ops {
		if stored.records[op.Path] != op.Prev {
			return fmt.Errorf("operation on %s expects record %s, but the sink has %s", op.Path, op.Prev, stored.records[op.Path])
		}
		if stored.records[op.Path] = op.CID; op.Action == repo.ActionDelete {
			delete(stored.records, op.Path)
		}
	}
	if change.Identity != nil {
		stored.handle = change.Identity.Handle
	}
	stored.head, stored.changes = head, append(stored.changes, change)
	if !storesRecords || !head.Data.Defined() && len(stored.records) == 0 {
		return nil
	}
	if root := stored.records.computeRoot(); root != head.Data {
		return fmt.Errorf("the records at rev=%s have root %s, expected %s", head.Rev, root, head.Data)
	}
	return nil
}

// memorySink is a Sink that checks every change. A batch takes effect only in its wait function, so
// an engine that reads too early sees the old state.
type memorySink struct {
	mu            sync.Mutex
	storesRecords bool
	repos         map[ids.DID]*storedRepo
	checkpoint    map[string][]byte
	order         []ids.DID // Of all changes.
	preparedCount int       // Snapshots that were neither applied nor discarded.
	// beforeStore, if set, runs without the mutex before each batch, and may fail it.
	beforeStore func(context.Context, *Batch) error
}

func newMemorySink(storesRecords bool) *memorySink {
	return &memorySink{storesRecords: storesRecords, repos: make(map[ids.DID]*storedRepo), checkpoint: make(map[string][]byte)}
}

func (s *memorySink) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *memorySink) getRepo(did ids.DID) (copied storedRepo) {
	s.update(func() {
		if stored := s.repos[did]; stored != nil {
			copied = storedRepo{stored.head, maps.Clone(stored.records), stored.handle, slices.Clone(stored.changes)}
		}
	})
	return copied
}

func (s *memorySink) LoadHead(did ids.DID) (head Head, err error) {
	s.update(func() {
		if stored := s.repos[did]; stored != nil {
			head = stored.head
		}
	})
	return head, nil
}

func (s *memorySink) ScanCheckpoint(start, end string, limit int) (entries Checkpoint, err error) {
	s.update(func() {
		for _, key := range slices.Sorted(maps.Keys(s.checkpoint)) {
			if start <= key && key < end && len(entries) < limit {
				entries = append(entries, CheckpointEntry{key, s.checkpoint[key]})
			}
		}
	})
	return entries, nil
}

func (s *memorySink) Submit(_ context.Context, batch *Batch) (func(context.Context) error, error) {
	return func(ctx context.Context) (err error) {
		var beforeStore func(context.Context, *Batch) error
		if s.update(func() { beforeStore = s.beforeStore }); beforeStore != nil {
			if err := beforeStore(ctx, batch); err != nil {
				return err
			}
		}
		s.update(func() { err = s.store(batch) })
		return err
	}, nil
}

func (s *memorySink) store(batch *Batch) error {
	for _, change := range batch.Changes {
		if s.repos[change.DID] == nil {
			s.repos[change.DID] = &storedRepo{}
		}
		if err := s.repos[change.DID].apply(change, s.storesRecords); err != nil {
			return fmt.Errorf("did=%s: %w", change.DID, err)
		}
		if s.order = append(s.order, change.DID); change.Snapshot != nil {
			s.preparedCount--
		}
	}
	return batch.Checkpoint.Store(nil,
		func(key, value []byte) error { s.checkpoint[string(key)] = value; return nil },
		func(key []byte) error { delete(s.checkpoint, string(key)); return nil })
}

// memoryRecordSink makes a memorySink a RecordSink.
type memoryRecordSink struct{ *memorySink }

func (s memoryRecordSink) PrepareSnapshot(_ context.Context, _ ids.DID, records iter.Seq2[Record, error]) (any, error) {
	prepared := recordSet{}
	for record, err := range records {
		if err != nil {
			return nil, err
		}
		prepared[record.Path] = cid.SumCBOR(record.Value)
	}
	s.update(func() { s.preparedCount++ })
	return prepared, nil
}

func (s memoryRecordSink) DiscardSnapshot(context.Context, ids.DID, any) error {
	s.update(func() { s.preparedCount-- })
	return nil
}
