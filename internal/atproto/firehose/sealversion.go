package firehose

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// SealVersion is the version vector of a seal. A host that starts without one of its relays may lack seals, so its own
// form a branch, which supersedes no other. See journal/concurrent-seals.md.
type SealVersion struct {
	// Base is the time of the last seal that was issued outside any branch. It includes every earlier change.
	Base ids.TID `json:"base,omitzero"`
	// Branches maps the time of each such start to that of its last included change, which is above Base.
	Branches map[ids.TID]ids.TID `json:"branches,omitempty"`
}

// GetTime returns the time of the last change.
func (v SealVersion) GetTime() ids.TID {
	return slices.Max(slices.AppendSeq([]ids.TID{v.Base}, maps.Values(v.Branches)))
}

// Includes reports whether v has every change of other.
func (v SealVersion) Includes(other SealVersion) bool {
	for branch, changeTime := range other.Branches {
		if changeTime > max(v.Base, v.Branches[branch]) {
			return false
		}
	}
	return other.Base <= v.Base
}

// A seal begins with its time. A seal with Branches ends with their pairs, Base, their count and sealVersionSuffix.
const (
	sealVersionSuffix = "branches"
	sealIntegerBytes  = 8
)

// Append adds v to an encrypted seal, unless that seal's time implies it.
func (v SealVersion) Append(seal []byte) []byte {
	if len(v.Branches) == 0 {
		return seal
	}
	for _, branch := range slices.Sorted(maps.Keys(v.Branches)) {
		seal = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(seal, uint64(branch)), uint64(v.Branches[branch]))
	}
	seal = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(seal, uint64(v.Base)), uint64(len(v.Branches)))
	return append(seal, sealVersionSuffix...)
}

// SplitSeal is the inverse of SealVersion.Append. It accepts any input.
func SplitSeal(seal []byte) (encrypted []byte, version SealVersion) {
	const pairBytes = 2 * sealIntegerBytes
	rest, hasSuffix := bytes.CutSuffix(seal, []byte(sealVersionSuffix))
	cutPair := func() (first, second ids.TID) {
		pair := rest[len(rest)-pairBytes:]
		rest = rest[:len(rest)-pairBytes]
		return ReadSealTime(pair), ReadSealTime(pair[sealIntegerBytes:])
	}
	if hasSuffix && len(rest) >= pairBytes {
		if base, branchCount := cutPair(); uint64(branchCount) <= uint64(len(rest)/pairBytes) {
			version = SealVersion{Base: base, Branches: make(map[ids.TID]ids.TID)}
			for range branchCount {
				branch, changeTime := cutPair()
				version.Branches[branch] = changeTime
			}
			return rest, version
		}
	}
	return seal, SealVersion{Base: ReadSealTime(seal)}
}

// ReadSealTime returns the time with which seal begins, or 0 if it is too short.
func ReadSealTime(seal []byte) ids.TID {
	if len(seal) < sealIntegerBytes {
		return 0
	}
	return ids.TID(binary.BigEndian.Uint64(seal))
}

// SupersedesSeal reports whether other, a seal of the same account, adds nothing to seal.
func SupersedesSeal(seal, other []byte) bool {
	_, version := SplitSeal(seal)
	_, otherVersion := SplitSeal(other)
	return version.Includes(otherVersion) && (ReadSealTime(other) <= ReadSealTime(seal) || !otherVersion.Includes(version))
}
