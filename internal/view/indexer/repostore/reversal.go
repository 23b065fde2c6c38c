package repostore

import (
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// From format 6 on, streams withhold the earlier changes of an account that is taken down.

// FoundTakedowns is the state of some subjects at Offset.
type FoundTakedowns struct {
	Offset   int64
	Subjects []Takedown `json:",omitempty"` // Those that are taken down.
	// Versions has the labelers' takedowns of single versions of the other subjects, which a replay can still have.
	Versions []TakenDownVersion `json:",omitempty"`
	// ReversalOffsets has the last change that reversed the takedown of each account, if any did.
	ReversalOffsets map[ids.DID]int64 `json:",omitempty"`
}

// TakenDownVersion is the record at Path that has the CID.
type TakenDownVersion struct {
	DID       ids.DID
	Path, CID string
}

// newReversalKey is not in the resume state, because a successor has other offsets.
func newReversalKey(did ids.DID) []byte { return slices.Concat(reversalPrefix, []byte(did)) }

// recordReversal makes the feed repeat the records of the account, whose takedown the change at offset reverses.
func (w *repoWriter) recordReversal(offset int64) {
	var encoder wire.Encoder
	encoder.PutInt(offset)
	if w.tx.Set(newReversalKey(w.account.did), encoder.Buffer); w.account.head.Commit.Defined() {
		w.markAllUnannounced()
	}
}

// FindTakedowns leaves Offset zero.
func FindTakedowns(reader store.Getter, subjects []Takedown) (FoundTakedowns, error) {
	found := FoundTakedowns{ReversalOffsets: make(map[ids.DID]int64)}
	for _, subject := range subjects {
		hasVersions := false
		isApplied, err := isSubjectTakenDown(reader, subject.DID, subject.Path, func() (cid.CID, error) {
			hasVersions = true
			record, _, err := loadRecord(reader, subject.DID, subject.Path)
			return record.CID, err
		})
		if isApplied {
			found.Subjects = append(found.Subjects, subject)
		} else if err == nil && hasVersions {
			var takedowns []viewstate.LabelTakedown
			takedowns, err = LoadLabelTakedowns(reader, subject.DID, subject.Path)
			for _, takedown := range takedowns {
				if takedown.State == viewstate.LabelApplied {
					found.Versions = append(found.Versions, TakenDownVersion{subject.DID, subject.Path, takedown.Version})
				}
			}
		} else if err == nil && subject.Path == "" {
			_, err = store.View(reader, newReversalKey(subject.DID), func(value []byte) error {
				decoder := wire.NewDecoder(value)
				found.ReversalOffsets[subject.DID] = decoder.ReadInt()
				return decoder.Finish()
			})
		}
		if err != nil {
			return FoundTakedowns{}, err
		}
	}
	return found, nil
}
