package accounts

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/ownership"
	"mumble.social/mumble/internal/host/pages"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/sync/identity"
)

// pageTokenLifetime is how long the account page works after the owner has entered the password.
const pageTokenLifetime = 15 * time.Minute

// accountPage is the data of account.html. It offers what needs the password, so that no app has to ask for that.
type accountPage struct {
	Identifier            pages.Identifier
	FormID                string // For pages.ReplayDuplicates.
	Notice, Secret, Error string
	Warning               string // Set for the old copy of an account that has moved.
	SendsEmail, IsDeleted bool

	// The remaining fields are set once the owner has signed in.
	Account        *state.Repo
	Token          string
	Details        state.Details
	Authorizations []authorizationView
	Hosts          otherHosts
}

// servePage sets no cookie. Each form carries the password or a token, so another site cannot forge one.
func (s *Service) servePage(w http.ResponseWriter, r *http.Request) error {
	r.Body = http.MaxBytesReader(w, r.Body, backend.MaxInputBytes)
	if err := r.ParseForm(); err != nil {
		return xrpc.InvalidRequest("the form is malformed: %v", err)
	}
	page := accountPage{Identifier: s.DescribeIdentifier(r.Form.Get("identifier")), FormID: rand.Text(), SendsEmail: s.Mailer != nil}
	var failure error
	if r.Method == http.MethodPost {
		failure = s.submitPage(r, &page)
	}
	status, err := pages.DescribeFailure(w, failure, &page.Error)
	if err != nil {
		return err
	}
	return pages.Render(w, status, "account.html", page)
}

// DescribeIdentifier binds a form to text if that is a DID, and shows the handle that the account has now.
func (s *Service) DescribeIdentifier(text string) pages.Identifier {
	if !strings.HasPrefix(text, "did:") {
		return pages.Identifier{Text: text}
	}
	if account, err := s.Store.FindRepo(text); err == nil && account.Handle != "" {
		return pages.Identifier{Text: account.Handle, DID: text}
	}
	return pages.Identifier{Text: text, DID: text}
}

func (s *Service) submitPage(r *http.Request, page *accountPage) error {
	account, expiresAt, err := s.authenticatePage(r)
	if err != nil {
		return err
	}
	page.Warning, page.Hosts = s.DescribeFormerCopy(account), s.findOtherHosts(r.Context(), account)
	failure := s.applyPageAction(r, account, page)
	current := s.Store.GetRepo(account.DID)
	if page.Identifier = s.DescribeIdentifier(string(account.DID)); !bytes.Equal(current.PasswordHash, account.PasswordHash) {
		return failure
	}
	claims := jwt.RegisteredClaims{Subject: string(account.DID), ExpiresAt: jwt.NewNumericDate(expiresAt)}
	if page.Token, err = jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(s.derivePageKey(account)); err != nil {
		return err
	}
	if page.Details, err = s.Store.ReadDetails(account.DID); err != nil {
		return err
	}
	if page.Authorizations, err = s.readAuthorizations(current); err != nil {
		return err
	}
	page.Account = current
	return failure
}

// derivePageKey returns a key that changes with the password.
func (s *Service) derivePageKey(account *state.Repo) []byte {
	return slices.Concat([]byte("account page "), s.Store.GetSecrets().TokenKey, account.PasswordHash)
}

func (s *Service) authenticatePage(r *http.Request) (account *state.Repo, expiresAt time.Time, err error) {
	form := r.PostForm
	if !form.Has("token") {
		account, err = s.SignIn(r, form.Get("identifier"), form.Get("password"))
		return account, s.Committer.Clock.Now().Add(pageTokenLifetime), err
	}
	var claims jwt.RegisteredClaims
	_, err = jwt.ParseWithClaims(form.Get("token"), &claims, func(*jwt.Token) (_ any, err error) {
		if account, err = s.Store.FindRepo(claims.Subject); err != nil {
			return nil, err
		}
		return s.derivePageKey(account), nil
	}, jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}), jwt.WithExpirationRequired(), jwt.WithTimeFunc(s.Committer.Clock.Now))
	if err != nil {
		return nil, expiresAt, xrpc.NewError(http.StatusUnauthorized, "ExpiredToken", "The page has expired, and nothing was changed. Sign in again.")
	}
	return account, claims.ExpiresAt.Time, nil
}

// applyPageAction sets page.Notice to the text for a success.
func (s *Service) applyPageAction(r *http.Request, account *state.Repo, page *accountPage) (err error) {
	action, value := r.PostForm.Get("action"), r.PostForm.Get("value")
	if action == "" {
		return nil
	}
	if err := account.CheckNotTakendown(); err != nil && action != "issue-code" {
		return err
	}
	confirmation := ownership.Confirmation{Account: account} // The page is shown only after the password.
	switch action {
	case "change-password":
		if err := pages.CheckNewPassword(value); err != nil {
			return err
		}
		page.Notice, err = "Your password has been changed, and every app has been signed out.", s.replacePassword(r, confirmation, value, noSessionID)
	case "change-email":
		page.Notice, err = "Your email address has been changed.", s.replaceEmail(r, confirmation, value)
	case "request-confirmation":
		page.Notice, err = "A code has been sent to your email address.", s.SendCode(r.Context(), account, confirmEmailMethod)
	case "confirm-email":
		page.Notice, err = "Your email address is confirmed.", s.redeemConfirmation(r, account, value)
	case "add-app-password":
		view := appPasswordView{Name: value}
		err = s.addAppPassword(r, account, &view)
		page.Notice, page.Secret = "Copy the app password now. It is not shown again.", view.Password
	case "revoke-app-password":
		page.Notice, err = "The app password has been revoked.", s.removeAppPassword(r, account, value)
	case "revoke-authorization":
		page.Notice, err = "The app has been signed out.", s.endAuthorizations(r, account, func(sessionID int64, _ string) bool {
			return strconv.FormatInt(sessionID, 10) == value
		})
	case "issue-code":
		page.Notice = "This code lets an app change your keys or your host once, in the next 15 minutes."
		page.Secret, err = s.IssueCode(r.Context(), account, "com.atproto.identity.signPlcOperation")
	case "delete":
		if handle, err := identity.NormalizeHandle(value); err != nil || handle != account.Handle {
			return xrpc.InvalidRequest("Nothing was deleted. Type %s to confirm.", account.Handle)
		}
		if err := s.eraseAccount(r, confirmation); err != nil {
			return err
		}
		page.Notice, page.Warning, page.IsDeleted = page.Hosts.describeDeletion(account), "", true
	default:
		return xrpc.InvalidRequest("action=%.100q is unknown", action)
	}
	return err
}
