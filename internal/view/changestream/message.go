package changestream

import (
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/scan"
	"mumble.social/mumble/internal/view/viewstate"
)

// The values of a message's $type. The lexicon describes each.
const (
	TypeChange   = NSID + "#change"
	TypeSnapshot = NSID + "#snapshot"
	TypeReset    = NSID + "#reset"
	TypeCursor   = NSID + "#cursor"
)

// accountMessage is a #change or a #snapshot.
type accountMessage struct {
	messageType     string
	account         *viewstate.Account
	isFirst, isLast bool
	operations      []viewstate.RecordChange
}

// newAccountMessage returns false if step changes no record that filter selects. The message then has a type only if
// step is a commit.
func newAccountMessage(step *scan.Step, filter filter) (message accountMessage, isRelevant bool) {
	if page := step.Page; page != nil {
		message = accountMessage{messageType: TypeSnapshot, account: &page.Account, isFirst: page.IsFirst, isLast: page.IsLast}
		for _, record := range page.Records {
			if filter.matchesPath(record.Path) && !record.IsTakenDown {
				message.operations = append(message.operations, viewstate.RecordChange{Record: record})
			}
		}
		return message, true
	}
	change := step.Change
	if change == nil {
		return message, false
	}
	message = accountMessage{messageType: TypeChange, account: &change.Account}
	if change.HasLaterTakedown {
		message.account = new(change.Account)
		message.account.Active, message.account.Status = false, "takendown"
	}
	if !message.account.Visible() {
		return message, true
	}
	if step.CopiedPath != "" { // A #change always applies to a complete copy.
		message.messageType = TypeSnapshot
	}
	for _, record := range change.Records {
		// Before it resumed, the subscriber may have applied a later page that had the deleted record.
		if filter.matchesPath(record.Path) && (step.CopiedPath == "" || record.Deleted || record.Path <= step.CopiedPath) {
			message.operations = append(message.operations, record)
		}
	}
	return message, len(message.operations) > 0 || len(change.Records) == 0
}

func (m *accountMessage) encode(e *jsonEncoder) {
	account := m.account
	e.putString(`{"$type":`, m.messageType)
	e.putString(`,"did":`, string(account.DID))
	e.putInt(`,"slot":`, int64(account.DID.Slot()))
	if account.Rev != 0 {
		e.putString(`,"rev":`, account.Rev.String())
	}
	if account.Commit.Defined() {
		e.putString(`,"commit":`, account.Commit.String())
	}
	if account.Handle != "" {
		e.putString(`,"handle":`, account.Handle)
	}
	e.putBool(`,"visible":`, account.Visible())
	if account.Status != "" {
		e.putString(`,"status":`, account.Status)
	}
	if m.messageType == TypeSnapshot {
		e.putBool(`,"first":`, m.isFirst)
		e.putBool(`,"last":`, m.isLast)
	}
	e.putSyntax(`,"ops":[`)
	for index := range m.operations {
		if index > 0 {
			e.putSyntax(",")
		}
		if operation := &m.operations[index]; operation.Deleted {
			e.putString(`{"action":"delete","path":`, operation.Path)
		} else {
			e.putString(`{"action":"put","path":`, operation.Path)
			e.putString(`,"cid":`, operation.CID.String())
			e.putRecord(operation.Value)
		}
		e.putSyntax("}")
	}
	e.putSyntax("]}")
}

func encodeReset(e *jsonEncoder, slots ids.SlotRange) {
	e.putString(`{"$type":`, TypeReset)
	e.putInt(`,"firstSlot":`, int64(slots.First))
	e.putInt(`,"lastSlot":`, int64(slots.Last))
	e.putSyntax("}")
}

func encodeCursor(e *jsonEncoder, cursor string, revs map[ids.DID]ids.TID) {
	e.putString(`{"$type":`, TypeCursor)
	e.putString(`,"cursor":`, cursor)
	if len(revs) > 0 {
		separator := `,"revs":[`
		for _, did := range slices.Sorted(maps.Keys(revs)) {
			e.putSyntax(separator)
			e.putString(`{"did":`, string(did))
			e.putString(`,"rev":`, revs[did].String())
			e.putSyntax("}")
			separator = ","
		}
		e.putSyntax("]")
	}
	e.putSyntax("}")
}
