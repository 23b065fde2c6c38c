package reposync

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/repostate/statetest"
)

// memorySink is a Sink that checks every change. A batch takes effect only in its wait function, so
// an engine that reads too early sees the old state.
type memorySink struct {
	mu            sync.Mutex
	storesRecords bool
	repos         map[ids.DID]*statetest.Repo
	resumeState   map[string][]byte
	order         []ids.DID // Of all changes.
	preparedCount int       // Snapshots that were neither applied nor discarded.
	// beforeStore, if set, runs without the mutex before each batch, and may fail it.
	beforeStore func(context.Context, *repostate.Batch) error
	// beforeLoad, if set, runs without the mutex before each LoadHead. It does not change while the engine runs.
	beforeLoad func(ids.DID)
}

func newMemorySink(storesRecords bool) *memorySink {
	return &memorySink{storesRecords: storesRecords, repos: make(map[ids.DID]*statetest.Repo), resumeState: make(map[string][]byte)}
}

func (s *memorySink) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

func (s *memorySink) getRepo(did ids.DID) (copied statetest.Repo) {
	s.update(func() {
		if stored := s.repos[did]; stored != nil {
			copied = statetest.Repo{Head: stored.Head, Records: maps.Clone(stored.Records), Handle: stored.Handle, Changes: slices.Clone(stored.Changes)}
		}
	})
	return copied
}

func (s *memorySink) LoadHead(did ids.DID) (head repostate.Head, err error) {
	if s.beforeLoad != nil {
		s.beforeLoad(did)
	}
	s.update(func() {
		if stored := s.repos[did]; stored != nil {
			head = stored.Head
		}
	})
	return head, nil
}

func (s *memorySink) ScanResumeState(start, end string, limit int) (entries repostate.ResumeState, err error) {
	s.update(func() {
		for _, key := range slices.Sorted(maps.Keys(s.resumeState)) {
			if start <= key && key < end && len(entries) < limit {
				entries = append(entries, repostate.ResumeStateEntry{Key: key, Value: s.resumeState[key]})
			}
		}
	})
	return entries, nil
}

func (s *memorySink) Submit(_ context.Context, batch *repostate.Batch) (func(context.Context) error, error) {
	return func(ctx context.Context) (err error) {
		var beforeStore func(context.Context, *repostate.Batch) error
		if s.update(func() { beforeStore = s.beforeStore }); beforeStore != nil {
			if err := beforeStore(ctx, batch); err != nil {
				return err
			}
		}
		s.update(func() { err = s.store(batch) })
		return err
	}, nil
}

func (s *memorySink) store(batch *repostate.Batch) error {
	for _, change := range batch.Changes {
		if s.repos[change.DID] == nil {
			s.repos[change.DID] = &statetest.Repo{}
		}
		if err := s.repos[change.DID].Apply(change, s.storesRecords); err != nil {
			return fmt.Errorf("did=%s: %w", change.DID, err)
		}
		if s.order = append(s.order, change.DID); change.Snapshot != nil {
			s.preparedCount--
		}
	}
	return batch.ResumeState.Store(nil,
		func(key, value []byte) error { s.resumeState[string(key)] = value; return nil },
		func(key []byte) error { delete(s.resumeState, string(key)); return nil })
}

// memoryRecordSink makes a memorySink a RecordSink.
type memoryRecordSink struct{ *memorySink }

func (s memoryRecordSink) PrepareSnapshot(_ context.Context, _ ids.DID, records iter.Seq2[repostate.Record, error]) (any, error) {
	prepared := statetest.RecordSet{}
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
