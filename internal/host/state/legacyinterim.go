package state

import (
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// legacyInterim is what the first builds of Format4 stored in place of an Interim: the changed fields of one branch, unordered.
type legacyInterim struct {
	BaseTime        ids.TID        `json:"baseTime,omitzero"`
	FirstChangeTime ids.TID        `json:"firstChangeTime"`
	LastChangeTime  ids.TID        `json:"lastChangeTime"`
	PasswordDigest  string         `json:"passwordDigest"` // At BaseTime.
	Fields          []Field        `json:"fields,omitempty"`
	Previous        *legacyInterim `json:"previous,omitempty"`
}

// addTo converts l and its predecessors. final is the state after them.
func (l *legacyInterim) addTo(interim *Interim, final accessState) {
	initial := final
	if initial.PasswordDigest = l.PasswordDigest; l.Previous != nil {
		l.Previous.addTo(interim, initial)
	} else {
		interim.Base, interim.BaseAccess = l.BaseTime, initial
	}
	interim.Branches[l.FirstChangeTime] = l.LastChangeTime
	// The step of a change is 0 before the change of the password, and 2 after it.
	addChange := func(step ids.TID, credential string, change accessChange) {
		change.Time, change.EndTime, change.Credential = l.FirstChangeTime+step, l.LastChangeTime, credential
		interim.AccessLog = joinAccessLogs(interim.Base, interim.AccessLog, []accessChange{change})
	}
	emailChange := accessChange{Field: FieldEmail, Value: final.Email, IsConfirmed: final.EmailConfirmed}
	for _, field := range l.Fields {
		switch {
		case field == fieldPassword:
			authority := AuthorityPassword
			if slices.Contains(l.Fields, "resetByEmail") {
				authority = AuthorityEmail
			} else if slices.Contains(l.Fields, "resetByAdministrator") {
				authority = AuthorityAdministrator
			}
			addChange(1, initial.getCredential(authority), accessChange{Field: field, Value: final.PasswordDigest, Replaced: initial.PasswordDigest})
		case field == FieldEmail:
			addChange(0, initial.PasswordDigest, emailChange)
		case field.isItemOf("emailAfter"):
			addChange(2, final.PasswordDigest, emailChange)
		case field == FieldDeactivated && !final.Deactivated:
			addChange(2, final.PasswordDigest, accessChange{Field: field})
		default:
			interim.ChangeTimes[field] = l.LastChangeTime
		}
	}
}
