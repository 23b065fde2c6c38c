package accounts

import (
	"crypto/rand"
	"net/http"
	"strconv"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/state"
)

// MaxInviteUses is the number of signups that one invite code can allow.
const MaxInviteUses = 1_000_000

func (s *Service) registerAdministration() {
	for nsid, handler := range map[string]xrpc.HandlerFunc{
		"com.atproto.server.createInviteCode":     s.createInviteCode,
		"com.atproto.admin.disableInviteCodes":    s.disableInviteCodes,
		"com.atproto.admin.updateAccountPassword": s.updateAccountPassword,
		"com.atproto.admin.deleteAccount":         s.deleteAccountAsAdministrator,
	} {
		s.Router.Procedure(nsid, s.Store.ServeAdminUpdate(handler))
	}
}

func (s *Service) createInviteCode(w http.ResponseWriter, r *http.Request) error {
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

func (s *Service) disableInviteCodes(_ http.ResponseWriter, r *http.Request) error {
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

// updateAccountPassword also ends every session of the account.
func (s *Service) updateAccountPassword(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ DID, Password string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	account, err := s.Store.FindRepo(input.DID)
	if err != nil {
		return err
	}
	if _, err := s.Admit(mutation.ByCaller(r, account.DID)); err != nil {
		return err
	}
	return s.replacePassword(r, ownership.Confirmation{Account: account}, input.Password, noSessionID)
}

func (s *Service) deleteAccountAsAdministrator(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ DID string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	account, err := s.Store.FindRepo(input.DID)
	if err != nil {
		return err
	}
	_, err = s.Mutate(mutation.ByHost(account.DID), s.DeleteAccount)
	return err
}
