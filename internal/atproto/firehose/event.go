// Package firehose encodes and decodes the frames of com.atproto.sync.subscribeRepos. It checks syntax and size
// limits only; package repo verifies contents. The package has no shared state.
package firehose

import (
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// Limits from the sync specification.
const (
	MaxFrameSize      = 5_000_000
	MaxBlocksSize     = 2_000_000
	MaxSyncBlocksSize = 10_000
	MaxOps            = 200
	MaxSeq            = 1<<53 - 1
)

// Type is the type of a frame.
type Type uint8

// Frame types. Consumers ignore TypeUnknown.
const (
	TypeUnknown Type = iota
	TypeCommit
	TypeSync
	TypeIdentity
	TypeAccount
	TypeInfo
	TypeError
)

var typeNames = [...]string{"unknown", "#commit", "#sync", "#identity", "#account", "#info", "error"}

// String returns the name in the frame header, such as "#commit", or "error" or "unknown".
func (t Type) String() string { return typeNames[t] }

// Action is the kind of a record operation.
type Action uint8

// Record operations.
const (
	ActionCreate Action = iota + 1
	ActionUpdate
	ActionDelete
)

// String returns "create", "update", "delete" or "invalid".
func (a Action) String() string {
	if a < ActionCreate || a > ActionDelete {
		return "invalid"
	}
	return [...]string{"create", "update", "delete"}[a-ActionCreate]
}

// Event is *Commit, *Sync, *Identity, *Account, *Info or *Error.
type Event interface {
	// Append appends the frame, header and payload, to dst.
	Append(dst []byte) []byte
}

// Op is a record operation as the sender claims it.
type Op struct {
	Action Action
	Path   string
	CID    cid.CID // The new record; undefined for a delete.
	Prev   cid.CID // The previous record; undefined for a create, or if the sender omitted it.
}

// Commit is a #commit event.
type Commit struct {
	Seq      int64
	DID      ids.DID
	Time     time.Time // Informal in every event; zero if the sender's value is not RFC 3339.
	Rev      ids.TID
	Since    ids.TID // 0 if null.
	Commit   cid.CID
	PrevData cid.CID // Undefined if omitted.
	Blocks   []byte  // A CAR archive. After Decode it aliases the frame.
	Ops      []Op
	// Requests is an optional, unsigned extension that only the commit's host reads, after a restore. It aliases the frame too.
	Requests []byte
}

// Sync is a #sync event.
type Sync struct {
	Seq    int64
	DID    ids.DID
	Time   time.Time
	Rev    ids.TID
	Blocks []byte // A CAR archive of the commit block. After Decode it aliases the frame.
}

// Identity is an #identity event.
type Identity struct {
	Seq    int64
	DID    ids.DID
	Time   time.Time
	Handle string // Optional and unverified.
}

// Account is an #account event.
type Account struct {
	Seq    int64
	DID    ids.DID
	Time   time.Time
	Active bool
	Status string // Optional.

	// The remaining fields are extensions, and zero in a standard host's events.
	Rev ids.TID // The revision of the head when the status was set.
}

// Info is an #info message, which has no sequence number.
type Info struct{ Name, Message string }

// Error is an error frame, after which the sender closes the stream.
type Error struct{ Name, Message string }

// Error implements the error interface.
func (e *Error) Error() string { return e.Name + ": " + e.Message }
