package auth

import (
	"math"
	"math/rand/v2"
	"strconv"

	"mumble.social/mumble/internal/host/state"
)

// restoreIDKey holds a random number that each restore replaces, and that refresh tokens carry. It is absent before the first.
var restoreIDKey = state.MetadataKey("restore ID")

// RevokeRefreshTokens makes command end all refresh tokens, because an old state cannot tell the current one of a session from
// one that was replaced. An account without a password is exempt, since it could not sign in again.
func RevokeRefreshTokens(command *state.Command) {
	command.Set(restoreIDKey, strconv.AppendInt(nil, 1+rand.Int64N(math.MaxInt64), 10))
}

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
		return newTokenError("ExpiredToken", "the host has been restored; sign in again")
	}
	return err
}
