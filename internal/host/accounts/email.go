package accounts

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/ownership"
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
	confirmation, err := s.CheckCode(r, account, code, confirmEmailMethod)
	if err != nil {
		return err
	}
	_, err = s.Mutate(mutation.ByOwner(r, account), func(change *commit.Change) error {
		details, err := change.EditDetails()
		if err != nil {
			return err
		}
		details.EmailConfirmed = true
		return s.Redeem(change, confirmation)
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
	confirmation, err := s.CheckOwner(r, mutation.ByOwner(r, account), input.Token)
	if err != nil {
		return err
	}
	return s.replaceEmail(r, confirmation, input.Email)
}

func (s *Service) replaceEmail(r *http.Request, confirmation ownership.Confirmation, text string) error {
	if normalizeEmail(text) == confirmation.Account.Email {
		_, err := s.Mutate(mutation.ByOwner(r, confirmation.Account), func(change *commit.Change) error {
			change.IsAssignment = true
			if err := s.Redeem(change, confirmation); err != nil || change.Current.Email == confirmation.Account.Email {
				return err
			}
			return s.RefuseOvertaken(r) // Only an operator's confirmation outlasts a change of the address.
		})
		return err
	}
	email, err := s.checkNewEmail(text, confirmation.Account.DID)
	if err != nil {
		return err
	}
	if email == "" {
		return xrpc.InvalidRequest("email is required")
	}
	_, err = s.Mutate(mutation.ByOwner(r, confirmation.Account), func(change *commit.Change) error {
		details, err := change.EditDetails()
		if err != nil {
			return err
		}
		change.Account.Email, details.EmailConfirmed = email, false
		administration.Record(r, change.Command, administration.Entry{Action: "update-email", Subject: string(change.DID)})
		return s.Redeem(change, confirmation)
	})
	return err
}
