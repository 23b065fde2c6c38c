package repo

import (
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
)

// MaxRecordSize is the length of the largest record block, in bytes.
const MaxRecordSize = 1_000_000

// Action is the kind of a record operation.
type Action = firehose.Action

// Record operations.
const (
	ActionCreate = firehose.ActionCreate
	ActionUpdate = firehose.ActionUpdate
	ActionDelete = firehose.ActionDelete
)

// Op is a change to one record.
type Op struct {
	Action Action
	Path   string
	CID    cid.CID // The new record; undefined for a delete.
	Prev   cid.CID // The previous record; undefined for a create.
	Record []byte  // The block of CID: a canonical DAG-CBOR map. Nil for a delete.
}

// checkRecord checks a record's size and encoding, not its schema.
func checkRecord(path string, record []byte) error {
	if len(record) > MaxRecordSize {
		return newError(ReasonTooLarge, "record %s has %d bytes, more than %d", path, len(record), MaxRecordSize)
	}
	if err := dagcbor.Validate(record); err != nil {
		return newError(ReasonMalformedRecord, "record %s: %w", path, err)
	}
	if dagcbor.Value(record).Kind() != dagcbor.KindMap {
		return newError(ReasonMalformedRecord, "record %s is not a map", path)
	}
	return nil
}
