package repostate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/ids"
)

// UnconfirmedKey is the resume state key of a sink's Unconfirmed set. A value is stored after the changes
// that it confirms, and one is stored before Engine.Ready succeeds.
const UnconfirmedKey = "unconfirmed"

// Unconfirmed is the set of accounts that a sink must not answer for, because it has not fetched them
// yet or has them from a disk that may be old. It is a flag byte followed by sorted 8-byte elements,
// and is searched without decoding. The empty value is the empty set.
type Unconfirmed []byte

// An element is a hash of a host URL or a DID, with one of these kinds in its low bits.
const (
	KindStaleHost    = iota // All accounts of the host.
	KindUnlistedHost        // Those of its accounts that are not stored.
	kindAccount
	// ElementUnfollowedHosts stands for every account that is not stored, because not all hosts are audited.
	ElementUnfollowedHosts
	kindMask     = 3
	elementBytes = 8
)

// ElementRelayHosts stands for the did:web accounts on hosts that only a relay could name.
var ElementRelayHosts = NewHostElement(NewHostID("relay hosts"), KindUnlistedHost)

// ElementNoLostAccounts is in a set for which HasLostAccounts is false. It stands for no account.
var ElementNoLostAccounts = NewHostElement(NewHostID("no lost accounts"), KindUnlistedHost)

// NewHostElement returns the element for the accounts of a host that kind selects.
func NewHostElement(hostID HostID, kind uint64) uint64 { return uint64(hostID)&^kindMask | kind }

// NewReversalElement stands for no account. It makes AddsStaleHost true when single accounts are unconfirmed again,
// because their host is no longer declared gone.
func NewReversalElement(hostURL string) uint64 {
	return NewHostElement(NewHostID("reversal for "+hostURL), KindStaleHost)
}

// NewAccountElement returns the element for one account.
func NewAccountElement(did ids.DID) uint64 {
	return NewHostElement(NewHostID(string(did)), kindAccount)
}

// EncodeUnconfirmed sorts elements, and returns their set.
func EncodeUnconfirmed(elements []uint64, hasUnfetched bool) Unconfirmed {
	encoded := make(Unconfirmed, 1, 1+len(elements)*elementBytes)
	if hasUnfetched {
		encoded[0] = 1
	}
	slices.Sort(elements)
	for _, element := range slices.Compact(elements) {
		encoded = binary.BigEndian.AppendUint64(encoded, element)
	}
	return encoded
}

// IsEmpty reports whether every account is confirmed.
func (u Unconfirmed) IsEmpty() bool { return len(u) <= 1 }

// ComputeDigest returns a value that changes with the set, and is never zero.
func (u Unconfirmed) ComputeDigest() uint32 {
	if u.IsEmpty() {
		return 1
	}
	return max(1, uint32(xxhash.Sum64(u)))
}

// HasLostAccounts reports whether the sink may lack records that it once had, or that its first backfill has yet to fetch.
// Otherwise it only lags behind the accounts of the set, as it does behind any account whose host is down.
func (u Unconfirmed) HasLostAccounts() bool {
	return !u.IsEmpty() && !u.HasElement(ElementNoLostAccounts)
}

// HasUnfetched reports whether some host may have accounts that are not stored. One unreachable host
// that the directory names keeps it true.
func (u Unconfirmed) HasUnfetched() bool { return len(u) > 0 && u[0] == 1 }

// Contains reports whether an account is unconfirmed. hostID is that of its stored head if isStored,
// and otherwise that of the host that the directory names.
func (u Unconfirmed) Contains(did ids.DID, hostID HostID, isStored bool) bool {
	return !u.IsEmpty() && (u.HasElement(NewHostElement(hostID, KindStaleHost)) ||
		!isStored && (u.HasElement(NewHostElement(hostID, KindUnlistedHost)) || u.HasElement(ElementUnfollowedHosts)) ||
		u.HasElement(NewAccountElement(did)))
}

// HasAccounts reports whether any element is that of a single account.
func (u Unconfirmed) HasAccounts() bool {
	for index := elementBytes; index < len(u); index += elementBytes {
		if u[index]&kindMask == kindAccount {
			return true
		}
	}
	return false
}

// AddsStaleHost reports whether the set has an element of KindStaleHost that previous lacks.
func (u Unconfirmed) AddsStaleHost(previous Unconfirmed) bool {
	for index := 1; index < len(u); index += elementBytes {
		if element := binary.BigEndian.Uint64(u[index:]); element&kindMask == KindStaleHost && !previous.HasElement(element) {
			return true
		}
	}
	return false
}

// HasElement reports whether the set has exactly this element.
func (u Unconfirmed) HasElement(element uint64) bool {
	_, found := sort.Find((len(u)-1)/elementBytes, func(index int) int {
		return cmp.Compare(element, binary.BigEndian.Uint64(u[1+index*elementBytes:]))
	})
	return found
}

// ReadyKey is the resume state key that each Engine stores just before it becomes ready.
const ReadyKey = "ready"
