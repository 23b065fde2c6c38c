package accounts

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

// Limits of app passwords, which keep state.Details small.
const (
	MaxAppPasswords         = 50
	maxAppPasswordNameBytes = 128
)

type appPasswordView struct {
	Name       string    `json:"name"`
	Password   string    `json:"password,omitempty"`
	CreatedAt  time.Time `json:"createdAt"`
	Privileged bool      `json:"privileged"`
}

// hashAppPassword needs no key stretching, because an app password has 80 random bits.
func hashAppPassword(did ids.DID, password string) []byte {
	digest := sha256.Sum256([]byte(string(did) + " " + strings.TrimSpace(password)))
	return digest[:]
}

// findAppPassword returns the app password of an account whose text is password, or nil.
func (s *Service) findAppPassword(did ids.DID, password string) (*state.AppPassword, error) {
	details, err := s.Store.ReadDetails(did)
	hash := hashAppPassword(did, password)
	for _, stored := range details.AppPasswords {
		if subtle.ConstantTimeCompare(stored.Hash, hash) == 1 {
			return &stored, err
		}
	}
	return nil, err
}

func (s *Service) createAppPassword(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var view appPasswordView
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &view); err != nil {
		return err
	}
	if err := s.addAppPassword(r, account, &view); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, view)
}

// addAppPassword sets view.Password and view.CreatedAt.
func (s *Service) addAppPassword(r *http.Request, account *state.Repo, view *appPasswordView) error {
	if encoded, err := json.Marshal(view.Name); err != nil || view.Name == "" || len(encoded) > maxAppPasswordNameBytes {
		return xrpc.InvalidRequest("name is required, and must have at most %d bytes in JSON", maxAppPasswordNameBytes)
	}
	if err := s.Limits.Refreshes.Take(string(account.DID), 1); err != nil {
		return err
	}
	text := strings.ToLower(rand.Text())
	view.Password = strings.Join([]string{text[:4], text[4:8], text[8:12], text[12:16]}, "-")
	view.CreatedAt = s.Committer.Clock.Now().UTC().Truncate(time.Millisecond)
	_, err := s.Mutate(mutation.ByOwner(r, account), func(change *commit.Change) error {
		details, err := change.EditDetails()
		if err != nil {
			return err
		}
		created := state.AppPassword{ID: 1, Name: view.Name, Hash: hashAppPassword(account.DID, view.Password), CreatedAt: view.CreatedAt, Privileged: view.Privileged}
		for _, existing := range details.AppPasswords {
			if existing.Name == view.Name {
				return xrpc.InvalidRequest("an app password with name=%q exists", view.Name)
			}
			if existing.ID == created.ID {
				created.ID++
			}
		}
		if created.ID > MaxAppPasswords {
			return xrpc.InvalidRequest("the account has %d app passwords, which is the limit", MaxAppPasswords)
		}
		details.AppPasswords = slices.Insert(details.AppPasswords, created.ID-1, created)
		return s.Store.RequireFormat(state.Format3, "an app password")
	})
	return err
}

func (s *Service) listAppPasswords(w http.ResponseWriter, _ *http.Request, account *state.Repo) error {
	details, err := s.Store.ReadDetails(account.DID)
	if err != nil {
		return err
	}
	views := []appPasswordView{}
	for _, stored := range details.AppPasswords {
		views = append(views, appPasswordView{Name: stored.Name, CreatedAt: stored.CreatedAt, Privileged: stored.Privileged})
	}
	return xrpc.WriteJSON(w, map[string]any{"passwords": views})
}

// revokeAppPassword also ends the sessions that were opened with it.
func (s *Service) revokeAppPassword(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct{ Name string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	return s.removeAppPassword(r, account, input.Name)
}

func (s *Service) removeAppPassword(r *http.Request, account *state.Repo, name string) error {
	_, err := s.Mutate(mutation.ByOwner(r, account), func(change *commit.Change) error {
		details, err := change.EditDetails()
		if err != nil {
			return err
		}
		if index := slices.IndexFunc(details.AppPasswords, func(stored state.AppPassword) bool { return stored.Name == name }); index >= 0 {
			change.Account.EndSessions(func(id int64) bool { return auth.GetAppPasswordID(id) == details.AppPasswords[index].ID })
			details.AppPasswords = slices.Delete(details.AppPasswords, index, index+1)
		}
		return nil
	})
	return err
}
