package repostore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// The updates of a batch are divided by account among writers that run concurrently, each on its
// own branch of the transaction. Accounts share only these rows:
//
//   - The owner of a DID prefix. Accounts with one prefix have one writer.
//   - Verified handles. A batch that assigns one has one writer.
//   - Lists, which no command reads. Their changes are collected and written afterwards.
//
// The stored state and the feed do not depend on the number of writers, which differs between
// members. See journal/decisions/parallel-apply.md.

const (
	// updateCost is the work of an update without its writes, in units of one small record.
	updateCost = 4
	// costPerWriter is the work that justifies waking another goroutine.
	costPerWriter = 256
	// minBudgetDivisor bounds how small a part of the command's job budget one update gets.
	minBudgetDivisor = 16
)

func (m *Machine) applyBatch(tx Transaction, batch *Batch, commandTime int64) error {
	if batch.Number != m.batchNumber+1 {
		return fmt.Errorf("%w: batch number=%d does not follow %d", ErrRejected, batch.Number, m.batchNumber)
	}
	if err := m.prefetchRemaining(tx, batch.Updates); err != nil {
		return err
	}
	parts := m.divideUpdates(batch.Updates)
	for range parts {
		m.addWriter(tx, commandTime)
	}
	rejections := make([]error, len(parts))
	err := m.options.Workers.Run(len(parts), func(index int) (err error) {
		rejections[index], err = m.writers[index].applyUpdates(batch.Updates, parts[index])
		return err
	})
	if err := cmp.Or(err, cmp.Or(rejections...)); err != nil {
		return err
	}
	m.batchNumber = batch.Number
	if len(batch.ImportProgress) > 0 {
		tx.Set(importProgressKey, batch.ImportProgress)
	}
	m.unknown.applyResumeState(batch.ResumeState)
	return batch.ResumeState.Store(resumeStatePrefix, tx.Set, tx.Delete)
}

// divideUpdates returns the indexes of the updates of each writer. They are in DID order, which is
// the order of the keys that they read and write.
func (m *Machine) divideUpdates(updates []Update) (parts [][]int) {
	order, prefixes, totalCost := make([]int, len(updates)), make([]uint32, len(updates)), 0
	for index := range updates {
		order[index], prefixes[index] = index, compact.GetDIDPrefix(updates[index].DID)
		totalCost += updateCost + len(updates[index].Writes)
	}
	if slices.ContainsFunc(updates, func(update Update) bool { return update.Identity != nil && update.Identity.IsHandleVerified }) {
		return [][]int{order}
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Or(cmp.Compare(prefixes[a], prefixes[b]), a-b) })
	partCount, start, cost := m.countWorkers(totalCost, costPerWriter), 0, 0
	for position, index := range order {
		if cost*partCount >= totalCost*(len(parts)+1) && prefixes[index] != prefixes[order[position-1]] {
			parts, start = append(parts, order[start:position]), position
		}
		cost += updateCost + len(updates[index].Writes)
	}
	return append(parts, order[start:])
}

// applyUpdates applies the updates with the given indexes, and returns the first rejection among them.
func (w *repoWriter) applyUpdates(updates []Update, indexes []int) (rejection, err error) {
	budget := max(1, w.budget/min(max(1, len(updates)), minBudgetDivisor))
	defersHiding := w.hasFormat7 && countInactiveAccounts(updates) > minBudgetDivisor
	for _, index := range indexes {
		w.budget, w.events.updateIndex = budget, index
		if defersHiding && !updates[index].Head.Active() {
			// The status alone hides the account. So many jobs would exceed the command's budget, and delay the next statuses.
			w.budget = 0
		}
		if err := w.applyUpdate(&updates[index]); errors.Is(err, ErrRejected) {
			rejection = cmp.Or(rejection, err)
		} else if err != nil {
			return nil, err
		}
	}
	return rejection, nil
}

func countInactiveAccounts(updates []Update) (count int) {
	for index := range updates {
		if !updates[index].Head.Active() {
			count++
		}
	}
	return count
}

// eventBuffer holds the feed events of one writer until all writers have finished.
type eventBuffer struct {
	updateIndex int // Of the update that is being applied.
	events      []bufferedEvent
	payloads    []byte
	// streamEventCount is an upper bound of the number of Jetstream events of the changes.
	streamEventCount int64
}

type bufferedEvent struct {
	updateIndex int
	tag         uint16
	payload     []byte
}

// maxEventEntryBytes leaves the rest of an event to the records, which the size of a command bounds.
const maxEventEntryBytes = eventlog.MaxPayloadBytes / 2

// add omits entries that would exceed the size of an event. Members can have different indexes, and must
// agree on the offsets, so the change cannot be divided.
func (b *eventBuffer) add(change *viewstate.Change) {
	const entryOverheadBytes = 24
	entryBytes := 0
	for index := range change.Entries {
		entry := &change.Entries[index]
		entryBytes += entryOverheadBytes + len(entry.Key) + len(entry.Path) + len(entry.Value)
	}
	if change.LacksEntries = entryBytes > maxEventEntryBytes; change.LacksEntries {
		change.Entries = nil
	}
	b.streamEventCount += int64(len(change.Records))
	if !change.HasSameIdentity || change.HasNewStatus {
		b.streamEventCount += 2
	}
	start := len(b.payloads)
	b.payloads = wire.AppendChange(b.payloads, change)
	b.events = append(b.events, bufferedEvent{b.updateIndex, uint16(change.Account.DID.Slot()), b.payloads[start:]})
}

// emitEvents emits the events of writers in the order of their updates.
func emitEvents(tx Transaction, writers []*repoWriter) {
	var events []bufferedEvent
	for _, w := range writers {
		events = append(events, w.events.events...)
	}
	slices.SortStableFunc(events, func(a, b bufferedEvent) int { return a.updateIndex - b.updateIndex })
	for _, event := range events {
		tx.Emit(event.tag, event.payload)
	}
}
