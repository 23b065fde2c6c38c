package repostore

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
)

// Reading the records that a batch replaces or deletes is most of the work of a purge. The proposer
// starts those reads while earlier commands are still being applied, so a result can be obsolete.
// A writer uses it only if no command that the read may have missed has changed that record.
// See journal/purge-margin.md.

const (
	// readsPerTask is the number of stored records to read that justifies waking another goroutine.
	readsPerTask = 100
	// A batch in which less than one write in minReplacingDivisor needs a read leaves the reads to its writers.
	minReplacingDivisor = 8
	versionSlotBytes    = 8
)

// replacedRecord is what a write needs to know about the record that its path had.
type replacedRecord struct {
	exists, isTakenDown bool
	sortTime            int64
	entries             []extractedEntry
}

func (s *Schema) loadReplacedRecord(reader store.Getter, did ids.DID, path string) (replacedRecord, error) {
	record, found, err := loadRecord(reader, did, path)
	if !found || err != nil {
		return replacedRecord{}, err
	}
	return replacedRecord{exists: true, isTakenDown: record.IsTakenDown, sortTime: record.SortTime, entries: s.extractRemovedEntries(record)}, nil
}

// recordVersions has, by hash of a key of tableRecord, the last command that replaced or deleted a
// stored record. A collision costs one more read. It is safe for concurrent use.
type recordVersions struct {
	slots []atomic.Int64
	// commandCount counts the commands that have started. All but the last are in the store.
	commandCount atomic.Int64
}

func newRecordVersions(sizeBytes int64) *recordVersions {
	return &recordVersions{slots: make([]atomic.Int64, max(1, sizeBytes/versionSlotBytes))}
}

func (v *recordVersions) getSlot(key []byte) *atomic.Int64 {
	return &v.slots[xxhash.Sum64(key)%uint64(len(v.slots))]
}

// noteChange records that the current command replaces or deletes the record with key.
func (v *recordVersions) noteChange(key []byte) { v.getSlot(key).Store(v.commandCount.Load()) }

// isCurrent reports whether prefetched, which may be nil, is the stored record with key. An absent
// record never is, because creations are not tracked.
func (v *recordVersions) isCurrent(key []byte, prefetched *prefetchedRecord) bool {
	return prefetched != nil && prefetched.exists && prefetched.versions == v && v.getSlot(key).Load() < prefetched.commandCount
}

// prefetchedRecord was read after the command with the number commandCount in versions had started.
type prefetchedRecord struct {
	replacedRecord
	versions     *recordVersions
	commandCount int64
}

type accountWrite struct {
	did   ids.DID
	write *Write
}

// Prefetch is the reads of one batch, in tasks that any goroutine can run once.
type Prefetch struct {
	machine      *Machine
	tasks        [][]accountWrite
	startedCount atomic.Int64
	unfinished   sync.WaitGroup
}

// NewPrefetch attaches to batch, and returns, the reads that Apply would make for it. The caller may
// run them with RunTask from then on; Apply runs those that nobody has started.
func (m *Machine) NewPrefetch(batch *Batch) *Prefetch {
	batch.prefetch = &Prefetch{machine: m}
	writes := listReplacingWrites(batch.Updates)
	taskCount := min(len(writes), cmp.Or(m.limits.workerCount, len(writes)/readsPerTask))
	for task := range taskCount {
		batch.prefetch.tasks = append(batch.prefetch.tasks, writes[len(writes)*task/taskCount:len(writes)*(task+1)/taskCount])
	}
	batch.prefetch.unfinished.Add(taskCount)
	return batch.prefetch
}

// listReplacingWrites returns the writes that may find a record. Those of one commit are in key order.
func listReplacingWrites(updates []Update) []accountWrite {
	writeCount, replacingCount := 0, 0
	for _, update := range updates {
		writeCount += len(update.Writes)
		for index := range update.Writes {
			if !update.Writes[index].isNew {
				replacingCount++
			}
		}
	}
	if replacingCount*minReplacingDivisor < writeCount {
		return nil
	}
	writes := make([]accountWrite, 0, replacingCount)
	for _, update := range updates {
		for index := range update.Writes {
			if write := &update.Writes[index]; !write.isNew {
				writes = append(writes, accountWrite{update.DID, write})
			}
		}
	}
	return writes
}

// CountTasks returns the number of tasks that nobody has started.
func (p *Prefetch) CountTasks() int { return max(0, len(p.tasks)-int(p.startedCount.Load())) }

// RunTask runs the next task, if there is one, on the store to which the machine's commands are committed.
func (p *Prefetch) RunTask(db writeback.Reader) error {
	reader := &iteratorReader{Reader: db, expectsRows: true} // It opens its iterator at the first read.
	return errors.Join(p.runTask(reader), reader.Close())
}

// runTask requires that reader has every command that is committed when it is first used.
func (p *Prefetch) runTask(reader store.Getter) (err error) {
	task := int(p.startedCount.Add(1)) - 1
	if task >= len(p.tasks) {
		return nil
	}
	defer p.unfinished.Done()
	versions := p.machine.versions.Load()
	commandCount := versions.commandCount.Load()
	results := make([]prefetchedRecord, len(p.tasks[task]))
	for index, item := range p.tasks[task] {
		result := &results[index]
		if result.replacedRecord, err = p.machine.schema.loadReplacedRecord(reader, item.did, item.write.path); err != nil {
			return err
		}
		result.versions, result.commandCount, item.write.prefetched = versions, commandCount, result
	}
	return nil
}

// finishPrefetch returns when no goroutine reads records for batch any more.
func (m *Machine) finishPrefetch(tx Transaction, batch *Batch) error {
	if batch.prefetch == nil {
		if m.metadata.DeferredBuckets > 0 { // The reads of an import would find nothing.
			return nil
		}
		m.NewPrefetch(batch)
	}
	prefetch := batch.prefetch
	defer prefetch.unfinished.Wait()
	branches := make([]store.Getter, min(prefetch.CountTasks(), m.countWorkers(prefetch.CountTasks(), 1)))
	for index := range branches {
		branches[index] = tx.NewBranch()
	}
	return m.options.Workers.Run(len(branches), func(worker int) (err error) {
		for prefetch.CountTasks() > 0 {
			err = cmp.Or(err, prefetch.runTask(branches[worker]))
		}
		return err
	})
}
