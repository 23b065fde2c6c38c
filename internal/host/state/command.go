package state

import (
	"mumble.social/mumble/internal/cid"
	"mumble.social/mumble/internal/dagcbor"
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/store"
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

func (c *Command) encode() []byte {
	dst := make([]byte, 0, c.estimateSize())
	dst = appendRows(appendRows(dst, c.Conditions), c.Rows)
	dst = dagcbor.AppendText(dst, c.DID)
	dst = dagcbor.AppendLink(dst, c.ExpectedCommit)
	dst = appendIntegers(dst, c.ExpectedVersion, int64(c.expectedRev), c.TermID, c.MinSeq)
	if dst = dagcbor.AppendBool(dst, c.Account != nil); c.Account != nil {
		dst = c.Account.encode(dst)
	}
	if dst = dagcbor.AppendBool(dst, c.Head != nil); c.Head != nil {
		dst = c.Head.encode(dst)
	}
	dst = dagcbor.AppendArrayHeader(dst, len(c.Events))
	for _, event := range c.Events {
		dst = dagcbor.AppendBool(dagcbor.AppendBytes(dst, event.Frame), event.IsCommit)
	}
	return dst
}

func (c *Command) estimateSize() int {
	const fixedBytes, itemOverheadBytes = 400, 8
	size := fixedBytes
	for _, row := range c.Rows {
		size += len(row.Key) + len(row.Value) + itemOverheadBytes
	}
	for _, event := range c.Events {
		size += len(event.Frame) + itemOverheadBytes
	}
	return size
}

// decodeCommand returns a command whose rows and frames alias encoded.
func decodeCommand(encoded []byte) (*Command, error) {
	reader := dagcbor.NewReader(encoded)
	command := &Command{
		Conditions: readRows(&reader), Rows: readRows(&reader),
		DID: ids.DID(reader.ReadText()), ExpectedCommit: reader.ReadNullableLink(),
		ExpectedVersion: reader.ReadInt(), expectedRev: ids.TID(reader.ReadInt()), TermID: reader.ReadInt(), MinSeq: reader.ReadInt(),
	}
	if reader.ReadBool() {
		command.Account = readAccount(&reader)
	}
	if reader.ReadBool() {
		command.Head = new(readHead(&reader))
	}
	for range reader.ReadArrayHeader() {
		command.Events = append(command.Events, Event{Frame: reader.ReadBytes(), IsCommit: reader.ReadBool()})
	}
	return command, reader.Finish()
}

func appendRows(dst []byte, rows []Row) []byte {
	dst = dagcbor.AppendArrayHeader(dst, len(rows))
	for _, row := range rows {
		dst = dagcbor.AppendBytes(dagcbor.AppendBytes(dagcbor.AppendBytes(dst, row.Key), row.Value), row.End)
	}
	return dst
}

func readRows(reader *dagcbor.Reader) []Row {
	rows := make([]Row, reader.ReadArrayHeader())
	for index := range rows {
		rows[index] = Row{Key: reader.ReadBytes(), Value: reader.ReadBytes(), End: reader.ReadBytes()}
	}
	return rows
}
