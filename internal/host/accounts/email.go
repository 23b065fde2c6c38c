package accounts

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

const confirmEmailMethod = "com.atproto.server.confirmEmail"

func (s *Service) requestEmailConfirmation(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	return s.SendCode(r.Context(), account, confirmEmailMethod)
}

func (s *Service) confirmEmail(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct{ Email, Token string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if normalizeEmail(input.Email) != account.Email {
		return xrpc.NewError(http.StatusBadRequest, "InvalidEmail", "email=%.300q is not the account's address", input.Email)
	}
	return s.redeemConfirmation(r, account, input.Token)
}

func (s *Service) redeemConfirmation(r *http.Request, account *state.Repo, code string) error {
	if _, err := s.RedeemCode(r, account, code, confirmEmailMethod); err != nil {
		return err
	}
	_, err := s.UpdateDetails(account.DID, func(change *commit.Change, details *state.Details) error {
		details.EmailConfirmed = true
		return CheckCredentialsUnchanged(change, account)
	})
	return err
}

func (s *Service) requestEmailUpdate(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	if err := s.OfferCode("com.atproto.server.updateEmail")(w, r, account); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]bool{"tokenRequired": true})
}

// updateEmail needs the owner's confirmation even if the address is unconfirmed, because the new one can reset the password.
func (s *Service) updateEmail(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct {
		Email, Token    string
		EmailAuthFactor bool
	}
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.EmailAuthFactor {
		return xrpc.InvalidRequest("this host does not offer emailAuthFactor")
	}
	if input.Token == "" {
		return xrpc.NewError(http.StatusBadRequest, "TokenRequired", "token must be the account's password, or the code that requestEmailUpdate sends")
	}
	if err := s.ConfirmOwner(r, account, input.Token); err != nil {
		return err
	}
	return s.replaceEmail(account, input.Email)
}

func (s *Service) replaceEmail(account *state.Repo, text string) error {
	if normalizeEmail(text) == account.Email {
		return nil
	}
	email, err := s.checkNewEmail(text)
	if err != nil {
		return err
	}
	if email == "" {
		return xrpc.InvalidRequest("email is required")
	}
	_, err = s.UpdateDetails(account.DID, func(change *commit.Change, details *state.Details) error {
		change.Account.Email, details.EmailConfirmed = email, false
		return CheckCredentialsUnchanged(change, account)
	})
	return err
}
