package indexertest

import (
	"fmt"
	"maps"
	"reflect"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

type entryIdentity struct {
	index    viewstate.IndexID
	key      string
	position viewstate.Position
}

// Replica is a partition's state as a reader of its whole change feed derives it.
type Replica struct {
	offset   int64
	Accounts map[ids.DID]viewstate.Account
	records  map[ids.DID]map[string]viewstate.Record
	entries  map[entryIdentity]string
}

// NewReplica returns the state before the first change.
func NewReplica() *Replica {
	return &Replica{
		Accounts: make(map[ids.DID]viewstate.Account),
		records:  make(map[ids.DID]map[string]viewstate.Record),
		entries:  make(map[entryIdentity]string),
	}
}

// Apply fails if the change is out of order, or does not fit the state before it.
func (r *Replica) Apply(change viewstate.Change) error {
	if change.Offset <= r.offset {
		return fmt.Errorf("offset %d follows %d", change.Offset, r.offset)
	}
	did := change.Account.DID
	previous, isKnown := r.Accounts[did]
	if isRevealed := isKnown && !previous.Visible() && change.Account.Visible(); change.IsRevealed != isRevealed {
		return fmt.Errorf("offset %d has IsRevealed=%t, expected %t", change.Offset, change.IsRevealed, isRevealed)
	}
	if hasSameIdentity := isKnown && change.Account.WithIdentityOf(&previous) == change.Account; change.HasSameIdentity != hasSameIdentity {
		return fmt.Errorf("offset %d has HasSameIdentity=%t, expected %t", change.Offset, change.HasSameIdentity, hasSameIdentity)
	}
	r.offset, r.Accounts[did] = change.Offset, change.Account
	if !isKnown {
		r.records[did] = make(map[string]viewstate.Record)
	}
	for _, record := range change.Records {
		if r.records[did][record.Path] = record.Record; record.Deleted && !record.IsTakenDown {
			delete(r.records[did], record.Path)
		}
	}
	for _, entry := range change.Entries {
		identity := entryIdentity{entry.Index, entry.Key, entry.Position}
		if _, isPresent := r.entries[identity]; isPresent != entry.Removed {
			return fmt.Errorf("offset %d has Removed=%t for %+v, whose presence is %t", change.Offset, entry.Removed, identity, isPresent)
		}
		if r.entries[identity] = string(entry.Value); entry.Removed {
			delete(r.entries, identity)
		}
	}
	return nil
}

// CheckRepository compares the records and entries of one repository with the model.
func (r *Replica) CheckRepository(model *Model, did ids.DID) error {
	repository := model.Repositories[did]
	if !reflect.DeepEqual(r.records[did], repository.Records) {
		return fmt.Errorf("the feed gives %d records of %s, which differ from the %d expected", len(r.records[did]), did, len(repository.Records))
	}
	expected, actual := make(map[entryIdentity]string), maps.Clone(r.entries)
	maps.DeleteFunc(actual, func(identity entryIdentity, _ string) bool { return identity.position.Source != did })
	for id := range viewstate.IndexID(len(model.Indexes)) {
		for _, entry := range model.listSourceEntries(repository, id) {
			expected[entryIdentity{entry.Index, entry.Key, entry.Position}] = string(entry.Value)
		}
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("the feed gives %d entries of %s, which differ from the %d expected", len(actual), did, len(expected))
	}
	return nil
}

// Check compares every repository with the model.
func (r *Replica) Check(model *Model) error {
	for did := range model.Repositories {
		if err := r.CheckRepository(model, did); err != nil {
			return err
		}
	}
	return nil
}
