package plc

import (
	"encoding/json"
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

// ValidateLog is ValidateHistory for a caller that needs only the operations.
func ValidateLog(did ids.DID, entries []Entry) ([]*Operation, error) {
	history, err := ValidateHistory(did, entries)
	var operations []*Operation
	for _, accepted := range history.Operations {
		operations = append(operations, accepted.Operation)
	}
	return operations, err
}
