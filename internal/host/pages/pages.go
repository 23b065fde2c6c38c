// Package pages renders the few HTML pages of a host. They have no script, and load nothing.
package pages

import (
	"bytes"
	"cmp"
	"embed"
	"errors"
	"html/template"
	"net/http"
	"unicode/utf16"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/replication"
)

//go:embed *.html
var files embed.FS

var templates = template.Must(template.ParseFS(files, "*.html"))

// Render responds with the template in a file of this package.
func Render(w http.ResponseWriter, status int, fileName string, data any) error {
	var page bytes.Buffer
	if err := templates.ExecuteTemplate(&page, fileName, data); err != nil {
		return err
	}
	header := w.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; base-uri 'none'; frame-ancestors 'none'")
	header.Set("Cache-Control", "no-store")
	header.Set("Referrer-Policy", "no-referrer")
	w.WriteHeader(status)
	_, _ = page.WriteTo(w) // A failure means that the client has disconnected.
	return nil
}

// DescribeFailure sets message to the text that a page shows for failure, which may be nil, and returns the page's
// status. It sets Retry-After. It returns an internal error instead, for the router to log, and
// replication.ErrNotLeader, so that the form is sent again.
func DescribeFailure(w http.ResponseWriter, failure error, message *string) (status int, err error) {
	if failure == nil {
		return http.StatusOK, nil
	}
	response := xrpc.ToError(failure)
	if *message = explainError(response); response.Status == http.StatusInternalServerError || errors.Is(failure, replication.ErrNotLeader) {
		return 0, failure
	}
	if retryAfter := response.RetryAfterHeader(); retryAfter != "" {
		w.Header().Set("Retry-After", retryAfter)
	}
	return response.Status, nil
}

// explanations replace the messages that are written for programmers, by the error's name.
var explanations = map[string]string{
	"AccountExists":     "This host already has your account. Sign in instead.",
	"AccountMigrated":   "The account has moved or is moving to another host, so nothing was changed.",
	"AccountTakedown":   "The account has been taken down, so nothing was changed.",
	"EmailUnavailable":  "This host sends no email.",
	"InvalidHandle":     "That is not a valid handle. A name has only the letters a to z, digits and hyphens.",
	"InvalidInviteCode": "The invite code is wrong or has been used. Ask the operator of this host for one.",
	"RateLimitExceeded": "There have been too many attempts. Wait a while, and try again.",
}

func explainError(response *xrpc.Error) string {
	if response.Status > http.StatusInternalServerError {
		return "This host could not confirm that now. Try again in a moment."
	}
	return cmp.Or(explanations[response.Name], response.Message)
}

// Identifier is the account that a form signs in to.
type Identifier struct {
	Text string // What the form shows.
	DID  string // If set, the form submits it instead of Text, because a handle can pass to another account meanwhile.
}

// MinPasswordLength is the minlength of the pages' fields for a new password, as in the web client. The API leaves
// this rule to its clients, so that an account can move here with the password that it has.
const MinPasswordLength = 8

// CheckNewPassword applies MinPasswordLength.
func CheckNewPassword(password string) error {
	if length := len(utf16.Encode([]rune(password))); length < MinPasswordLength { // As a browser counts.
		return xrpc.NewError(http.StatusBadRequest, "InvalidPassword", "The password has %d characters. It must have at least %d.", length, MinPasswordLength)
	}
	return nil
}
