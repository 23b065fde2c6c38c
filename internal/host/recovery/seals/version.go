package seals

import (
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// sealVersion is the version vector of a seal. A host that had started without one of its relays could lack seals, so its
// own formed a branch, which supersedes no other.
type sealVersion struct {
	// Base is the time of the last seal that was issued outside any branch. It includes every earlier change.
	Base ids.TID `json:"base,omitzero"`
	// Branches maps the time of each such start to that of its last included change, which is above Base.
	Branches map[ids.TID]ids.TID `json:"branches,omitempty"`
}

// GetTime returns the time of the last change.
func (v sealVersion) GetTime() ids.TID {
	return slices.Max(slices.AppendSeq([]ids.TID{v.Base}, maps.Values(v.Branches)))
}

// Includes reports whether v has every change of other.
func (v sealVersion) Includes(other sealVersion) bool {
	for branch, changeTime := range other.Branches {
		if changeTime > max(v.Base, v.Branches[branch]) {
			return false
		}
	}
	return other.Base <= v.Base
}
