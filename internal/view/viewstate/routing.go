package viewstate

import (
	"fmt"
	"slices"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/ids"
)

// HaveCommonSlot reports whether two slot ranges overlap.
func HaveCommonSlot(a, b ids.SlotRange) bool { return a.First <= b.Last && b.First <= a.Last }

// Table is an immutable assignment of slots to partitions. It is incomplete while the owner of
// some slot is unknown.
type Table struct {
	partitions []Partition
	indexes    [ids.SlotCount]int16 // Index in partitions plus one; zero if the slot has no owner.
	replaced   chan struct{}
}

func newTable(partitions []Partition) (*Table, error) {
	table := &Table{partitions: slices.Clone(partitions), replaced: make(chan struct{})}
	slices.SortFunc(table.partitions, func(a, b Partition) int { return a.Slots().First - b.Slots().First })
	for index, partition := range table.partitions {
		slots := partition.Slots()
		for slot := slots.First; slot <= slots.Last; slot++ {
			if other := table.IndexOfSlot(slot); other >= 0 {
				return nil, fmt.Errorf("slot ranges %s and %s overlap", table.partitions[other].Slots(), slots)
			}
			table.indexes[slot] = int16(index + 1)
		}
	}
	return table, nil
}

// Partitions returns the partitions in slot order. The caller must not modify the slice. A
// partition that is in two successive tables is the same interface value in both.
func (t *Table) Partitions() []Partition { return t.partitions }

// IndexOfSlot returns the index in Partitions of the owner of slot, or -1 if it has none.
func (t *Table) IndexOfSlot(slot int) int { return int(t.indexes[slot]) - 1 }

// FindPartition returns the owner of did, or an error that wraps ErrUnavailable.
func (t *Table) FindPartition(did ids.DID) (Partition, error) {
	slot := did.Slot()
	index := t.IndexOfSlot(slot)
	if index < 0 {
		return nil, fmt.Errorf("%w: no known indexer owns slot %d", ErrUnavailable, slot)
	}
	return t.partitions[index], nil
}

// CheckComplete returns an error that wraps ErrUnavailable if some slot has no owner. A read over
// all partitions must not be answered from an incomplete table.
func (t *Table) CheckComplete() error {
	if slot := slices.Index(t.indexes[:], 0); slot >= 0 {
		return fmt.Errorf("%w: no known indexer owns slot %d", ErrUnavailable, slot)
	}
	return nil
}

// Replaced returns a channel that is closed when a newer table is published.
func (t *Table) Replaced() <-chan struct{} { return t.replaced }

// Routing holds the current Table, which can change while the view serves.
type Routing struct {
	table atomic.Pointer[Table]
}

// NewRouting returns a Routing whose first table has the given partitions.
func NewRouting(partitions ...Partition) (*Routing, error) {
	routing := &Routing{}
	return routing, routing.Publish(partitions...)
}

// Table returns the current table.
func (r *Routing) Table() *Table { return r.table.Load() }

// Publish replaces the table. It fails, and changes nothing, if two slot ranges overlap.
func (r *Routing) Publish(partitions ...Partition) error {
	table, err := newTable(partitions)
	if err != nil {
		return err
	}
	if previous := r.table.Swap(table); previous != nil {
		close(previous.replaced)
	}
	return nil
}
