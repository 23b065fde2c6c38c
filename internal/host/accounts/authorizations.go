package accounts

import (
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

type authorizationView struct {
	ClientID  string    `json:"clientId"`
	Scope     string    `json:"scope"`
	CreatedAt time.Time `json:"createdAt"`

	sessionID int64
}

// readAuthorizations returns the OAuth sessions of an account.
func (s *Service) readAuthorizations(account *state.Repo) ([]authorizationView, error) {
	views := []authorizationView{}
	for _, session := range account.Sessions {
		grant, err := s.Auth.ReadGrant(account.DID, session.ID)
		if err != nil {
			return nil, err
		}
		if grant != nil {
			views = append(views, authorizationView{grant.ClientID, grant.Scope, grant.CreatedAt, session.ID})
		}
	}
	return views, nil
}

func (s *Service) listAuthorizations(w http.ResponseWriter, _ *http.Request, account *state.Repo) error {
	views, err := s.readAuthorizations(account)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]any{"authorizations": views})
}

// revokeAuthorization ends every session of one OAuth client.
func (s *Service) revokeAuthorization(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct{ ClientID string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	return s.endClientSessions(r, account, input.ClientID)
}

// endClientSessions also ends those whose authorization code has not been redeemed. It rewrites the details so that
// the change is sealed, and a restore cannot undo it.
func (s *Service) endClientSessions(r *http.Request, account *state.Repo, clientID string) error {
	_, err := s.UpdateDetailsAsOwner(r, account, func(change *commit.Change, _ *state.Details) error {
		for _, session := range change.Current.Sessions {
			sessionClientID, err := s.Auth.ReadClientID(account.DID, session.ID)
			if err != nil {
				return err
			}
			if sessionClientID == clientID && clientID != "" {
				change.Account.EndSessions(func(id int64) bool { return id == session.ID })
			}
		}
		if len(change.Account.Sessions) == len(change.Current.Sessions) {
			return xrpc.NewError(http.StatusBadRequest, "AuthorizationNotFound", "clientId=%.300q has no session", clientID)
		}
		return nil
	})
	return err
}
