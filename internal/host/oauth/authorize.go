package oauth

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"net/url"
	"strings"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/accounts"
	"mumble.social/mumble/internal/host/pages"
	"mumble.social/mumble/internal/host/permission"
	"mumble.social/mumble/internal/host/state"
)

// The forms of the authorization page.
const (
	formSignIn        = "sign-in"
	formSignUp        = "sign-up"
	formRequestCode   = "request-code"
	formResetPassword = "reset-password"
)

var formTitles = map[string]string{
	formSignIn: "Sign in to ", formSignUp: "Create an account on ", formRequestCode: "Reset your password on ", formResetPassword: "Reset your password on ",
}

// authorizationPage is the data of authorize.html.
type authorizationPage struct {
	pushedRequest
	RequestURI, Form string
	// FormID is random in each rendered form. A double click submits it twice, and the browser shows only the second response.
	FormID                     string
	Values                     url.Values // What the user has submitted.
	Title, Notice, Error       string
	MovingDID, HandleDomain    string
	RequiresInvite, SendsEmail bool
	Identifier                 pages.Identifier
	// IsReturn is set if MovingDID has left this host. A sign-in would revive the credentials of that time, which a sign-up replaces.
	IsReturn bool
	// HasMovingAccount is set if MovingDID has another account here than that of a return, and IsRepeatedMove if an earlier attempt has left it.
	HasMovingAccount, IsRepeatedMove bool
}

// ClientName is the part of the client's identity that it cannot choose freely.
func (p authorizationPage) ClientName() string {
	id, err := url.Parse(p.ClientID)
	if err != nil || isDevelopmentClient(id) {
		return "A program on your device"
	}
	return id.Host
}

// Permissions are what the owner is asked to grant.
func (p authorizationPage) Permissions() permission.Set {
	return permission.ParseSet(p.Scope).MergeSubjects()
}

// serveAuthorization sets no cookie. Each approval carries the password, so another site cannot forge one.
func (s *server) serveAuthorization(w http.ResponseWriter, r *http.Request) (err error) {
	query := r.URL.Query()
	page := authorizationPage{
		RequestURI: query.Get("request_uri"), Form: query.Get("form"), FormID: query.Get("form_id"),
		HandleDomain: s.HandleDomain, RequiresInvite: !s.OpenSignup, SendsEmail: s.Mailer != nil,
	}
	if page.pushedRequest, err = s.openRequest(page.RequestURI, page.FormID); err == nil && cmp.Or(query.Get("client_id"), page.ClientID) != page.ClientID {
		err = newError("invalid_request", "The request belongs to another client_id.")
	}
	if err == nil && page.ServiceToken != "" {
		var token *servicetoken.Token
		if token, err = servicetoken.Parse(page.ServiceToken); err == nil {
			page.MovingDID = string(token.Issuer)
		}
	}
	if err != nil {
		return pages.Render(w, xrpc.ToError(err).Status, "error.html", xrpc.ToError(err).Message)
	}
	if existing := s.Store.GetRepo(ids.DID(page.MovingDID)); existing != nil && !existing.IsDeleted() {
		page.IsReturn, page.RequiresInvite = existing.HasDeparted(), false
		page.HasMovingAccount, page.IsRepeatedMove = !page.IsReturn, existing.Phase() == handover.MigratingIn
	}
	if formTitles[page.Form] == "" {
		if page.Form = formSignIn; page.Prompt == "create" {
			page.Form = formSignUp
		}
	}
	var response url.Values
	if page.Prompt == "none" {
		response = url.Values{"error": {"login_required"}}
	} else if r.Method == http.MethodPost {
		response, err = s.submitForm(r, &page)
	}
	if err == nil && response != nil {
		return s.redirectToClient(w, page.pushedRequest, response)
	}
	return s.renderPage(w, page, err)
}

func (s *server) renderPage(w http.ResponseWriter, page authorizationPage, failure error) error {
	status, err := pages.DescribeFailure(w, failure, &page.Error)
	if err != nil {
		return err
	}
	page.Identifier = s.DescribeIdentifier(cmp.Or(page.MovingDID, page.Values.Get("identifier"), page.LoginHint))
	_, hostName, _ := strings.Cut(s.PublicURL, "://")
	page.Title, page.FormID = formTitles[page.Form]+hostName, rand.Text()
	return pages.Render(w, status, "authorize.html", page)
}

// submitForm returns the response for the client, or nil if the page continues.
func (s *server) submitForm(r *http.Request, page *authorizationPage) (response url.Values, err error) {
	if page.Values, err = readForm(r); err != nil {
		return nil, err
	}
	var account *state.Repo
	switch values, password := page.Values, page.Values.Get("password"); {
	case values.Get("decision") == "deny":
		return url.Values{"error": {"access_denied"}, "error_description": {"Access denied"}}, nil
	case page.Form == formRequestCode:
		if err = s.SendResetCode(r, values.Get("email")); err == nil {
			page.Form, page.Notice = formResetPassword, "If an account has that address, a code has been sent to it."
		}
	case page.Form == formResetPassword:
		if err := pages.CheckNewPassword(password); err != nil {
			return nil, err
		}
		reset, err := s.ResetPassword(r, values.Get("code"), password)
		if err == nil {
			page.Form, page.Notice = formSignIn, strings.TrimSpace("Your password has been changed. "+s.DescribeFormerCopy(reset))
		}
		return nil, err
	case page.Form == formSignUp:
		account, err = s.submitSignUp(r, page)
	default:
		account, err = s.SignIn(r, values.Get("identifier"), password)
	}
	if err != nil || account == nil {
		return nil, err
	}
	code, err := s.issueCode(account, page.pushedRequest, page.FormID)
	return url.Values{"code": {code}}, err
}

// submitSignUp signs in if this request has already created the account with that password, as after the first of two clicks.
func (s *server) submitSignUp(r *http.Request, page *authorizationPage) (*state.Repo, error) {
	values := page.Values
	handle, password := s.CompleteHandle(values.Get("handle")), values.Get("password")
	if err := pages.CheckNewPassword(password); err != nil {
		return nil, err
	}
	account, err := s.SignUp(r, accounts.SignupInput{
		Handle: handle, Email: values.Get("email"), InviteCode: values.Get("inviteCode"), Password: &password,
		DID: page.MovingDID, ServiceToken: page.ServiceToken,
	}, nil)
	if err == nil {
		return account, nil
	}
	if holder, findErr := s.Store.FindRepo(handle); findErr == nil && s.isResultOfRequest(holder, page) {
		if existing, _ := s.SignIn(r, handle, password); existing != nil && existing.DID == holder.DID {
			return existing, nil
		}
	}
	return nil, err
}

// isResultOfRequest reports whether account can be the one that a sign-up on page creates.
func (s *server) isResultOfRequest(account *state.Repo, page *authorizationPage) bool {
	if page.MovingDID != "" {
		return page.MovingDID == string(account.DID)
	}
	if !s.Store.HasFormat(state.Format5) { // No time of a sign-up is stored before that.
		return true
	}
	signup, err := s.Store.ReadSignup(account.DID)
	return err == nil && signup.CreatedAt.UnixMicro() >= page.CreatedAt.UnixMicro()
}

func (s *server) redirectToClient(w http.ResponseWriter, request pushedRequest, response url.Values) error {
	if response.Set("iss", s.PublicURL); request.State != "" {
		response.Set("state", request.State)
	}
	separator := "?"
	if request.ResponseMode == "fragment" {
		separator = "#"
	} else if strings.Contains(request.RedirectURI, "?") {
		separator = "&"
	}
	w.Header().Set("Location", request.RedirectURI+separator+response.Encode())
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusSeeOther)
	return nil
}
