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
		return History{}, newEmptyLogError(did)
	}
	history := History{DID: did, Operations: make([]AcceptedOperation, len(entries))}
	for index := range entries {
		var err error
		if history.chain, history.Operations[index], err = history.chain.appendEntry(did, &entries[index]); err != nil {
			return History{}, fmt.Errorf("entry %d in the audit log of %s: %w", index, did, err)
		}
	}
	return history, nil
}

func newEmptyLogError(did ids.DID) error {
	return fmt.Errorf("%w: the audit log of %s is empty", ErrNotFound, did)
}

// appendEntry returns the chain after the next entry of an audit log.
func (c Chain) appendEntry(did ids.DID, entry *Entry) (Chain, AcceptedOperation, error) {
	operation, createdAt, err := entry.Parse()
	if err != nil {
		return nil, AcceptedOperation{}, err
	}
	accepted := AcceptedOperation{operation, History{DID: did, chain: c}.FindSigner(operation), createdAt}
	next, _, err := c.Append(did, operation, accepted.Signer, createdAt)
	return next, accepted, err
}

// FetchHistory returns the validated audit log of an identity.
func (c Client) FetchHistory(ctx context.Context, did ids.DID) (History, error) {
	var operations []AcceptedOperation
	chain, err := c.VisitOperations(ctx, did, func(accepted AcceptedOperation) { operations = append(operations, accepted) })
	if err != nil {
		return History{}, err
	}
	return History{DID: did, Operations: operations, chain: chain}, nil
}

// Append returns the history after an operation whose signature the caller has verified.
func (h History) Append(accepted AcceptedOperation) (History, error) {
	chain, _, err := h.chain.Append(h.DID, accepted.Operation, accepted.Signer, accepted.CreatedAt)
	if err == nil {
		h.Operations, h.chain = append(slices.Clip(h.Operations), accepted), chain
	}
	return h, err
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
