package reposync

import (
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/repostate"
)

// These names are those of packages repostate and hostpolicy, for callers that have yet to import them.
type (
	Head            = repostate.Head
	Change          = repostate.Change
	Batch           = repostate.Batch
	Record          = repostate.Record
	Checkpoint      = repostate.Checkpoint
	CheckpointEntry = repostate.CheckpointEntry
	HostID          = repostate.HostID
	Unconfirmed     = repostate.Unconfirmed
	Sink            = repostate.Sink
	RecordSink      = repostate.RecordSink
	SyncState       = repostate.SyncState
	AccountStatus   = repostate.AccountStatus
	HostPolicy      = hostpolicy.Policy
	HostUpdate      = hostpolicy.Update
	ByteQuota       = hostpolicy.ByteQuota
)

// See the types above.
const (
	Synchronized            = repostate.Synchronized
	Repairing               = repostate.Repairing
	AwaitingHost            = repostate.AwaitingHost
	StatusActive            = repostate.StatusActive
	StatusInactive          = repostate.StatusInactive
	StatusDeactivated       = repostate.StatusDeactivated
	StatusSuspended         = repostate.StatusSuspended
	StatusTakendown         = repostate.StatusTakendown
	StatusDeleted           = repostate.StatusDeleted
	MaxHeadBytes            = repostate.MaxHeadBytes
	UnconfirmedKey          = repostate.UnconfirmedKey
	ReadyKey                = repostate.ReadyKey
	RestrictionBanned       = hostpolicy.RestrictionBanned
	RestrictionHostQuota    = hostpolicy.RestrictionHostQuota
	RestrictionAccountQuota = hostpolicy.RestrictionAccountQuota
)

// See the types above.
var (
	NewHostID          = repostate.NewHostID
	DecodeHead         = repostate.DecodeHead
	ParseAccountStatus = repostate.ParseAccountStatus
	ReadCheckpoint     = repostate.ReadCheckpoint
	DecodeCheckpoint   = repostate.DecodeCheckpoint
)
