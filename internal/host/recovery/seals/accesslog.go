package seals

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/state"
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

func newAccessState(account *state.Account, details sealDetails) accessState {
	return accessState{computeShortDigest(account.PasswordHash), account.Email, details.EmailConfirmed, account.IsDeactivated()}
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
}

// joinAccessLogs returns the changes after base, once each.
func joinAccessLogs(base ids.TID, primary, secondary []accessChange) []accessChange {
	joined := slices.DeleteFunc(slices.Concat(primary, secondary), func(change accessChange) bool { return change.Time <= base })
	slices.SortFunc(joined, func(a, b accessChange) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Field, b.Field))
	})
	return slices.CompactFunc(joined, func(a, b accessChange) bool { return a.Time == b.Time && a.Field == b.Field })
}

// revokedPasswordHash matches no password. An empty hash would exempt the account from the revocation of refresh tokens.
var revokedPasswordHash = []byte("revoked")

// replayAccess applies each change whose credential is valid after the preceding ones. A password that any change has
// replaced is revoked, since its owner may have known it to be compromised.
func (i *Interim) replayAccess() accessState {
	access, activationTime := i.BaseAccess, ids.TID(0)
	for _, change := range i.AccessLog {
		isAuthorized := slices.Contains([]string{"", access.getCredential(AuthorityPassword), access.getCredential(AuthorityEmail)}, change.Credential)
		switch {
		case !isAuthorized:
			if change.Replaced == access.PasswordDigest {
				access.PasswordDigest = computeShortDigest(revokedPasswordHash)
			}
		case change.Field == fieldPassword:
			access.PasswordDigest = change.Value
		case change.Field == FieldEmail:
			access.Email, access.EmailConfirmed = change.Value, change.IsConfirmed
		default:
			access.Deactivated, activationTime = false, change.Time
		}
	}
	access.Deactivated = access.Deactivated || i.ChangeTimes[FieldDeactivated] > activationTime
	return access
}
