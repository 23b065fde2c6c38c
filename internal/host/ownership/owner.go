// Package ownership confirms that a request is from an account's owner, and not only from one of its sessions: by the
// password, an emailed code or a rotation key. A Verifier is safe for concurrent use.
package ownership

import (
	"bytes"
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/ratelimit"
)

// MaxOwnerTokenLifetime bounds how long a token that a rotation key has signed can be replayed.
const MaxOwnerTokenLifetime = 10 * time.Minute

const signOperationMethod = "com.atproto.identity.signPlcOperation"

// Verifier confirms the owners of one host's accounts.
type Verifier struct{ *backend.Backend }

// CheckPassword reports whether text is the password of account, within the limits on attempts.
func (v Verifier) CheckPassword(r *http.Request, account *state.Repo, text string) (bool, error) {
	if err := v.CountAttempt(r, account); err != nil || account == nil {
		return false, err
	}
	defer v.ExtendReservation(r, account.DID)()
	return v.Passwords.Verify(r.Context(), account.PasswordHash, text)
}

// CountAttempt applies the limits on guessing a secret of account, which is nil if the request names none that exists.
func (v Verifier) CountAttempt(r *http.Request, account *state.Repo) error {
	if err := v.Limits.SignInPerAddress.Take(ratelimit.GetClientKey(r), 1); err != nil || account == nil {
		return err
	}
	return v.Limits.SignInPerAccount.Take(string(account.DID), 1)
}

// Confirmation shows that a request is from the owner of Account. It holds while the password and the email address
// are those of Account, and its code, if it has one, is unused.
type Confirmation struct {
	Account *state.Repo
	code    state.Row
	// isByOperator marks a confirmation that no change of the account's credentials ends.
	isByOperator bool
}

// ConfirmAsOperator stands in for the owner in a request that package administration has authorized.
func ConfirmAsOperator(account *state.Repo) Confirmation {
	return Confirmation{Account: account, isByOperator: true}
}

// CheckCredentialsUnchanged fails if the password or the email address has changed since the owner was confirmed.
func CheckCredentialsUnchanged(change *commit.Change, confirmed *state.Repo) error {
	if !bytes.Equal(change.Current.PasswordHash, confirmed.PasswordHash) || change.Current.Email != confirmed.Email {
		return auth.ErrWrongPassword
	}
	return nil
}

// Redeem makes change depend on a confirmation, and consume its code. So the code of a request that fails stays valid.
func (v Verifier) Redeem(change *commit.Change, confirmation Confirmation) error {
	if confirmation.isByOperator {
		return nil
	}
	if code := confirmation.code; code.Key != nil {
		if row, err := v.Store.ReadRow(code.Key); row == nil {
			return cmp.Or[error](err, errInvalidCode)
		}
		change.Require(code.Key, code.Value)
		change.Delete(code.Key)
	}
	return CheckCredentialsUnchanged(change, confirmation.Account)
}

// CheckOwner guards an irreversible operation against a leaked session. proof is the account's password, a code
// of IssueCode, or a service token for this host and the request's method that one of the identity's rotation keys has signed.
// The guards of principal precede the slow check. The operation must redeem the result.
func (v Verifier) CheckOwner(r *http.Request, principal mutation.Principal, proof string) (Confirmation, error) {
	current, err := v.Admit(principal)
	if err != nil {
		return Confirmation{}, err
	}
	token, parseError := servicetoken.Parse(proof)
	isToken := parseError == nil && token.Method != ""
	// Any session at the account's host can create it here with a password of its own, and this host's key may still be a rotation key.
	if isIncoming := current.OtherHost() != "" && current.OtherHost() != v.PublicURL && !current.HasDeparted(); isIncoming && !isToken && auth.GetMethod(r) == signOperationMethod {
		return Confirmation{}, xrpc.InvalidRequest("%s is hosted at %.200s; sign the operation there, or confirm it with a rotation key", current.DID, current.OtherHost())
	}
	if codePattern.MatchString(proof) { // A password can have the same form.
		if confirmation, err := v.CheckCode(r, current, proof, auth.GetMethod(r)); !errors.Is(err, errInvalidCode) {
			return confirmation, err
		}
	}
	var isOwner bool
	if isToken {
		isOwner, err = v.checkOwnerToken(r, current, token)
	} else {
		isOwner, err = v.CheckPassword(r, current, proof)
	}
	if isOwner || err != nil {
		return Confirmation{Account: current}, err
	}
	return Confirmation{}, xrpc.NewError(http.StatusBadRequest, "InvalidToken",
		"confirm the operation with the password of %s, with a code from its email or %s/account, or with a token that one of its rotation keys has signed", current.DID, v.PublicURL)
}

func (v Verifier) checkOwnerToken(r *http.Request, account *state.Repo, token *servicetoken.Token) (bool, error) {
	now := v.Committer.Clock.Now()
	if err := token.Check(now, auth.GetMethod(r), v.DID); err != nil {
		return false, err
	}
	if token.Issuer != account.DID || token.ExpiresAt > now.Add(MaxOwnerTokenLifetime).Unix() {
		return false, xrpc.InvalidRequest("the token must have iss=%s and expire within %v", account.DID, MaxOwnerTokenLifetime)
	}
	if err := v.CountAttempt(r, account); err != nil {
		return false, err
	}
	defer v.ExtendReservation(r, account.DID)()
	last, err := v.FetchLastOperation(r.Context(), account.DID)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(last.Data.RotationKeys, func(didKey string) bool {
		key, err := signing.ParseDIDKey(didKey)
		// Any session gets tokens from the signing key, which an identity may also list as a rotation key.
		return err == nil && didKey != last.Data.SigningKey() && token.VerifySignature(key) == nil
	}), nil
}
