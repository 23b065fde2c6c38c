package repostore

import (
	"cmp"
	"slices"
	"strings"

	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/parallel"
	"mumble.social/mumble/internal/store"
)

const (
	// readsPerWorker is the number of stored records to read that justifies waking another goroutine.
	readsPerWorker = 96
	// A batch in which less than one write in minReplacingDivisor needs a read is not worth sorting.
	minReplacingDivisor = 8
)

// replacedRecord is what a write needs to know about the record that its path had.
type replacedRecord struct {
	exists   bool
	sortTime int64
	entries  []extractedEntry
}

func (s *Schema) loadReplacedRecord(reader store.Getter, did ids.DID, path string) (replacedRecord, error) {
	record, found, err := loadRecord(reader, did, path)
	if !found || err != nil {
		return replacedRecord{}, err
	}
	return replacedRecord{exists: true, sortTime: record.SortTime, entries: s.extractEntries(record)}, nil
}

// prefetchRecords sets Write.replaced, concurrently, for the first write of each path. Those reads
// are most of the work of a purge, whose batches often have only one account and thus one writer.
func (m *Machine) prefetchRecords(tx Transaction, updates []Update) error {
	// Jobs and deferred rows change records during a batch.
	if m.metadata.DeferredBuckets > 0 || slices.ContainsFunc(updates, func(update Update) bool { return update.UsesStaged }) {
		return nil
	}
	writes := listReplacingWrites(updates)
	branches := make([]store.Getter, m.countWorkers(len(writes), readsPerWorker))
	if len(branches) == 1 {
		return nil
	}
	for index := range branches {
		branches[index] = tx.NewBranch()
	}
	return parallel.Run(len(branches), func(worker int) error {
		for _, item := range writes[len(writes)*worker/len(branches) : len(writes)*(worker+1)/len(branches)] {
			replaced, err := m.schema.loadReplacedRecord(branches[worker], item.did, item.write.path)
			if err != nil {
				return err
			}
			item.write.replaced = &replaced
		}
		return nil
	})
}

type accountWrite struct {
	did   ids.DID
	write *Write
	order int
}

// listReplacingWrites returns the first write of each path unless it creates the record, in key order.
func listReplacingWrites(updates []Update) (writes []accountWrite) {
	replacingCount := 0
	for _, update := range updates {
		for index := range update.Writes {
			writes = append(writes, accountWrite{update.DID, &update.Writes[index], len(writes)})
			if !update.Writes[index].isNew {
				replacingCount++
			}
		}
	}
	if replacingCount*minReplacingDivisor < len(writes) {
		return nil
	}
	slices.SortFunc(writes, func(a, b accountWrite) int {
		return cmp.Or(strings.Compare(string(a.did), string(b.did)), strings.Compare(a.write.path, b.write.path), a.order-b.order)
	})
	writes = slices.CompactFunc(writes, func(a, b accountWrite) bool { return a.did == b.did && a.write.path == b.write.path })
	return slices.DeleteFunc(writes, func(item accountWrite) bool { return item.write.isNew })
}
