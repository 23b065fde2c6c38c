package state

import (
	"bytes"
	"fmt"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
)

// Command is a conditional, atomic change of the host's state. The leader computes it, including
// every signature, so applying it is deterministic.
type Command struct {
	// Conditions are rows that must hold the given values; an empty value means absent.
	Conditions []Row
	Rows       []Row

	// DID selects the account that the remaining fields are about. It may be empty.
	DID ids.DID
	// ExpectedVersion and ExpectedCommit must equal the account's; both are zero for a new account.
	ExpectedVersion int64
	ExpectedCommit  cid.CID
	expectedRev     ids.TID  // The revision of ExpectedCommit.
	Account         *Account // The new account, or nil to keep it.
	Head            *Head    // The new head, or nil to keep it.
	Events          []Event

	// TermID, if not zero, starts a term: the range of event seqs that one leader assigns.
	TermID int64
	// MinSeq is a lower bound of the seq of later events.
	MinSeq int64

	// Durability is obeyed by Store.Execute, and is not stored.
	Durability Durability
}

// Row sets Key to Value. An empty Value deletes Key, or the keys in [Key, End) if End is set.
type Row struct {
	Key, Value, End []byte
}

// Event is a firehose frame, whose seq apply assigns.
type Event struct {
	Frame []byte
	// IsCommit marks the #commit event of the command's Head.
	IsCommit bool
}

// NewCommand returns a command that requires the account and head of current to be unchanged.
func NewCommand(current *Repo) *Command {
	return &Command{DID: current.DID, ExpectedVersion: current.Version, ExpectedCommit: current.Commit, expectedRev: current.Rev}
}

// Require adds the condition that key holds value, or is absent if value is empty.
func (c *Command) Require(key, value []byte) {
	c.Conditions = append(c.Conditions, Row{Key: key, Value: value})
}

// Set stores a value, which must not be empty.
func (c *Command) Set(key, value []byte) { c.Rows = append(c.Rows, Row{Key: key, Value: value}) }

// Delete removes a row.
func (c *Command) Delete(key []byte) { c.Rows = append(c.Rows, Row{Key: key}) }

// DeletePrefix removes every row whose key starts with prefix.
func (c *Command) DeletePrefix(prefix []byte) {
	c.Rows = append(c.Rows, Row{Key: prefix, End: store.PrefixEnd(prefix)})
}

// FindRow returns the value that the command last writes at key, which is empty for a deletion.
func (c *Command) FindRow(key []byte) (value []byte, isWritten bool) {
	for _, row := range slices.Backward(c.Rows) {
		if bytes.Equal(row.Key, key) {
			return row.Value, true
		}
	}
	return nil, false
}

// encode puts the events first, so that the rows can refer to the first frame.
func (c *Command) encode(dst []byte) []byte {
	dst = dagcbor.AppendArrayHeader(dst, len(c.Events))
	for _, event := range c.Events {
		dst = dagcbor.AppendBool(dagcbor.AppendBytes(dst, event.Frame), event.IsCommit)
	}
	dst = appendRows(appendRows(dst, c.Conditions, nil), c.Rows, c.getFirstFrame())
	dst = dagcbor.AppendText(dst, c.DID)
	dst = dagcbor.AppendLink(dst, c.ExpectedCommit)
	dst = appendIntegers(dst, c.ExpectedVersion, int64(c.expectedRev), c.TermID, c.MinSeq)
	if dst = dagcbor.AppendBool(dst, c.Account != nil); c.Account != nil {
		dst = c.Account.encode(dst)
	}
	if dst = dagcbor.AppendBool(dst, c.Head != nil); c.Head != nil {
		dst = c.Head.encode(dst)
	}
	return dst
}

func (c *Command) getFirstFrame() []byte {
	if len(c.Events) == 0 {
		return nil
	}
	return c.Events[0].Frame
}

// decode replaces c by a command whose rows and frames alias encoded. It reuses the slices of c.
func (c *Command) decode(encoded []byte) error {
	reader := dagcbor.NewReader(encoded)
	*c = Command{Conditions: c.Conditions[:0], Rows: c.Rows[:0], Events: c.Events[:0]}
	for range reader.ReadArrayHeader() {
		c.Events = append(c.Events, Event{Frame: reader.ReadBytes(), IsCommit: reader.ReadBool()})
	}
	c.Conditions, c.Rows = readRows(c.Conditions, &reader, nil), readRows(c.Rows, &reader, c.getFirstFrame())
	c.DID, c.ExpectedCommit = ids.DID(reader.ReadText()), reader.ReadNullableLink()
	c.ExpectedVersion, c.expectedRev, c.TermID, c.MinSeq = reader.ReadInt(), ids.TID(reader.ReadInt()), reader.ReadInt(), reader.ReadInt()
	if reader.ReadBool() {
		c.Account = DecodeAccount(&reader)
	}
	if reader.ReadBool() {
		c.Head = new(readHead(&reader))
	}
	return reader.Finish()
}

// minReferencedBytes is the length of the shortest value that is searched for in a frame.
const minReferencedBytes = 48

// appendRows encodes a value that occurs in frame as its offset and length. A commit's nodes and records do, in the
// order of its rows, so the search only moves forward, and ends at the first value that it does not find.
func appendRows(dst []byte, rows []Row, frame []byte) []byte {
	dst = dagcbor.AppendArrayHeader(dst, len(rows))
	offset := 0
	for _, row := range rows {
		index := -1
		if len(row.Value) >= minReferencedBytes {
			if index = bytes.Index(frame[offset:], row.Value); index < 0 {
				offset = len(frame)
			}
		}
		if dst = dagcbor.AppendBool(dagcbor.AppendBytes(dst, row.Key), index >= 0); index >= 0 {
			dst = appendIntegers(dst, int64(offset+index), int64(len(row.Value)))
			offset += index + len(row.Value)
		} else {
			dst = dagcbor.AppendBytes(dagcbor.AppendBytes(dst, row.Value), row.End)
		}
	}
	return dst
}

func readRows(rows []Row, reader *dagcbor.Reader, frame []byte) []Row {
	for range reader.ReadArrayHeader() {
		row := Row{Key: reader.ReadBytes()}
		if !reader.ReadBool() {
			row.Value, row.End = reader.ReadBytes(), reader.ReadBytes()
		} else if offset, length := reader.ReadInt(), reader.ReadInt(); offset >= 0 && length >= 0 && length <= int64(len(frame))-offset {
			row.Value = frame[offset : offset+length]
		} else {
			reader.Fail(fmt.Errorf("a row refers to %d bytes at offset %d of a frame of %d bytes", length, offset, len(frame)))
		}
		rows = append(rows, row)
	}
	return rows
}
