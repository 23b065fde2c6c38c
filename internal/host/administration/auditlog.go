package administration

import (
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// MethodListAuditLog returns the audit log, oldest entry first.
const MethodListAuditLog = "social.mumble.admin.listAuditLog"

// AuditRetention is how long the audit log keeps an entry.
const AuditRetention = 2 * 365 * 24 * time.Hour

const (
	auditKind        = "audit"
	maxAuditPageSize = 1000
	deferredKind     = "deferred-audit"
	// deferredRetention covers an outage of the host or the directory between a request and its effect.
	deferredRetention = 30 * 24 * time.Hour
)

// Entry is one change by an operator. Only Reason and Ref, which the operator writes, can contain a password, email address or invite code.
type Entry struct {
	// Record sets these four fields.
	ID        ids.TID   `json:"id"`
	CreatedAt time.Time `json:"createdAt"`
	Operator  string    `json:"operator"`
	Reason    string    `json:"reason,omitempty"`

	Action string `json:"action"`
	// Subject is a DID, the URI of a record, or the name of a token.
	Subject string `json:"subject,omitempty"`
	// Ref is the reference of a takedown, which all changes of one purge share.
	Ref    string `json:"ref,omitempty"`
	Detail string `json:"detail,omitempty"`
}

// AuditPage is the output of MethodListAuditLog.
type AuditPage struct {
	Entries []Entry `json:"entries"`
	Cursor  string  `json:"cursor,omitempty"`
}

// Record adds entry to the command that makes the change, so the log has it exactly if the change takes effect.
// It includes RequireToken, and does nothing unless r is a request to a Procedure.
func Record(r *http.Request, command *state.Command, entry Entry) {
	sender := findOperator(r)
	if sender == nil {
		return
	}
	RequireToken(r, command)
	entry.Operator, entry.Reason = sender.token.Name, sender.reason
	appendEntry(command, sender.clock, entry)
}

func appendEntry(command *state.Command, clock *commit.Clock, entry Entry) {
	entry.ID = clock.NewRecordKey()
	entry.CreatedAt = entry.ID.Time().UTC()
	_ = command.SetExpiring(state.ExpiringKey(auditKind, entry.ID.String()), entry.CreatedAt.Add(AuditRetention), entry) // Every Entry can be encoded.
}

func buildDeferredKey(entry Entry) []byte {
	return state.ExpiringKey(deferredKind, entry.Action+" "+entry.Subject+" "+entry.Detail)
}

// DeferEntry is Record for a command that only asks another service for the change. The log gets entry at RecordDeferredEntry,
// unless the account's owner has asked for the same change since.
func (s *Service) DeferEntry(r *http.Request, command *state.Command, entry Entry) error {
	sender := findOperator(r)
	if sender == nil {
		command.Delete(buildDeferredKey(entry))
		return nil
	}
	RequireToken(r, command)
	entry.Operator, entry.Reason = sender.token.Name, sender.reason
	return command.SetExpiring(buildDeferredKey(entry), s.clock.Now().Add(deferredRetention), entry)
}

// RecordDeferredEntry adds the deferred entry with the Action, Subject and Detail of entry, if there is one, to command.
func (s *Service) RecordDeferredEntry(command *state.Command, entry Entry) error {
	row, found, err := s.store.ReadExpiring(buildDeferredKey(entry), s.clock.Now(), &entry)
	if found && err == nil {
		command.Delete(row.Key)
		appendEntry(command, s.clock, entry)
	}
	return err
}

func (s *Service) listAuditLog(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	limit, err := xrpc.ParseLimit(query, maxAuditPageSize, maxAuditPageSize)
	if err != nil {
		return err
	}
	since, err := xrpc.ParseTime(query, "since")
	if err != nil {
		return err
	}
	after := query.Get("cursor")
	if after == "" && since.Unix() > 0 {
		if latest := s.clock.Now().Add(AuditRetention); since.After(latest) { // A TID cannot hold every time.
			since = latest
		}
		after = (ids.NewTID(since, 0) - 1).String()
	}
	var page AuditPage
	if page.Entries, err = state.ListExpiring[Entry](s.store, auditKind, after, limit, s.clock.Now()); err != nil {
		return err
	}
	if len(page.Entries) == limit {
		page.Cursor = page.Entries[limit-1].ID.String()
	}
	return xrpc.WriteJSON(w, page)
}
