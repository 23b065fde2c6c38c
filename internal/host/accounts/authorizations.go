package accounts

import (
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

type authorizationView struct {
	ClientID  string    `json:"clientId"`
	Scope     string    `json:"scope"`
	CreatedAt time.Time `json:"createdAt"`
	SessionID int64     `json:"-"`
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
	return s.endAuthorizations(r, account, func(_ int64, clientID string) bool { return clientID == input.ClientID })
}

// endAuthorizations ends the OAuth sessions that match, and the sessions of the same client whose authorization code has not
// been redeemed.
func (s *Service) endAuthorizations(r *http.Request, account *state.Repo, matches func(sessionID int64, clientID string) bool) error {
	_, err := s.Mutate(mutation.ByOwner(r, account), func(change *commit.Change) error {
		change.IsAssignment, change.Durability = true, state.AppliedFirst
		pendingClientIDs, endedClientID := make(map[int64]string), ""
		for _, session := range change.Current.Sessions {
			clientID, isPending, err := s.Auth.ReadClientID(account.DID, session.ID)
			if err != nil {
				return err
			}
			if clientID != "" && matches(session.ID, clientID) {
				endedClientID = clientID
				change.Account.EndSessions(func(id int64) bool { return id == session.ID })
			} else if isPending {
				pendingClientIDs[session.ID] = clientID
			}
		}
		if endedClientID == "" {
			return xrpc.NewError(http.StatusBadRequest, "AuthorizationNotFound", "that app has no session")
		}
		change.Account.EndSessions(func(id int64) bool { return pendingClientIDs[id] == endedClientID })
		return nil
	})
	return err
}
