package state

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// Authority is the kind of credential that has authorized a request.
type Authority int

// A session has the authority of the account's current password, since a new password ends the other sessions.
const (
	AuthorityPassword Authority = iota
	AuthorityEmail
	AuthorityAdministrator
)

// accessState holds the fields whose changes are valid only if their credential was.
type accessState struct {
	PasswordDigest string `json:"password"`
	Email          string `json:"email,omitempty"`
	EmailConfirmed bool   `json:"emailConfirmed,omitempty"`
	Deactivated    bool   `json:"deactivated,omitempty"`
}

func newAccessState(account *Account, details Details) accessState {
	return accessState{computeShortDigest(account.PasswordHash), account.Email, details.EmailConfirmed, account.Deactivated}
}

// getCredential returns the digest of the credential that authority needs, which is empty for an administrator.
func (s accessState) getCredential(authority Authority) string {
	switch authority {
	case AuthorityPassword:
		return s.PasswordDigest
	case AuthorityEmail:
		return computeShortDigest([]byte("email " + s.Email))
	}
	return ""
}

// accessChange is a new password, a new or confirmed email address, or an activation.
type accessChange struct {
	Time       ids.TID `json:"time"`
	Field      Field   `json:"field"`                // fieldPassword, FieldEmail or FieldDeactivated.
	Credential string  `json:"credential,omitempty"` // A result of getCredential.
	// Value is the address, or the password's digest. Replaced is the digest of the previous password.
	Value       string `json:"value,omitempty"`
	Replaced    string `json:"replaced,omitempty"`
	IsConfirmed bool   `json:"isConfirmed,omitempty"`
	// EndTime is set if this summarizes the changes of a legacyInterim from Time to then.
	EndTime ids.TID `json:"endTime,omitzero"`
}

// recordAccess logs one request. A deactivation needs no valid credential, so only its time is kept.
func (i *Interim) recordAccess(before, after accessState, changeTime ids.TID, intent Intent) {
	addChange := func(authority Authority, change accessChange) {
		change.Time, change.Credential = changeTime, before.getCredential(authority)
		i.AccessLog = append(i.AccessLog, change)
	}
	if before.PasswordDigest != after.PasswordDigest {
		addChange(intent.Authority, accessChange{Field: fieldPassword, Value: after.PasswordDigest, Replaced: before.PasswordDigest})
	}
	emailChange := accessChange{Field: FieldEmail, Value: after.Email, IsConfirmed: after.EmailConfirmed}
	if before.Email != after.Email || slices.Contains(intent.AssignedFields, FieldEmail) {
		addChange(intent.Authority, emailChange)
	} else if before.EmailConfirmed != after.EmailConfirmed {
		addChange(AuthorityEmail, emailChange)
	}
	switch isAssigned := intent.IsDeactivation || before.Deactivated != after.Deactivated || slices.Contains(intent.AssignedFields, FieldDeactivated); {
	case isAssigned && after.Deactivated:
		i.ChangeTimes[FieldDeactivated] = changeTime
	case isAssigned:
		addChange(intent.Authority, accessChange{Field: FieldDeactivated})
	}
}

// joinAccessLogs returns the changes after base, once each.
func joinAccessLogs(base ids.TID, primary, secondary []accessChange) []accessChange {
	joined := slices.DeleteFunc(slices.Concat(primary, secondary), func(change accessChange) bool { return change.Time <= base })
	slices.SortFunc(joined, func(a, b accessChange) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Field, b.Field), cmp.Compare(b.EndTime, a.EndTime))
	})
	return slices.CompactFunc(joined, func(a, b accessChange) bool { return a.Time == b.Time && a.Field == b.Field })
}

// revokedPasswordHash matches no password. An empty hash would exempt the account from the revocation of refresh tokens.
var revokedPasswordHash = []byte("revoked")

// replayAccess applies each change whose credential is valid after the preceding ones. A password that any change has
// replaced is revoked, since its owner may have known it to be compromised.
func (i *Interim) replayAccess() accessState {
	state, activationTime := i.BaseAccess, ids.TID(0)
	for _, change := range i.AccessLog {
		isAuthorized := slices.Contains([]string{"", state.getCredential(AuthorityPassword), state.getCredential(AuthorityEmail)}, change.Credential)
		switch {
		case !isAuthorized:
			if change.Replaced == state.PasswordDigest {
				state.PasswordDigest = computeShortDigest(revokedPasswordHash)
			}
		case change.Field == fieldPassword:
			state.PasswordDigest = change.Value
		case change.Field == FieldEmail:
			state.Email, state.EmailConfirmed = change.Value, change.IsConfirmed
		default:
			state.Deactivated, activationTime = false, change.Time
		}
	}
	state.Deactivated = state.Deactivated || i.ChangeTimes[FieldDeactivated] > activationTime
	return state
}
