package indexertest

import (
	"fmt"
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// Repository is the expected state of one account.
type Repository struct {
	DID      ids.DID
	IsActive bool
	Records  map[string]viewstate.Record
	// takenDownPaths also has paths without a record.
	takenDownPaths map[string]bool
}

// SetTakenDown applies or reverses the takedown of a path.
func (r *Repository) SetTakenDown(path string, isTakenDown bool) {
	r.takenDownPaths[path] = isTakenDown
	if record, found := r.Records[path]; found {
		record.IsTakenDown = isTakenDown
		r.Records[path] = record
	}
}

// Put stores a record from NewRecord, and returns it as a partition reports it.
func (r *Repository) Put(path string, fields map[string]any) viewstate.Record {
	value, err := dagcbor.Marshal(fields)
	if err != nil {
		panic(fmt.Sprintf("record %s is outside the data model: %v", path, err))
	}
	r.Records[path] = viewstate.Record{DID: r.DID, Path: path, CID: cid.SumCBOR(value), Value: value, SortTime: getCreationTime(path).UnixMicro(), IsTakenDown: r.takenDownPaths[path]}
	return r.Records[path]
}

// ListRecords returns the records in path order.
func (r *Repository) ListRecords() (records []viewstate.Record) {
	for _, path := range slices.Sorted(maps.Keys(r.Records)) {
		records = append(records, r.Records[path])
	}
	return records
}

// Model is the expected state of a view.
type Model struct {
	Indexes      []viewstate.Index
	Repositories map[ids.DID]*Repository
}

// NewModel returns an empty model with the definitions of Indexes.
func NewModel() *Model {
	return &Model{Indexes: Indexes(), Repositories: make(map[ids.DID]*Repository)}
}

// AddRepository adds an active, empty repository.
func (m *Model) AddRepository(did ids.DID) *Repository {
	m.Repositories[did] = &Repository{DID: did, IsActive: true, Records: make(map[string]viewstate.Record), takenDownPaths: make(map[string]bool)}
	return m.Repositories[did]
}

// SelectSlots returns the part of the model that one partition holds. It shares the repositories.
func (m *Model) SelectSlots(slots ids.SlotRange) *Model {
	part := &Model{Indexes: m.Indexes, Repositories: maps.Clone(m.Repositories)}
	maps.DeleteFunc(part.Repositories, func(did ids.DID, _ *Repository) bool { return !slots.Contains(did.Slot()) })
	return part
}

// listSourceEntries returns the entries of one repository in one index, in path order.
func (m *Model) listSourceEntries(repository *Repository, id viewstate.IndexID) (entries []viewstate.Entry) {
	index := m.Indexes[id]
	seenKeys := make(map[string]bool)
	for _, record := range repository.ListRecords() {
		if !repository.IsActive || record.IsTakenDown || !slices.Contains(index.Collections, record.Collection()) {
			continue
		}
		if !index.Distinct {
			clear(seenKeys)
		}
		index.Extract(record, func(key string, value []byte) {
			if !seenKeys[key] {
				seenKeys[key] = true
				entries = append(entries, viewstate.Entry{Index: id, Key: key, Position: index.GetPosition(record), Value: append([]byte(nil), value...)})
			}
		})
	}
	return entries
}

// listEntries returns every entry of one index, in list order.
func (m *Model) listEntries(id viewstate.IndexID) (entries []viewstate.Entry) {
	for _, repository := range m.Repositories {
		entries = append(entries, m.listSourceEntries(repository, id)...)
	}
	slices.SortFunc(entries, func(a, b viewstate.Entry) int { return a.Position.Compare(b.Position) })
	return entries
}
