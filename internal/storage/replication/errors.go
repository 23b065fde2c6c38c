package replication

import (
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/replication/forward"
)

// These errors are XRPC errors, so a handler may return them unchanged.
var (
	// ErrNotLeader means that a command was not applied and never will be, so it is safe to propose again.
	ErrNotLeader = forward.ErrNotLeader
	// ErrNoLeader means that a majority of the group could not be reached in time. The request had no effect.
	ErrNoLeader error = xrpc.Unavailable("this member cannot reach a leader; the request had no effect")
	// ErrOutcomeUnknown means that a command may or may not have been applied.
	ErrOutcomeUnknown = forward.ErrOutcomeUnknown
	// ErrArchiveUnavailable means that a command of ProposeArchived was not applied.
	ErrArchiveUnavailable error = xrpc.Unavailable("the service cannot reach its archive, which this change requires; the change was not applied")
	// ErrNotArchived means that a command was applied, and that the archive does not have it yet.
	ErrNotArchived error = xrpc.Unavailable("the change was applied, but the service cannot reach its archive, so the loss of its disks would undo it")
)
