package accounts

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"strconv"
	"strings"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// MaxInviteUses is the number of signups that one invite code can allow.
const MaxInviteUses = 1_000_000

func (s service) registerAdministration() {
	for nsid, handler := range map[string]xrpc.HandlerFunc{
		"com.atproto.server.createInviteCode":     s.createInviteCode,
		"com.atproto.admin.disableInviteCodes":    s.disableInviteCodes,
		"com.atproto.admin.updateSubjectStatus":   s.updateSubjectStatus,
		"com.atproto.admin.updateAccountPassword": s.updateAccountPassword,
		"com.atproto.admin.deleteAccount":         s.deleteAccountAsAdministrator,
	} {
		s.Router.Procedure(nsid, s.Store.ServeAdminUpdate(handler))
	}
	s.Router.Query("com.atproto.admin.getSubjectStatus", s.RequireAdmin(s.Store.ServeRead(s.getSubjectStatus)))
}

func (s service) createInviteCode(w http.ResponseWriter, r *http.Request) error {
	var input struct{ UseCount int }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.UseCount < 1 || input.UseCount > MaxInviteUses {
		return xrpc.InvalidRequest("useCount=%d is not from 1 to %d", input.UseCount, MaxInviteUses)
	}
	code := strings.ToLower(rand.Text())
	var command state.Command
	command.Set(state.InviteKey(code), []byte(strconv.Itoa(input.UseCount)))
	if err := s.Store.Execute(r.Context(), &command); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]string{"code": code})
}

func (s service) disableInviteCodes(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ Codes []string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	var command state.Command
	for _, code := range input.Codes {
		command.Delete(state.InviteKey(strings.TrimSpace(code)))
	}
	return s.Store.Execute(r.Context(), &command)
}

func writeSubjectStatus(w http.ResponseWriter, account *state.Repo) error {
	return xrpc.WriteJSON(w, hostapi.SubjectStatus{
		Subject:  hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(account.DID)},
		Takedown: &hostapi.StatusFlag{Applied: account.Takendown}, Deactivated: &hostapi.StatusFlag{Applied: account.Deactivated},
	})
}

func (s service) getSubjectStatus(w http.ResponseWriter, r *http.Request) error {
	account, err := s.Store.FindRepo(r.URL.Query().Get("did"))
	if err != nil {
		return err
	}
	return writeSubjectStatus(w, account)
}

// updateByIdentifier changes the account that a DID or a handle names.
func (s service) updateByIdentifier(identifier string, modify func(*state.Account)) (*state.Repo, error) {
	account, err := s.Store.FindRepo(identifier)
	if err != nil {
		return nil, err
	}
	return s.UpdateAccount(account.DID, func(change *commit.Change) error {
		modify(change.Account)
		return nil
	})
}

func (s service) updateSubjectStatus(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.SubjectStatus
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if cmp.Or(input.Subject.Type, hostapi.RepoSubjectType) != hostapi.RepoSubjectType || input.Takedown == nil || input.Deactivated != nil {
		return xrpc.InvalidRequest("this host changes only the takedown of a subject with $type %s", hostapi.RepoSubjectType)
	}
	account, err := s.updateByIdentifier(input.Subject.DID, func(account *state.Account) { account.Takendown = input.Takedown.Applied })
	if err != nil {
		return err
	}
	return writeSubjectStatus(w, account)
}

// updateAccountPassword also ends every session of the account.
func (s service) updateAccountPassword(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ DID, Password string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	hash, err := s.Passwords.Hash(r.Context(), input.Password)
	if err != nil {
		return err
	}
	_, err = s.updateByIdentifier(input.DID, func(account *state.Account) { account.PasswordHash, account.Sessions = hash, nil })
	return err
}

func (s service) deleteAccountAsAdministrator(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ DID string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	account, err := s.Store.FindRepo(input.DID)
	if err != nil {
		return err
	}
	return s.eraseAccount(account.DID)
}
