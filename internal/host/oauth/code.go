package oauth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/dpop"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/state"
)

const (
	codeLifetime = 5 * time.Minute
	// challengeRetention is how long a code_challenge cannot be used again.
	challengeRetention = 24 * time.Hour
	minVerifierLength  = 43
)

// approval is the row of an authorization code, under its code_challenge. The code is that challenge, a dot and a secret.
type approval struct {
	auth.Grant
	DID                     ids.DID
	SessionID               int64
	RedirectURI, SecretHash string
	IsRedeemed              bool
	FormIDHash              string // Of the form that approved it.
}

func (s *server) readApproval(challenge string) (approved approval, condition state.Row, found bool, err error) {
	condition, found, err = s.Store.ReadExpiring(state.ExpiringKey(auth.ApprovalKind, challenge), s.Committer.Clock.Now(), &approved)
	return approved, condition, found, err
}

var errChallengeUsed = newError("invalid_request", "This request, or its code_challenge, has been used before.")

// requireUnusedChallenge accepts a used one only from the form that used it, and then returns that approval, until it is redeemed.
func (s *server) requireUnusedChallenge(request pushedRequest, formID string) (earlier approval, condition state.Row, err error) {
	earlier, condition, isUsed, err := s.readApproval(request.CodeChallenge)
	if isUsed && (earlier.IsRedeemed || earlier.FormIDHash != dpop.ComputeHash(formID)) {
		return earlier, condition, errChallengeUsed
	}
	return earlier, condition, err
}

// issueCode starts the session at once, so that a change of the password also invalidates the code. A form that is
// submitted twice gets the same code, in whichever order its requests run.
func (s *server) issueCode(account *state.Repo, request pushedRequest, formID string) (string, error) {
	if err := s.Store.RequireFormat(state.Format3, "OAuth"); err != nil {
		return "", err
	}
	approved := approval{Grant: request.Grant, DID: account.DID, RedirectURI: request.RedirectURI}
	if formID == "" {
		formID = rand.Text()
	}
	mac := hmac.New(sha256.New, s.Store.GetSecrets().TokenKey)
	fmt.Fprintf(mac, "authorization code %q %q %q %q %q", request.CodeChallenge, request.ClientID, request.RedirectURI, account.DID, formID)
	secret := base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
	approved.SecretHash, approved.FormIDHash = dpop.ComputeHash(secret), dpop.ComputeHash(formID)
	approved.CreatedAt = s.Committer.Clock.Now().UTC()
	_, err := s.Mutate(mutation.ForSessions(account.DID), func(change *commit.Change) error {
		earlier, condition, err := s.requireUnusedChallenge(request, formID)
		switch {
		case err != nil:
			return err
		case earlier.SecretHash == approved.SecretHash:
			change.Account = nil
			return nil
		case earlier.SecretHash != "":
			return errChallengeUsed
		}
		approved.SessionID, change.Conditions = s.Auth.AddSession(change.Account).ID, append(change.Conditions, condition)
		if err := change.SetExpiring(condition.Key, approved.CreatedAt.Add(challengeRetention), approved); err != nil {
			return err
		}
		pendingKey := auth.BuildPendingClientKey(account.DID, approved.SessionID)
		if err := change.SetExpiring(pendingKey, approved.CreatedAt.Add(challengeRetention), approved.ClientID); err != nil {
			return err
		}
		return ownership.CheckCredentialsUnchanged(change, account)
	})
	return request.CodeChallenge + "." + secret, err
}

func (s *server) redeemCode(r *http.Request, form url.Values) (_ any, err error) {
	challenge, secret, _ := strings.Cut(form.Get("code"), ".")
	approved, condition, found, err := s.readApproval(challenge)
	switch verifier := form.Get("code_verifier"); {
	case err != nil:
		return nil, err
	case !found || approved.SecretHash != dpop.ComputeHash(secret):
		return nil, newError("invalid_grant", "this host has not issued the code")
	case len(verifier) < minVerifierLength || dpop.ComputeHash(verifier) != challenge:
		return nil, newError("invalid_grant", "code_verifier does not match the code_challenge, or has fewer than %d characters", minVerifierLength)
	case form.Has("redirect_uri") && form.Get("redirect_uri") != approved.RedirectURI:
		return nil, newError("invalid_grant", "redirect_uri differs from that of the authorization request")
	}
	caller, err := s.authenticateGrantee(r, form, &approved.Grant)
	if err != nil {
		return nil, err
	}
	defer func() { err = s.consumeAfterRefusal(r.Context(), caller, err) }()
	if approved.IsRedeemed || s.Committer.Clock.Now().Sub(approved.CreatedAt) > codeLifetime {
		if err := s.EndSession(approved.DID, approved.SessionID); err != nil {
			return nil, err
		}
		return nil, newError("invalid_grant", "the code has expired or has been used, and its session has ended")
	}
	return s.updateSession(approved.DID, caller, approved.Grant, func(change *commit.Change) (state.Session, error) {
		index := change.Account.FindSession(approved.SessionID)
		if index < 0 {
			return state.Session{}, newError("invalid_grant", "the session has been revoked")
		}
		approved.IsRedeemed, change.Conditions = true, append(change.Conditions, condition)
		if err := change.SetExpiring(condition.Key, approved.CreatedAt.Add(challengeRetention), approved); err != nil {
			return state.Session{}, err
		}
		return change.Account.Sessions[index], s.Auth.AddGrant(change.Command, approved.SessionID, approved.Grant)
	})
}
