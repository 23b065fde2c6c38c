package repostore

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/cid/sha256lanes"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// Reading the records that a batch replaces or deletes is most of the work of a purge. The leader
// makes those reads when it has verified a commit, before earlier ones are applied, so a result can be obsolete.
// A writer uses it only if no command that the read may have missed has changed that record.
// See journal/decisions/purge-margin.md.

const (
	// readsPerTask is the number of stored records to read that justifies waking another goroutine.
	readsPerTask = 100
	// A batch in which less than one write in minReplacingDivisor needs a read leaves the reads to its writers.
	minReplacingDivisor = 8
	versionSlotBytes    = 8
	// minReadsPerAccountRead records justify reading their account, for the indexes in which it has no entries.
	minReadsPerAccountRead = 8
	// maxPooledScratchBytes keeps a commit of large records from holding their memory.
	maxPooledScratchBytes = 1 << 20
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
	storedIDs    []StoredID // Those of the Machine, until the Reload that replaces both.
}

func newRecordVersions(sizeBytes int64, storedIDs []StoredID) *recordVersions {
	return &recordVersions{storedIDs: storedIDs, slots: make([]atomic.Int64, max(1, sizeBytes/versionSlotBytes))}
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
	slot         *atomic.Int64 // In versions.
	// skippedIDs are the indexes whose entries were not extracted, because the account had none in them.
	skippedIDs []StoredID
}

// hasAllEntries reports whether the account still has no entry in a skipped index, so that the record has none to remove there.
func (r *prefetchedRecord) hasAllEntries(account *account) bool {
	return !slices.ContainsFunc(r.skippedIDs, func(id StoredID) bool { return account.getEntryCount(id) != 0 })
}

// loadVersionSlots overlaps the cache misses that isCurrent would have one at a time.
func loadVersionSlots(writes []Write) {
	for index := range writes {
		if prefetched := writes[index].prefetched; prefetched != nil {
			prefetched.slot.Load()
		}
	}
}

// Prefetcher reads the records that writes replace. It belongs to one goroutine.
type Prefetcher struct {
	schema *Schema
	reader store.Getter
	// iterator is reader, unless that belongs to a command.
	iterator iteratorReader
	versions *recordVersions
	// commandCount was read before reader was first used.
	commandCount int64
	scratch      *prefetchScratch
}

// prefetchScratch is the memory for one group of reads.
type prefetchScratch struct {
	writes    []*Write
	keys      [][]byte
	keyBuffer []byte
	// rows has the stored values, and rowEnds the end of each. No stored value is empty, so an empty one is absent.
	rows    []byte
	rowEnds []int
	values  []byte
	records []viewstate.Record
	entries []extractedEntry
}

var prefetchScratchPool = sync.Pool{New: func() any { return new(prefetchScratch) }}

// NewPrefetcher takes the store to which the machine's commands are committed. The result must be closed.
func (m *Machine) NewPrefetcher(db writeback.Reader) *Prefetcher {
	p := m.newPrefetcher(nil)
	p.iterator = iteratorReader{Reader: db, expectsRows: true} // It opens its iterator at the first read.
	p.reader = &p.iterator
	return p
}

// newPrefetcher requires that reader has every command that is committed when it is first used.
func (m *Machine) newPrefetcher(reader store.Getter) *Prefetcher {
	versions := m.versions.Load()
	return &Prefetcher{schema: m.schema, reader: reader, versions: versions, commandCount: versions.commandCount.Load()}
}

// Close releases the state of the store that p has read.
func (p *Prefetcher) Close() error {
	if p.scratch != nil && cap(p.scratch.rows)+cap(p.scratch.values) <= maxPooledScratchBytes {
		prefetchScratchPool.Put(p.scratch)
	}
	p.scratch = nil
	return p.iterator.Close()
}

// Prefetch attaches to each write the record that it replaces. It is fastest for writes in path order.
func (p *Prefetcher) Prefetch(did ids.DID, writes []Write) error {
	results := make([]prefetchedRecord, countUnread(writes))
	if len(results) > 0 && p.scratch == nil {
		p.scratch = prefetchScratchPool.Get().(*prefetchScratch)
	}
	selection := indexSelection{schema: p.schema, storedIDs: p.versions.storedIDs}
	if len(results) >= minReadsPerAccountRead {
		selection.account = new(account)
		if _, err := store.View(p.reader, newDIDKey(tableAccount, did), selection.account.decode); err != nil {
			return err
		}
	}
	for len(results) > 0 {
		writes = p.scratch.selectGroup(did, writes)
		if err := p.readRows(); err != nil {
			return err
		}
		if err := p.scratch.unpackRows(did); err != nil {
			return err
		}
		p.extractRecords(results, &selection)
		results = results[len(p.scratch.writes):]
		clear(p.scratch.writes)
	}
	return nil
}

// PrefetchCommits is Prefetch for the writes of several commits of one account. It reads the account once, and the records in path
// order. A path may occur twice: isCurrent rejects the later result once the earlier write has changed its record.
func (p *Prefetcher) PrefetchCommits(did ids.DID, commits [][]Write) error {
	if len(commits) == 1 {
		return p.Prefetch(did, commits[0])
	}
	var unread []*Write
	for _, writes := range commits {
		for index := range writes {
			if writes[index].needsRead() {
				unread = append(unread, &writes[index])
			}
		}
	}
	slices.SortFunc(unread, func(a, b *Write) int { return strings.Compare(a.path, b.path) })
	reads := make([]Write, len(unread))
	for index, write := range unread {
		reads[index].path = write.path
	}
	err := p.Prefetch(did, reads)
	for index, write := range unread {
		write.prefetched = reads[index].prefetched
	}
	return err
}

// selectGroup takes the next writes that need a read, encodes their keys, and returns the writes after them.
func (s *prefetchScratch) selectGroup(did ids.DID, writes []Write) (rest []Write) {
	var prefixBuffer [keyCapacity]byte
	prefix := compact.AppendDID(append(prefixBuffer[:0], tableRecord), did)
	s.writes, s.keys, s.keyBuffer = s.writes[:0], s.keys[:0], s.keyBuffer[:0]
	for ; len(writes) > 0 && len(s.writes) < writeback.GroupSize; writes = writes[1:] {
		if write, start := &writes[0], len(s.keyBuffer); write.needsRead() {
			s.keyBuffer = compact.AppendPath(append(s.keyBuffer, prefix...), write.path)
			s.writes, s.keys = append(s.writes, write), append(s.keys, s.keyBuffer[start:])
		}
	}
	return writes
}

// readRows copies the rows of the group. Reading all of them before parsing any keeps the code of each step in the processor's cache.
func (p *Prefetcher) readRows() error {
	s := p.scratch
	s.rows, s.rowEnds = s.rows[:0], s.rowEnds[:0]
	addRow := func(value []byte, _ bool) {
		s.rows = append(s.rows, value...)
		s.rowEnds = append(s.rowEnds, len(s.rows))
	}
	if p.iterator.Reader != nil && len(s.keys) > 1 {
		iterator, err := p.iterator.getPointIterator()
		if err != nil {
			return err
		}
		return iterator.GetGroup(s.keys, addRow)
	}
	for _, key := range s.keys {
		if found, err := store.View(p.reader, key, func(value []byte) error { addRow(value, true); return nil }); err != nil {
			return err
		} else if !found {
			addRow(nil, false)
		}
	}
	return nil
}

// unpackRows decodes the rows of the group. An absent record has no Path. Their CIDs are hashed together.
func (s *prefetchScratch) unpackRows(did ids.DID) error {
	hashes := sha256lanes.AcquireBatch()
	defer hashes.Release()
	var rows [writeback.GroupSize]recordRow
	s.records, s.values = slices.Grow(s.records[:0], len(s.writes))[:len(s.writes)], s.values[:0]
	rowStart := 0
	for index, write := range s.writes {
		row, value, valueStart := &rows[index], s.rows[rowStart:s.rowEnds[index]], len(s.values)
		if s.records[index], rowStart = (viewstate.Record{}), s.rowEnds[index]; len(value) > 0 {
			var err error
			if *row, err = decodeRecordRow(write.path, value); err != nil {
				return err
			}
			if s.values, err = row.appendValue(s.values, did, write.path); err != nil {
				return err
			}
			s.records[index] = viewstate.Record{DID: did, Path: write.path, Value: slices.Clip(s.values[valueStart:]), SortTime: row.sortTime, IsTakenDown: row.isTakenDown}
		}
		hashes.Add(s.records[index].Value)
	}
	for index, digest := range hashes.Sum() {
		s.records[index].CID = rows[index].newCID(digest)
	}
	return nil
}

// indexSelection has the indexes in which a record of one account and collection can have entries.
type indexSelection struct {
	schema     *Schema
	storedIDs  []StoredID
	account    *account // If it is nil, no index is skipped.
	collection string
	indexes    []*indexSchema
	skippedIDs []StoredID
}

func (s *indexSelection) selectCollection(collection string) {
	if collection == s.collection {
		return
	}
	if s.collection, s.indexes, s.skippedIDs = collection, s.schema.byCollection[collection], nil; s.account == nil {
		return
	}
	s.indexes = slices.DeleteFunc(slices.Clone(s.indexes), func(index *indexSchema) bool {
		isSkipped := !index.Text && s.account.getEntryCount(s.storedIDs[index.id]) == 0 // Documents are not counted.
		if isSkipped {
			s.skippedIDs = append(s.skippedIDs, s.storedIDs[index.id])
		}
		return isSkipped
	})
}

// extractRecords attaches results to the writes of the group. Their entries share one allocation.
func (p *Prefetcher) extractRecords(results []prefetchedRecord, selection *indexSelection) {
	s := p.scratch
	var entryEnds [writeback.GroupSize]int
	s.entries = s.entries[:0]
	for index := range s.records {
		if record := &s.records[index]; record.Path != "" {
			selection.selectCollection(record.Collection())
			s.entries, results[index].skippedIDs = p.schema.appendEntries(s.entries, selection.indexes, record, false), selection.skippedIDs
			results[index].replacedRecord = replacedRecord{exists: true, isTakenDown: record.IsTakenDown, sortTime: record.SortTime}
		}
		entryEnds[index] = len(s.entries)
	}
	entries, entryStart := slices.Clone(s.entries), 0
	for index, write := range s.writes {
		result := &results[index]
		result.entries, entryStart = entries[entryStart:entryEnds[index]:entryEnds[index]], entryEnds[index]
		result.versions, result.commandCount, result.slot, write.prefetched = p.versions, p.commandCount, p.versions.getSlot(s.keys[index]), result
	}
}

func (w *Write) needsRead() bool { return !w.isNew && w.prefetched == nil }

func countUnread(writes []Write) (count int) {
	for index := range writes {
		if writes[index].needsRead() {
			count++
		}
	}
	return count
}

// prefetchRemaining makes the reads that the leader has not made, or all of them on a follower and in a replay. Unlike
// the writers, it can divide those of one account among goroutines.
func (m *Machine) prefetchRemaining(tx Transaction, updates []Update) error {
	writeCount, unreadCount := 0, 0
	for index := range updates {
		writeCount, unreadCount = writeCount+len(updates[index].Writes), unreadCount+countUnread(updates[index].Writes)
	}
	// The reads of an import would find nothing.
	if unreadCount == 0 || unreadCount*minReplacingDivisor < writeCount || m.metadata.DeferredBuckets > 0 {
		return nil
	}
	var tasks []accountWrites
	for index := range updates {
		for writes := range slices.Chunk(updates[index].Writes, readsPerTask) {
			tasks = append(tasks, accountWrites{updates[index].DID, writes})
		}
	}
	prefetchers := make([]*Prefetcher, m.countWorkers(unreadCount, readsPerTask))
	for index := range prefetchers {
		prefetchers[index] = m.newPrefetcher(tx.NewBranch())
	}
	var startedCount atomic.Int64
	return m.options.Workers.Run(len(prefetchers), func(worker int) (err error) {
		defer func() { err = errors.Join(err, prefetchers[worker].Close()) }()
		for index := startedCount.Add(1) - 1; index < int64(len(tasks)); index = startedCount.Add(1) - 1 {
			if err := prefetchers[worker].Prefetch(tasks[index].did, tasks[index].writes); err != nil {
				return err
			}
		}
		return nil
	})
}

type accountWrites struct {
	did    ids.DID
	writes []Write
}
