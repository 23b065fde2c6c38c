package auth

import (
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

const createAccountMethod = "com.atproto.server.createAccount"

// departureMethods are those with which the owner of an account that is taken down appeals, exports it and moves it.
var departureMethods = []string{
	"app.bsky.actor.getPreferences",
	"com.atproto.identity.requestPlcOperationSignature", "com.atproto.identity.signPlcOperation",
	"com.atproto.moderation.createReport",
	"com.atproto.server.deactivateAccount", "com.atproto.server.getServiceAuth", "com.atproto.server.getSession",
	"com.atproto.sync.getBlob", "com.atproto.sync.getLatestCommit", "com.atproto.sync.getRepo", "com.atproto.sync.listBlobs",
}

// protectedMethods manage an account, so no other service gets a token for them.
var protectedMethods = []string{
	"com.atproto.admin.sendEmail",
	"com.atproto.identity.requestPlcOperationSignature", "com.atproto.identity.signPlcOperation", "com.atproto.identity.updateHandle",
	"com.atproto.server.activateAccount", "com.atproto.server.deactivateAccount", "com.atproto.server.requestAccountDelete",
	"com.atproto.server.getSession", "com.atproto.server.getAccountInviteCodes",
	"com.atproto.server.createAppPassword", "com.atproto.server.listAppPasswords", "com.atproto.server.revokeAppPassword",
	"com.atproto.server.requestEmailConfirmation", "com.atproto.server.confirmEmail",
	"com.atproto.server.requestEmailUpdate", "com.atproto.server.updateEmail",
}

// GetMethod returns the NSID of an XRPC request.
func GetMethod(r *http.Request) string { return strings.TrimPrefix(r.URL.Path, xrpc.PathPrefix) }

// authorizeMethod returns an error unless a session of account may call the request's method.
func authorizeMethod(r *http.Request, account *state.Repo) error {
	if account.Takendown && !slices.Contains(departureMethods, GetMethod(r)) {
		return account.CheckNotTakendown()
	}
	return nil
}

// AuthorizeDelegation returns an error unless the host may sign a service token of account for method, which may be empty.
func AuthorizeDelegation(account *state.Repo, method string) error {
	// Some servers route without regard to case.
	if slices.ContainsFunc(protectedMethods, func(protected string) bool { return strings.EqualFold(protected, method) }) {
		return xrpc.InvalidRequest("%s manages an account, and cannot be called with a service token or through a proxy", method)
	}
	if method != createAccountMethod {
		return account.CheckNotTakendown()
	}
	return nil
}
