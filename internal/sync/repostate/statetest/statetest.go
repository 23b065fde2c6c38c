// Package statetest checks the changes that a repostate.Machine emits.
package statetest

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/sync/repostate"
)

// RecordSet maps the paths of a repository to the CIDs of its records.
type RecordSet map[string]cid.CID

// ComputeRoot returns the root of the MST of the records.
func (records RecordSet) ComputeRoot() cid.CID {
	var builder mst.Builder
	for _, path := range slices.Sorted(maps.Keys(records)) {
		_ = builder.Add(path, records[path])
	}
	root, _ := builder.Finish()
	return root
}

// Repo is what a memorySink has of one repository.
type Repo struct {
	Head    repostate.Head
	Records RecordSet
	Handle  string
	Changes []repostate.Change
}

// Apply checks the contract of Change, and that the records are exactly those of the new head.
func (stored *Repo) Apply(change repostate.Change, storesRecords bool) error {
	previous, head := stored.Head, change.Head
	switch {
	case change.Previous != previous:
		return fmt.Errorf("change expects head %+v, but the sink has %+v", change.Previous, previous)
	case head.Rev < previous.Rev && previous.State != repostate.AwaitingHost:
		return fmt.Errorf("rev decreased from %s to %s within an epoch", previous.Rev, head.Rev)
	case head.Epoch != previous.Epoch && change.Identity == nil:
		return errors.New("the epoch changed without an identity")
	case previous.Exists() && head.Epoch != previous.Epoch && head.State != repostate.AwaitingHost:
		return errors.New("the epoch changed without withholding the account")
	}
	if change.Snapshot != nil {
		stored.Records = change.Snapshot.(RecordSet)
	}
	if stored.Records == nil {
		stored.Records = RecordSet{}
	}
	for _, op := range change.Ops {
		if stored.Records[op.Path] != op.Prev {
			return fmt.Errorf("operation on %s expects record %s, but the sink has %s", op.Path, op.Prev, stored.Records[op.Path])
		}
		if stored.Records[op.Path] = op.CID; op.Action == repo.ActionDelete {
			delete(stored.Records, op.Path)
		}
	}
	if change.Identity != nil {
		stored.Handle = change.Identity.Handle
	}
	stored.Head, stored.Changes = head, append(stored.Changes, change)
	if !storesRecords || !head.Data.Defined() && len(stored.Records) == 0 {
		return nil
	}
	if root := stored.Records.ComputeRoot(); root != head.Data {
		return fmt.Errorf("the records at rev=%s have root %s, expected %s", head.Rev, root, head.Data)
	}
	return nil
}
