package plc

import (
	"encoding/json"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// TimeLayout is the format of an entry's createdAt, which is always in UTC.
const TimeLayout = "2006-01-02T15:04:05.000Z"

// SequencedEntryType is the type of an entry that is exported by sequence number.
const SequencedEntryType = "sequenced_op"

// Entry is an operation with the directory's annotations, as in an audit log
// or an export. Nothing in it is validated, so that a reader can skip an
// invalid operation and continue.
type Entry struct {
	Type      string          `json:"type,omitempty"`
	Seq       int64           `json:"seq,omitempty"`
	DID       ids.DID         `json:"did"`
	Operation json.RawMessage `json:"operation"`
	CID       string          `json:"cid"`
	Nullified *bool           `json:"nullified,omitempty"` // Absent in a sequenced entry.
	CreatedAt string          `json:"createdAt"`
}

// Parse returns the entry's operation and timestamp.
func (e *Entry) Parse() (*Operation, time.Time, error) {
	createdAt, err := time.Parse(time.RFC3339, e.CreatedAt)
	if err != nil {
		return nil, time.Time{}, newInvalidError("createdAt %.40q is not a timestamp", e.CreatedAt)
	}
	operation, err := ParseOperation(e.Operation)
	return operation, createdAt, err
}

// ValidateLog validates a complete audit log and returns its operations in the
// same order, nullified ones included. The last one is in force. It derives
// nullification itself, and ignores the directory's flags.
func ValidateLog(did ids.DID, entries []Entry) ([]*Operation, error) {
	if len(entries) == 0 {
		return nil, fmt.Errorf("%w: the audit log of %s is empty", ErrNotFound, did)
	}
	var chain Chain
	operations := make([]*Operation, len(entries))
	for index := range entries {
		operation, createdAt, err := entries[index].Parse()
		if err == nil {
			keys, _ := chain.FindAuthorizedKeys(did, operation) // Append reports the same error.
			chain, _, err = chain.Append(did, operation, operation.FindSigner(keys), createdAt)
		}
		if err != nil {
			return nil, fmt.Errorf("entry %d in the audit log of %s: %w", index, did, err)
		}
		operations[index] = operation
	}
	return operations, nil
}
