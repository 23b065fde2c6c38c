package repostore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	alice ids.DID = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	bob   ids.DID = "did:plc:bbbbbbbbbbbbbbbbbbbbbbbb"
)

// harness drives a Machine over a store in memory, which it drains after every few commands.
type harness struct {
	t       testing.TB
	db      *writeback.Store
	schema  *Schema
	machine *Machine
	reader  *Reader
	now     time.Time

	session     uint64
	batchNumber int64
	jobCursor   ids.DID
	// isFollower passes each command through its encoding.
	isFollower        bool
	formatVersion     int // The default is the latest.
	lastSeq           int64
	transactionCount  int
	reclaimedPrefixes []string
	iteratorCount     atomic.Int64 // Of all branches.
	onChange          func(viewstate.Change)
}

func newHarness(t testing.TB, indexes []viewstate.Index) *harness {
	h := newUnpublishedHarness(t, indexes)
	h.publish()
	return h
}

func newUnpublishedHarness(t testing.TB, indexes []viewstate.Index) *harness {
	tune := func(options *pebble.Options) {
		TuneOptions(options)
		writeback.TuneOptions(options)
	}
	database, err := store.Open(store.Options{FS: vfs.NewMem(), Dir: "store", DisableWAL: true, Tune: tune})
	if err != nil {
		t.Fatal(err)
	}
	db := writeback.New(database, writeback.Options{TableBytes: 256 << 10, KeyHints: GetKeyHints()})
	t.Cleanup(func() {
		if err := errors.Join(db.Close(), database.Close()); err != nil {
			t.Error(err)
		}
	})
	h := &harness{t: t, db: db, now: time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC), onChange: func(viewstate.Change) {}}
	h.restart(indexes)
	h.beginTerm(true)
	return h
}

func (h *harness) check(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) restart(indexes []viewstate.Index) {
	var err error
	h.schema, err = NewSchema(indexes, nil)
	h.check(err)
	options := Options{CacheBytes: 6 * accountSlotBytes, GetLoggedOffset: func() int64 { return h.lastSeq }} // Accounts share slots.
	h.machine, h.reader = NewMachine(h.schema, options), NewReader(h.schema)
	h.check(h.machine.Reload(h.db))
	h.loadFilter()
}

func (h *harness) loadFilter() {
	h.check(h.machine.filter.loadKeys(h.t.Context(), h.db))
}

func (h *harness) beginTerm(isRestart bool) {
	h.session, h.batchNumber = h.session+1, 0
	h.execute(&Command{Control: &Control{BeginTerm: &BeginTerm{Slots: ids.AllSlots, Phase: PhaseActive, IsRestart: isRestart}}})
}

// testBatch is a store.Writer.
type testBatch struct{ *pebble.Batch }

func (b testBatch) Set(key, value []byte) error   { return b.Batch.Set(key, value, nil) }
func (b testBatch) Merge(key, value []byte) error { return b.Batch.Merge(key, value, nil) }
func (b testBatch) Delete(key []byte) error       { return b.Batch.Delete(key, nil) }

type testTransaction struct {
	*writeback.Batch
	harness       *harness
	branches      []*writeback.Batch
	branchesByKey sync.Map // The branch that has written each key.
}

func (tx *testTransaction) FormatVersion() int { return cmp.Or(tx.harness.formatVersion, 4) }

func (tx *testTransaction) NextSeq() int64 { return tx.harness.lastSeq + 1 }

func (tx *testTransaction) Reclaim(start, _ []byte) {
	tx.harness.reclaimedPrefixes = append(tx.harness.reclaimedPrefixes, string(start))
}

func (tx *testTransaction) NewBranch() writeback.ReadWriter {
	tx.branches = append(tx.branches, tx.harness.db.NewBatch())
	return checkedBranch{tx.branches[len(tx.branches)-1], tx}
}

// checkedBranch counts iterators, and fails the test if another branch has written its key. The store would lose one of those writes.
type checkedBranch struct {
	*writeback.Batch
	tx *testTransaction
}

func (b checkedBranch) claimKey(key []byte) []byte {
	if owner, _ := b.tx.branchesByKey.LoadOrStore(string(key), b.Batch); owner != b.Batch {
		b.tx.harness.t.Errorf("two branches of one command write key=%x", key)
	}
	return key
}

func (b checkedBranch) Set(key, value []byte) error { return b.Batch.Set(b.claimKey(key), value) }
func (b checkedBranch) Merge(key, operand []byte) error {
	return b.Batch.Merge(b.claimKey(key), operand)
}
func (b checkedBranch) Delete(key []byte) error { return b.Batch.Delete(b.claimKey(key)) }

func (b checkedBranch) NewIter(options *pebble.IterOptions) (*writeback.Iterator, error) {
	b.tx.harness.iteratorCount.Add(1)
	return b.Batch.NewIter(options)
}

// IngestTable commits a batch, after checking that a table could hold it.
func (tx *testTransaction) IngestTable(replaced *pebble.KeyRange, write func(store.Writer) error) error {
	db := tx.harness.db.Database()
	table := testBatch{db.NewBatch()}
	defer table.Close()
	if err := write(table); err != nil {
		return err
	}
	var previousKey []byte
	for reader := table.Reader(); len(reader) > 0; {
		_, key, _, _, err := reader.Next()
		if err != nil || bytes.Compare(key, previousKey) <= 0 || replaced != nil && !replaced.Contains(bytes.Compare, pebble.InternalKey{UserKey: key}) {
			return fmt.Errorf("key %x follows %x in a table of range %x, error = %v", key, previousKey, replaced, err)
		}
		previousKey = key
	}
	return tx.harness.db.Update(context.Background(), func() error {
		if replaced != nil {
			if err := db.DeleteRange(replaced.Start, replaced.End, pebble.NoSync); err != nil {
				return err
			}
		}
		return table.Commit(pebble.NoSync)
	})
}

func (tx *testTransaction) Emit(_ uint16, payload []byte) int64 {
	h := tx.harness
	h.lastSeq++
	change, err := wire.DecodeChange(h.lastSeq, payload)
	h.check(err)
	h.onChange(change)
	return h.lastSeq
}

func (h *harness) apply(command *Command) Outcome {
	h.t.Helper()
	if command.Session == 0 {
		command.Session = h.session
	}
	command.Time = h.now.UnixMicro()
	if h.isFollower {
		encoded, err := command.Encode()
		h.check(err)
		command, err = DecodeCommand(encoded)
		h.check(err)
	}
	var outcome Outcome
	h.runTransaction(func(tx Transaction) (err error) {
		outcome, err = h.machine.Apply(tx, command)
		return err
	})
	return outcome
}

func (h *harness) finishIndexWork() {
	for h.runTransaction(h.machine.MaintainIndexes); h.loadMetadata().HasIndexWork(); {
		h.runTransaction(h.machine.MaintainIndexes)
	}
}

func (h *harness) runTransaction(run func(Transaction) error) {
	h.t.Helper()
	tx := &testTransaction{Batch: h.db.NewBatch(), harness: h}
	h.check(run(tx))
	slices.Reverse(tx.branches) // Their order must not matter.
	h.check(h.db.Commit(tx.Batch, tx.branches...))
	for _, batch := range append(tx.branches, tx.Batch) {
		h.check(batch.Close())
	}
	if h.transactionCount++; h.transactionCount%7 == 0 {
		h.check(h.db.Drain(context.Background()))
	}
}

func (h *harness) execute(command *Command) Outcome {
	h.t.Helper()
	outcome := h.apply(command)
	h.check(outcome.Rejection)
	return outcome
}

// newUpdate returns an update to the next revision of did.
func (h *harness) newUpdate(did ids.DID, writes ...Write) Update {
	head, err := h.machine.LoadHead(h.db, did)
	h.check(err)
	update := Update{DID: did, PreviousHash: HashHead(head), Head: head, Writes: writes}
	update.Head.Rev, update.Head.Epoch, update.Head.Data = head.Rev+1, cid.SumCBOR(nil), cid.SumCBOR(nil)
	return update
}

func (h *harness) submit(updates ...Update) {
	h.t.Helper()
	h.batchNumber++
	h.execute(&Command{Batch: &Batch{Number: h.batchNumber, Updates: updates}})
}

func (h *harness) newPut(did ids.DID, path string, fields map[string]any) Write {
	value, err := dagcbor.Marshal(fields)
	h.check(err)
	return h.schema.NewPut(viewstate.Record{DID: did, Path: path, CID: cid.SumCBOR(value), Value: value}, false)
}

func (h *harness) advanceJobs() (hasJobs bool) {
	outcome := h.execute(&Command{Advance: &Advance{After: h.jobCursor}})
	h.jobCursor = outcome.JobCursor
	return outcome.HasJobs
}

func (h *harness) finishJobs() {
	for h.advanceJobs() {
	}
}

func (h *harness) publish() {
	for h.finishJobs(); h.loadMetadata().DeferredBuckets > 0; {
		h.execute(&Command{Control: &Control{BuildLists: true}})
	}
	h.execute(&Command{Control: &Control{Publish: true}})
}

func (h *harness) fill(query viewstate.Query) (viewstate.Result, error) {
	results, err := h.reader.Fill(h.t.Context(), h.db, h.loadMetadata().Layout, []viewstate.Query{query}, admitWorker)
	if err != nil {
		return viewstate.Result{}, err
	}
	return results[0], nil
}

func (h *harness) query(query viewstate.Query) viewstate.Result {
	h.t.Helper()
	result, err := h.fill(query)
	h.check(err)
	return result
}

func (h *harness) loadMetadata() *Metadata {
	metadata, err := h.reader.LoadMetadata(h.db)
	h.check(err)
	return metadata
}

func (h *harness) countRows(table byte) (rowCount int) {
	h.check(store.Scan(h.db, store.PrefixBounds([]byte{table}), func(_, _ []byte) error {
		rowCount++
		return nil
	}))
	return rowCount
}

func yieldRecords(records []viewstate.Record) iter.Seq2[repostate.Record, error] {
	return func(yield func(repostate.Record, error) bool) {
		for _, record := range records {
			if !yield(repostate.Record{Path: record.Path, CID: record.CID, Value: record.Value}, nil) {
				return
			}
		}
	}
}

func (h *harness) diffRecords(did ids.DID, records []viewstate.Record) (writes []Write) {
	if errors.Is(DiffRecords(h.db, did, yieldRecords(nil), func(*Write, int) error { return nil }), ErrBundled) {
		h.execute(&Command{Stage: &Stage{DID: did}})
	}
	h.check(DiffRecords(h.db, did, yieldRecords(records), func(write *Write, _ int) error {
		writes = append(writes, *write)
		return nil
	}))
	return writes
}

func admitWorker(context.Context) (scheduler.Ticket, error) { return scheduler.Ticket{}, nil }
