package auth

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/dpop"
	"mumble.social/mumble/internal/host/permission"
	"mumble.social/mumble/internal/host/state"
)

const (
	createAccountMethod = "com.atproto.server.createAccount"
	createReportMethod  = "com.atproto.moderation.createReport"
)

// departureMethods are those with which the owner of an account that is taken down appeals, exports it and moves it.
var departureMethods = []string{
	"app.bsky.actor.getPreferences", "app.bsky.notification.listNotifications", // AuthorizeDelegation leaves only the read state.
	"com.atproto.identity.getRecommendedDidCredentials", "com.atproto.identity.requestPlcOperationSignature", "com.atproto.identity.signPlcOperation",
	createReportMethod,
	"com.atproto.server.checkAccountStatus", "com.atproto.server.deactivateAccount", "com.atproto.server.getServiceAuth", "com.atproto.server.getSession",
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
	"com.atproto.server.deleteAccount", "social.mumble.server.changePassword",
}

// accountNamespaces have the methods that create and manage accounts.
var accountNamespaces = []string{"com.atproto.server.", "com.atproto.identity.", "social.mumble.server."}

// repositoryMethods are open to every session. AuthorizeWrites and AuthorizeBlob restrict what it can write with them.
var repositoryMethods = []string{
	"com.atproto.repo.createRecord", "com.atproto.repo.deleteRecord", "com.atproto.repo.putRecord", "com.atproto.repo.applyWrites",
	"com.atproto.repo.uploadBlob", "com.atproto.repo.listMissingBlobs",
	"com.atproto.repo.describeRepo", "com.atproto.repo.getRecord", "com.atproto.repo.listRecords",
	"com.atproto.sync.getBlob", "com.atproto.sync.getLatestCommit", "com.atproto.sync.getRepo", "com.atproto.sync.listBlobs",
}

// localViewMethods are the lowercase names of the methods that the host serves on behalf of its view, whichever service the request names.
var localViewMethods = []string{"app.bsky.actor.getpreferences", "app.bsky.actor.putpreferences"}

// GetMethod returns the NSID of an XRPC request.
func GetMethod(r *http.Request) string { return strings.TrimPrefix(r.URL.Path, xrpc.PathPrefix) }

// accessByMethod is what a restricted session needs for the methods that manage an account. It cannot call the others.
var accessByMethod = map[string]permission.Access{
	"com.atproto.server.getSession":                     {},
	"com.atproto.server.getServiceAuth":                 {}, // See AuthorizeServiceToken.
	"com.atproto.server.checkAccountStatus":             {},
	"com.atproto.identity.getRecommendedDidCredentials": {},
	"com.atproto.server.requestEmailConfirmation":       manageEmail,
	"com.atproto.server.confirmEmail":                   manageEmail,
	"com.atproto.server.requestEmailUpdate":             manageEmail,
	"com.atproto.server.updateEmail":                    manageEmail,
	"com.atproto.server.activateAccount":                manageStatus,
	"com.atproto.server.deactivateAccount":              manageStatus,
	"com.atproto.server.requestAccountDelete":           manageStatus,
	"com.atproto.repo.importRepo":                       permission.ManageRepo,
	"com.atproto.identity.updateHandle":                 {Resource: permission.ResourceIdentity, Subject: "handle"},
	"com.atproto.identity.requestPlcOperationSignature": manageIdentity,
	"com.atproto.identity.signPlcOperation":             manageIdentity,
	"com.atproto.identity.submitPlcOperation":           manageIdentity,
	hostapi.MethodRotateSigningKey:                      manageIdentity,
}

var (
	manageEmail    = permission.Access{Resource: permission.ResourceAccount, Subject: "email", Qualifier: "manage"}
	manageStatus   = permission.Access{Resource: permission.ResourceAccount, Subject: "status", Qualifier: "manage"}
	manageIdentity = permission.Access{Resource: permission.ResourceIdentity, Subject: "*"}
)

const appPasswordScopes = "transition:generic transition:email identity:handle"

var permissionsByScope = map[Scope]permission.Set{
	ScopeAppPassword:           permission.ParseSet(appPasswordScopes),
	ScopePrivilegedAppPassword: permission.ParseSet(appPasswordScopes + " transition:chat.bsky"),
}

func hasNamespace(method string, namespaces ...string) bool {
	return slices.ContainsFunc(namespaces, func(namespace string) bool { return strings.HasPrefix(strings.ToLower(method), namespace) })
}

func checkTakedown(r *http.Request, account *state.Repo) error {
	if account.Takendown && !slices.Contains(departureMethods, GetMethod(r)) {
		return account.CheckNotTakendown()
	}
	return nil
}

// authorizeMethod returns an error unless the session of claims may call the request's method.
func (a *Authenticator) authorizeMethod(r *http.Request, account *state.Repo, claims *Claims) error {
	if err := checkTakedown(r, account); err != nil || claims.Scope == ScopeAccess {
		return err
	}
	method := GetMethod(r)
	access, isListed := accessByMethod[method]
	switch {
	case isListed:
	case hasNamespace(method, accountNamespaces...):
		return xrpc.NewError(http.StatusForbidden, "Forbidden", "%s needs a session that was opened with the account's own password", method)
	case slices.Contains(repositoryMethods, method):
	case hasNamespace(method, localViewMethods...):
		access = permission.Access{Resource: permission.ResourceRPC, Subject: method, Qualifier: a.DefaultAudience}
	default:
		access = permission.Access{Resource: permission.ResourceRPC, Subject: method, Qualifier: cmp.Or(r.Header.Get("Atproto-Proxy"), a.DefaultAudience)}
	}
	return a.Authorize(claims, access)
}

// Authorize returns an error unless the session of claims allows every access.
func (a *Authenticator) Authorize(claims *Claims, accesses ...permission.Access) error {
	permissions := permissionsByScope[claims.Scope]
	switch claims.Scope {
	case ScopeAccess:
		return nil
	case ScopeOAuth:
		grant, err := a.ReadGrant(claims.Subject, claims.SessionID)
		if err != nil || grant == nil {
			return cmp.Or(err, newChallenge("invalid_token", "the session has been revoked"))
		}
		permissions = grant.permissions
	}
	for _, access := range accesses {
		if err := permissions.Require(access); err != nil {
			return err
		}
	}
	return nil
}

// AuthenticateForMove is Authenticate for a request that only a session which may move the account can send.
func (a *Authenticator) AuthenticateForMove(r *http.Request) (*state.Repo, error) {
	account, claims, err := a.AuthenticateWithClaims(r)
	if err != nil {
		return nil, err
	}
	return account, a.Authorize(claims, manageIdentity)
}

// AuthorizeWrites returns an error unless an authenticated request may make writes. Only OAuth restricts them.
func (a *Authenticator) AuthorizeWrites(r *http.Request, writes []repo.Write) error {
	if r.Header[dpop.ProofHeader] == nil {
		return nil
	}
	if len(writes) == 0 { // An empty commit belongs to no collection.
		return a.authorizeIfOAuth(r, permission.Access{Resource: permission.ResourceRepo, Subject: "*", Qualifier: repo.ActionUpdate.String()})
	}
	var accesses []permission.Access
	for _, write := range writes {
		collection, _, _ := strings.Cut(write.Path, "/")
		actions := []repo.Action{write.Action}
		if write.Action == 0 {
			actions = []repo.Action{repo.ActionCreate, repo.ActionUpdate}
		}
		for _, action := range actions {
			accesses = append(accesses, permission.Access{Resource: permission.ResourceRepo, Subject: collection, Qualifier: action.String()})
		}
	}
	return a.authorizeIfOAuth(r, accesses...)
}

// AuthorizeBlob is AuthorizeWrites for the upload of a blob.
func (a *Authenticator) AuthorizeBlob(r *http.Request, mimeType string) error {
	return a.authorizeIfOAuth(r, permission.Access{Resource: permission.ResourceBlob, Subject: mimeType})
}

func (a *Authenticator) authorizeIfOAuth(r *http.Request, accesses ...permission.Access) error {
	token := findToken(r, proofScheme)
	if token == "" {
		return nil
	}
	claims, err := a.DecodeToken(token, ScopeOAuth)
	if err != nil {
		return err
	}
	return a.Authorize(claims, accesses...)
}

// AuthorizeProxiedCall returns an error unless an authenticated request may make the host call the service in its
// Atproto-Proxy header. Authenticate checks localViewMethods only against the default view.
func (a *Authenticator) AuthorizeProxiedCall(r *http.Request) error {
	audience := cmp.Or(r.Header.Get("Atproto-Proxy"), a.DefaultAudience)
	return a.authorizeIfOAuth(r, permission.Access{Resource: permission.ResourceRPC, Subject: GetMethod(r), Qualifier: audience})
}

// AuthorizeLocalMethods returns an error unless an authenticated request may also call each of methods at the default view,
// on whose behalf the host keeps private state.
func (a *Authenticator) AuthorizeLocalMethods(r *http.Request, methods []string) error {
	accesses := make([]permission.Access, len(methods))
	for index, method := range methods {
		accesses[index] = permission.Access{Resource: permission.ResourceRPC, Subject: method, Qualifier: a.DefaultAudience}
	}
	return a.authorizeIfOAuth(r, accesses...)
}

// AuthorizeServiceToken returns an error unless the session of claims may have a token for method, which may be empty.
// hostDID is this host's.
func (a *Authenticator) AuthorizeServiceToken(account *state.Repo, claims *Claims, audience, method, hostDID string) error {
	// With such a token, a session could create a deleted account again, or pass for the owner's rotation key.
	if audienceDID, _, _ := strings.Cut(audience, "#"); audienceDID == hostDID && hasNamespace(method, accountNamespaces...) {
		return xrpc.InvalidRequest("%s manages an account, so aud cannot be the account's own host", method)
	}
	if defaultDID, _, _ := strings.Cut(a.DefaultAudience, "#"); audience == defaultDID {
		audience = a.DefaultAudience
	}
	accesses := []permission.Access{{Resource: permission.ResourceRPC, Subject: cmp.Or(method, "*"), Qualifier: audience}}
	if strings.EqualFold(method, createAccountMethod) { // That token is the first step of a move.
		accesses[0] = manageIdentity
	} else if method == "" && audience != a.DefaultAudience { // The audience may be a chat service.
		accesses = append(accesses, permission.Access{Resource: permission.ResourceRPC, Subject: "chat.bsky.*", Qualifier: audience})
	}
	return cmp.Or(AuthorizeDelegation(account, method), a.Authorize(claims, accesses...))
}

// AuthorizeDelegation returns an error unless the host may sign a service token of account for method, which may be empty.
func AuthorizeDelegation(account *state.Repo, method string) error {
	// Some servers route without regard to case.
	if slices.ContainsFunc(protectedMethods, func(protected string) bool { return strings.EqualFold(protected, method) }) {
		return xrpc.InvalidRequest("%s manages an account, and cannot be called with a service token or through a proxy", method)
	}
	if method != createAccountMethod && method != createReportMethod {
		return account.CheckNotTakendown()
	}
	return nil
}
