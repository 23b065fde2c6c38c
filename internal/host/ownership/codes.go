package ownership

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/email"
	"mumble.social/mumble/internal/host/state"
)

// CodeLifetime is how long a code of IssueCode is valid.
const CodeLifetime = 15 * time.Minute

// codeKind is the kind of the expiring rows of codes.
const codeKind = "email"

// ErrNoMailer refuses a request that only an email can fulfill.
var ErrNoMailer = xrpc.NewError(http.StatusBadRequest, "EmailUnavailable", "this host sends no email; its operator can set --smtp-url")

// codePurposes completes "This code ..." for each method that takes a code.
var codePurposes = map[string]struct{ subject, effect string }{
	"com.atproto.server.confirmEmail":  {"Confirm your email address", "confirms the email address of"},
	"com.atproto.server.updateEmail":   {"Change your email address", "changes the email address of"},
	"com.atproto.server.resetPassword": {"Reset your password", "sets a new password for"},
	"com.atproto.server.deleteAccount": {"Delete your account", "permanently deletes"},
	signOperationMethod:                {"Change your identity", "changes the keys or the host of"},
}

var codePattern = regexp.MustCompile(`(?i)^\s*[A-Z2-7]{5}-?[A-Z2-7]{5}\s*$`)

type storedCode struct {
	DID ids.DID
	// Credentials invalidates the code when the account's password or address changes.
	Credentials string
}

func digestCredentials(account *state.Repo) string {
	return fmt.Sprintf("%x", sha256.Sum256(append([]byte(account.Email+" "), account.PasswordHash...)))
}

func buildCodeKey(method, code string) []byte {
	digest := sha256.Sum256([]byte(method + " " + strings.ToUpper(strings.ReplaceAll(strings.TrimSpace(code), "-", ""))))
	return state.ExpiringKey(codeKind, string(digest[:]))
}

// IssueCode returns a code that authorizes one call of method for account.
func (v Verifier) IssueCode(ctx context.Context, account *state.Repo, method string) (string, error) {
	if err := v.Limits.Codes.Take(string(account.DID)+method, 1); err != nil {
		return "", err
	}
	text := rand.Text()
	code := text[:5] + "-" + text[5:10] // Standard clients accept only this form.
	var command state.Command
	err := command.SetExpiring(buildCodeKey(method, code), v.Committer.Clock.Now().Add(CodeLifetime), storedCode{account.DID, digestCredentials(account)})
	if err == nil {
		err = v.Store.Execute(ctx, &command)
	}
	return code, err
}

// SendCode emails the result of IssueCode to the owner of account.
func (v Verifier) SendCode(ctx context.Context, account *state.Repo, method string) error {
	if err := v.CheckCanEmail(account); err != nil {
		return err
	}
	code, err := v.IssueCode(ctx, account, method)
	if err != nil {
		return err
	}
	purpose := codePurposes[method]
	body := fmt.Sprintf("%s\n\nThis code %s @%s on %s.\nIt is valid for %.0f minutes. If you did not ask for it, give it to no one.\n",
		code, purpose.effect, account.Handle, v.PublicURL, CodeLifetime.Minutes())
	if warning := v.DescribeFormerCopy(account); warning != "" {
		body += "\n" + warning + "\n"
	}
	return v.SendEmail(ctx, account, email.Message{Subject: purpose.subject, Body: body})
}

// CheckCanEmail returns the reason why no email can be sent to the owner of account.
func (v Verifier) CheckCanEmail(account *state.Repo) error {
	if v.Mailer == nil {
		return ErrNoMailer
	}
	if account.Email == "" {
		return xrpc.InvalidRequest("%s has no email address; set one with updateEmail", account.DID)
	}
	return nil
}

// SendEmail sends message to the account's address. It requires that CheckCanEmail has succeeded.
func (v Verifier) SendEmail(ctx context.Context, account *state.Repo, message email.Message) error {
	message.To = account.Email
	if err := v.Mailer.Send(ctx, message); err != nil {
		v.Logger.Warn("sending an email failed", "did", account.DID, "error", err)
		return xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "the mail server did not accept the email; try again, or tell the host's operator")
	}
	return nil
}

// OfferCode returns the handler of a request for a code that CheckOwner accepts in a call of method.
// It succeeds without an email if none can be sent, because the password then serves as the code.
func (v Verifier) OfferCode(method string) backend.AccountHandler {
	return func(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
		if v.Mailer == nil || account.Email == "" {
			return nil
		}
		return v.SendCode(r.Context(), account, method)
	}
}

var errInvalidCode = xrpc.NewError(http.StatusBadRequest, "InvalidToken", "the code is wrong, has expired or has been used; ask for a new one")

// CheckCode returns the Confirmation of the account that a code for method was sent to. The account must be expected,
// unless that is nil.
func (v Verifier) CheckCode(r *http.Request, expected *state.Repo, code, method string) (Confirmation, error) {
	if err := v.CountAttempt(r, expected); err != nil {
		return Confirmation{}, err
	}
	var stored storedCode
	row, found, err := v.Store.ReadExpiring(buildCodeKey(method, code), v.Committer.Clock.Now(), &stored)
	if err != nil {
		return Confirmation{}, err
	}
	account := v.Store.GetRepo(stored.DID)
	if !found || expected != nil && expected.DID != stored.DID || digestCredentials(account) != stored.Credentials {
		return Confirmation{}, errInvalidCode
	}
	return Confirmation{Account: account, code: row}, nil
}

// RevokeCodes makes command delete every invite code, confirmation code and named token, because an old state cannot tell which
// are used or revoked.
func RevokeCodes(command *state.Command) {
	command.DeletePrefix(state.InviteKey(""))
	command.DeletePrefix(state.InviteDetailsKey(""))
	command.DeletePrefix(state.OperatorTokenKey(""))
	command.DeletePrefix(state.ExpiringKey(codeKind, ""))
}
