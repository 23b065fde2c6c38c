package repo

import (
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/mst"
)

// Every Error matches exactly one of these with errors.Is.
var (
	// ErrInvalid marks data that breaks the protocol or a limit.
	ErrInvalid = errors.New("invalid repository data")
	// ErrIncomplete marks data that may be honest but proves too little: repair the repository, or retry the download.
	ErrIncomplete = errors.New("incomplete repository data")
)

// Reason is the cause of a rejection. The set is small and fixed, so it can be a metric label.
type Reason string

// Reasons for ErrInvalid.
const (
	ReasonMalformedCAR      Reason = "malformed_car"
	ReasonHashMismatch      Reason = "hash_mismatch"
	ReasonMalformedCommit   Reason = "malformed_commit"
	ReasonEnvelopeMismatch  Reason = "envelope_mismatch"
	ReasonMalformedOp       Reason = "malformed_op"
	ReasonMalformedRecord   Reason = "malformed_record"
	ReasonMalformedTree     Reason = "malformed_tree"
	ReasonOpMismatch        Reason = "op_mismatch"
	ReasonInversionMismatch Reason = "inversion_mismatch"
	ReasonTooLarge          Reason = "too_large"
)

// Reasons for ErrIncomplete.
const (
	ReasonMissingPrevData Reason = "missing_prev_data"
	ReasonMissingOpPrev   Reason = "missing_op_prev"
	ReasonMissingBlock    Reason = "missing_block"
)

// Error is the rejection of repository data.
type Error struct {
	Reason Reason
	Cause  error
}

func newError(reason Reason, format string, arguments ...any) error {
	return &Error{Reason: reason, Cause: fmt.Errorf(format, arguments...)}
}

// Error implements the error interface.
func (e *Error) Error() string { return string(e.Reason) + ": " + e.Cause.Error() }

// Unwrap returns ErrInvalid or ErrIncomplete, and the cause.
func (e *Error) Unwrap() []error {
	switch e.Reason {
	case ReasonMissingPrevData, ReasonMissingOpPrev, ReasonMissingBlock:
		return []error{ErrIncomplete, e.Cause}
	default:
		return []error{ErrInvalid, e.Cause}
	}
}

// GetReason returns the Reason of the Error in err's chain, or "" if there is none, as for an I/O error.
func GetReason(err error) Reason {
	if rejection, found := errors.AsType[*Error](err); found {
		return rejection.Reason
	}
	return ""
}

// classifyError converts an error of package car or mst to an Error, and returns any other error unchanged.
func classifyError(err error) error {
	var reason Reason
	switch {
	case err == nil || GetReason(err) != "":
		return err
	case errors.Is(err, mst.ErrMissingBlock), errors.Is(err, car.ErrTruncated):
		reason = ReasonMissingBlock
	case errors.Is(err, mst.ErrMalformed):
		reason = ReasonMalformedTree
	case errors.Is(err, car.ErrHashMismatch):
		reason = ReasonHashMismatch
	case errors.Is(err, car.ErrMalformed):
		reason = ReasonMalformedCAR
	default:
		return err
	}
	return &Error{Reason: reason, Cause: err}
}
