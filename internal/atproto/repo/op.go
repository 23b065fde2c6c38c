package repo

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
)

// MaxRecordSize is the length of the largest record that BuildCommit accepts, in bytes.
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
	Record []byte  // The block of CID: any bytes, if another host wrote it. Nil for a delete.
}

// checkRecord checks a new record's size and encoding, not its schema. A record that is signed already is never
// checked, because refusing it would also stop the later commits of its repository, deletes included.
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

func sortOps(ops []Op) {
	slices.SortStableFunc(ops, func(a, b Op) int { return strings.Compare(a.Path, b.Path) })
}

// coalesceOps reduces the result of sortOps to the net change per path, and sets each Action.
func coalesceOps(ops []Op) []Op {
	net := ops[:0]
	for index, op := range ops {
		if index+1 < len(ops) && ops[index+1].Path == op.Path {
			ops[index+1].Prev = op.Prev
			continue
		}
		switch {
		case op.CID == op.Prev:
			continue
		case !op.CID.Defined():
			op.Action = ActionDelete
		case !op.Prev.Defined():
			op.Action = ActionCreate
		default:
			op.Action = ActionUpdate
		}
		net = append(net, op)
	}
	return net
}
