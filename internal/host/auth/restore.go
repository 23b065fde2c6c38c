package auth

import (
	"strconv"

	"mumble.social/mumble/internal/host/state"
)

// restoreIDKey holds a random number that refresh tokens carry. A restore by 68e91c97 replaced it, and left the sessions
// in place. Later releases end the sessions themselves.
var restoreIDKey = state.MetadataKey("restore ID")

func (a *Authenticator) readRestoreID() (int64, error) {
	row, err := a.store.ReadRow(restoreIDKey)
	if row == nil {
		return 0, err
	}
	return strconv.ParseInt(string(row), 10, 64)
}

func (a *Authenticator) checkIssuedSinceRestore(account *state.Account, claims *Claims) error {
	restoreID, err := a.readRestoreID()
	if err == nil && claims.RestoreID != restoreID && len(account.PasswordHash) > 0 {
		return newTokenError("ExpiredToken", "the host has been restored from a backup; sign in again")
	}
	return err
}
