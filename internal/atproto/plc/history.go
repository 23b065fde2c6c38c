package plc

import (
	"context"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// AcceptedOperation is an operation of a History.
type AcceptedOperation struct {
	*Operation
	Signer    string // The did:key of the rotation key that signed it.
	CreatedAt time.Time
}

// History is the validated audit log of one identity. It is immutable.
type History struct {
	DID ids.DID
	// Operations are in the directory's order, nullified ones included. The last one is in force.
	Operations []AcceptedOperation

	chain Chain
}

// ValidateHistory validates a complete audit log. It derives nullification itself, and ignores the directory's flags.
func ValidateHistory(did ids.DID, entries []Entry) (History, error) {
	if len(entries) == 0 {
		return History{}, fmt.Errorf("%w: the audit log of %s is empty", ErrNotFound, did)
	}
	history := History{DID: did, Operations: make([]AcceptedOperation, 0, len(entries))}
	for index := range entries {
		operation, createdAt, err := entries[index].Parse()
		if err == nil {
			err = history.appendInPlace(AcceptedOperation{operation, history.FindSigner(operation), createdAt})
		}
		if err != nil {
			return History{}, fmt.Errorf("entry %d in the audit log of %s: %w", index, did, err)
		}
	}
	return history, nil
}

// FetchHistory returns the validated audit log of an identity.
func (c Client) FetchHistory(ctx context.Context, did ids.DID) (History, error) {
	entries, err := c.FetchAuditLog(ctx, did)
	if err != nil {
		return History{}, err
	}
	return ValidateHistory(did, entries)
}

// Append returns the history after an operation whose signature the caller has verified.
func (h History) Append(accepted AcceptedOperation) (History, error) {
	h.Operations = slices.Clip(h.Operations)
	err := h.appendInPlace(accepted)
	return h, err
}

func (h *History) appendInPlace(accepted AcceptedOperation) error {
	chain, _, err := h.chain.Append(h.DID, accepted.Operation, accepted.Signer, accepted.CreatedAt)
	if err == nil {
		h.Operations, h.chain = append(h.Operations, accepted), chain
	}
	return err
}

// FindSigner returns the rotation key that signed operation, or "" if no key did that may append it.
func (h History) FindSigner(operation *Operation) string {
	keys, _ := h.chain.FindAuthorizedKeys(h.DID, operation) // Append reports the same error.
	return operation.FindSigner(keys)
}

// Head returns the operation in force.
func (h History) Head() AcceptedOperation { return h.Operations[len(h.Operations)-1] }

// FindOperation returns the operation with a CID, even a nullified one, or nil.
func (h History) FindOperation(id cid.CID) *Operation {
	for _, accepted := range h.Operations {
		if accepted.CID == id {
			return accepted.Operation
		}
	}
	return nil
}

// ListAncestors returns the operations that are not nullified, starting with the head.
func (h History) ListAncestors() (ancestors []AcceptedOperation) {
	next := h.Head().CID
	for _, accepted := range slices.Backward(h.Operations) {
		if accepted.CID == next {
			ancestors, next = append(ancestors, accepted), accepted.Prev
		}
	}
	return ancestors
}
