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

const (
	resetPasswordMethod = "com.atproto.server.resetPassword"
	noSessionID         = -1
)

// replacePassword ends all access that the old password may have given someone: app passwords, and every
// session other than keptSessionID.
func (s *Service) replacePassword(r *http.Request, confirmation ownership.Confirmation, newPassword string, keptSessionID int64) error {
	resumeExpiry := s.ExtendReservation(r, confirmation.Account.DID)
	hash, err := s.Passwords.Hash(r.Context(), newPassword)
	resumeExpiry()
	if err != nil {
		return err
	}
	_, err = s.Mutate(mutation.ByOwner(r, confirmation.Account), func(change *commit.Change) error {
		details, err := change.EditDetails()
		if err != nil {
			return err
		}
		change.Account.PasswordHash, details.AppPasswords = hash, nil
		change.Account.EndSessions(func(id int64) bool { return id != keptSessionID })
		administration.Record(r, change.Command, administration.Entry{Action: "reset-password", Subject: string(change.DID)})
		return s.Redeem(change, confirmation)
	})
	return err
}

func (s *Service) changePassword(_ http.ResponseWriter, r *http.Request) error {
	account, claims, err := s.Auth.AuthenticateWithClaims(r)
	if err != nil {
		return err
	}
	var input struct{ Password, NewPassword string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	confirmation, err := s.CheckOwner(r, mutation.ByOwner(r, account), input.Password)
	if err != nil {
		return err
	}
	return s.replacePassword(r, confirmation, input.NewPassword, claims.SessionID)
}

func (s *Service) requestPasswordReset(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ Email string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	return s.SendResetCode(r, input.Email)
}

// SendResetCode emails the code of ResetPassword. It also succeeds if no account has the address.
func (s *Service) SendResetCode(r *http.Request, email string) error {
	if s.Mailer == nil {
		return ownership.ErrNoMailer
	}
	if err := s.CountAttempt(r, nil); err != nil {
		return err
	}
	account, err := s.Store.FindRepoByKey(state.EmailKey(normalizeEmail(email)))
	if err != nil || account == nil {
		return err
	}
	return s.SendCode(r.Context(), account, resetPasswordMethod)
}

func (s *Service) resetPassword(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ Token, Password string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	_, err := s.ResetPassword(r, input.Token, input.Password)
	return err
}

// ResetPassword replaces the password of the account that code was sent to, and returns that account.
func (s *Service) ResetPassword(r *http.Request, code, newPassword string) (*state.Repo, error) {
	confirmation, err := s.CheckCode(r, nil, code, resetPasswordMethod)
	if err != nil {
		return nil, err
	}
	return confirmation.Account, s.replacePassword(r, confirmation, newPassword, noSessionID)
}
