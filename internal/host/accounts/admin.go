package accounts

import (
	"cmp"
	"net/http"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/email"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/state"
)

func (s *Service) registerAdministration() {
	const viewer, moderator, admin = administration.RoleViewer, administration.RoleModerator, administration.RoleAdmin
	s.Admin.Query("com.atproto.admin.getAccountInfo", viewer, s.getAccountInfo)
	s.Admin.Query("com.atproto.admin.getAccountInfos", viewer, s.getAccountInfos)
	s.Admin.Query("com.atproto.admin.searchAccounts", viewer, s.searchAccounts)
	s.Admin.Query("com.atproto.admin.getInviteCodes", administration.RoleInviteReader, s.getInviteCodes)
	s.Admin.Procedure("com.atproto.server.createInviteCode", moderator, s.createInviteCode)
	s.Admin.Procedure("com.atproto.server.createInviteCodes", moderator, s.createInviteCodes)
	s.Admin.Procedure("com.atproto.admin.disableInviteCodes", moderator, s.disableInviteCodes)
	s.Admin.Procedure("com.atproto.admin.sendEmail", moderator, s.sendEmailAsAdministrator)
	s.Admin.Procedure("com.atproto.admin.updateAccountEmail", admin, s.updateAccountEmail)
	s.Admin.Procedure("com.atproto.admin.updateAccountPassword", admin, s.updateAccountPassword)
	s.Admin.Procedure("com.atproto.admin.deleteAccount", admin, s.deleteAccountAsAdministrator)
}

// sendEmailAsAdministrator records the email first, so the audit log can list one that the mail server then refused.
func (s *Service) sendEmailAsAdministrator(w http.ResponseWriter, r *http.Request) error {
	var input struct{ RecipientDID, Content, Subject, Comment string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.Content == "" || len(input.Comment) > administration.MaxReasonBytes {
		return xrpc.InvalidRequest("content is required, and comment has at most %d bytes", administration.MaxReasonBytes)
	}
	account, err := s.Store.FindExistingRepo(input.RecipientDID)
	if err != nil {
		return err
	}
	if err := s.CheckCanEmail(account); err != nil {
		return err
	}
	var command state.Command
	administration.Record(r, &command, administration.Entry{Action: "send-email", Subject: string(account.DID), Detail: input.Comment})
	if err := s.Store.Execute(r.Context(), &command); err != nil {
		return err
	}
	// Moderation tools send HTML, because the reference PDS delivers the content as that.
	message := email.Message{Subject: cmp.Or(input.Subject, "A message from "+s.PublicURL), Body: input.Content, IsHTML: true}
	if err := s.SendEmail(r.Context(), account, message); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]bool{"sent": true})
}

func (s *Service) updateAccountEmail(_ http.ResponseWriter, r *http.Request) error {
	var input struct{ Account, Email string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	account, err := s.Store.FindExistingRepo(input.Account)
	if err != nil {
		return err
	}
	if normalizeEmail(input.Email) == "" {
		return xrpc.InvalidRequest("email is required")
	}
	return s.replaceEmail(r, ownership.ConfirmAsOperator(account), input.Email)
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
	return s.replacePassword(r, ownership.ConfirmAsOperator(account), input.Password, noSessionID)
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
	_, err = s.Mutate(mutation.ByHost(account.DID), func(change *commit.Change) error {
		administration.Record(r, change.Command, administration.Entry{Action: "delete-account", Subject: string(account.DID)})
		return s.DeleteAccount(change)
	})
	return err
}
