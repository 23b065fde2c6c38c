package replication

import (
	"errors"
	"net/http"
	"time"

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
	// ErrArchiveUnavailable means that a command which needs the archive was not proposed.
	ErrArchiveUnavailable error = xrpc.Unavailable("the service's archive is unavailable, so the change was not applied; the request had no effect")
	// ErrArchiveCanceled means that the running service never applies a command of ProposeArchived. The archive may have the
	// command without its cancellation, and a restore would then apply it.
	ErrArchiveCanceled = NewArchiveOutcomeError("the service has canceled it, but it can take effect if every disk is lost before the archive returns")
	// ErrNotArchived means that a command was applied, and that the archive does not have it yet.
	ErrNotArchived = NewArchiveOutcomeError("it is in effect, but the loss of the service's disks would undo it")
)

// NewArchiveOutcomeError returns the error of a request that the archive has failed after its start. detail says what can become of it.
func NewArchiveOutcomeError(detail string) error {
	return &xrpc.Error{
		Status: http.StatusServiceUnavailable, Name: "OutcomeUnknown", RetryAfter: time.Second,
		Message: "the archive has not confirmed the change, so its outcome is unknown: " + detail,
	}
}

// IsArchiveRefusal reports whether a command of ProposeArchived has failed for lack of the archive. The running service never applies it.
func IsArchiveRefusal(err error) bool {
	return errors.Is(err, ErrArchiveUnavailable) || errors.Is(err, ErrArchiveCanceled)
}
