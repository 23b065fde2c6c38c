package changestream

import (
	"bytes"
	"encoding/json"

	"github.com/gobwas/ws"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// The values of a message's $type. The lexicon describes each.
const (
	TypeChange   = NSID + "#change"
	TypeSnapshot = NSID + "#snapshot"
	TypeReset    = NSID + "#reset"
	TypeCursor   = NSID + "#cursor"
)

type accountMessage struct {
	Type    string  `json:"$type"`
	DID     ids.DID `json:"did"`
	Slot    int     `json:"slot"`
	Rev     ids.TID `json:"rev,omitzero"`
	Commit  cid.CID `json:"commit,omitzero"`
	Handle  string  `json:"handle,omitempty"`
	Visible bool    `json:"visible"`
	Status  string  `json:"status,omitempty"`
	// First and Last are set for a snapshot only.
	First *bool       `json:"first,omitempty"`
	Last  *bool       `json:"last,omitempty"`
	Ops   []operation `json:"ops"`
}

type operation struct {
	Action string        `json:"action"`
	Path   string        `json:"path"`
	CID    cid.CID       `json:"cid,omitzero"`
	Record dagcbor.Value `json:"record,omitempty"`
}

type resetMessage struct {
	Type      string `json:"$type"`
	FirstSlot int    `json:"firstSlot"`
	LastSlot  int    `json:"lastSlot"`
}

type cursorMessage struct {
	Type   string `json:"$type"`
	Cursor string `json:"cursor"`
}

func newAccountMessage(messageType string, account *viewstate.Account) accountMessage {
	return accountMessage{
		Type: messageType, DID: account.DID, Slot: account.DID.Slot(), Rev: account.Rev, Commit: account.Commit,
		Handle: account.Handle, Visible: account.Visible(), Status: account.Status, Ops: []operation{},
	}
}

// addOperation adds a record that the filter selects, unless the account is hidden.
func (m *accountMessage) addOperation(filter filter, record *viewstate.Record, isDeleted bool) {
	switch {
	case !m.Visible || !filter.matchesPath(record.Path):
	case isDeleted:
		m.Ops = append(m.Ops, operation{Action: "delete", Path: record.Path})
	default:
		m.Ops = append(m.Ops, operation{Action: "put", Path: record.Path, CID: record.CID, Record: record.Value})
	}
}

// appendMessage appends one WebSocket text frame.
func appendMessage(frames *bytes.Buffer, message any) error {
	payload, err := json.Marshal(message)
	if err != nil {
		return err
	}
	return ws.WriteFrame(frames, ws.NewTextFrame(payload))
}
