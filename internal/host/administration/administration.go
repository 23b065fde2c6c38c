// Package administration authorizes the requests of a host's operators by token and role, and keeps the audit log of
// their changes. Tokens and log are replicated state. A Service is safe for concurrent use.
package administration

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication/forward"
)

// Role says which methods a token may call.
type Role string

// Each role may also do what the roles before it may.
const (
	RoleViewer    Role = "viewer"    // Reads accounts, reports and the audit log.
	RoleModerator Role = "moderator" // Makes the changes that can be reversed.
	RoleAdmin     Role = "admin"     // Deletes accounts, and changes their credentials and handles.
	// roleRoot is that of the node's administration token, which alone manages tokens.
	roleRoot Role = daemon.RootOperator
)

var roles = []Role{RoleViewer, RoleModerator, RoleAdmin, roleRoot}

// ReasonHeader holds the percent-encoded reason that the audit log stores with the changes of a request.
const ReasonHeader = "Mumble-Audit-Reason"

// MaxReasonBytes bounds the decoded value of ReasonHeader.
const MaxReasonBytes = 500

// Service serves the tokens and the audit log, and wraps the handlers of the other administration methods.
type Service struct {
	node  *daemon.Node
	store *state.Store
	clock *commit.Clock
}

// Register adds the package's routes.
func Register(node *daemon.Node, store *state.Store, clock *commit.Clock) *Service {
	s := &Service{node, store, clock}
	s.Query(MethodListAuditLog, RoleViewer, s.listAuditLog)
	s.Query(MethodListTokens, roleRoot, s.listTokens)
	s.Procedure(MethodCreateToken, roleRoot, s.createToken)
	s.Procedure(MethodRevokeToken, roleRoot, s.revokeToken)
	return s
}

// Query registers a handler that requires role, and runs once this member's state is current. Its output must be JSON.
func (s *Service) Query(nsid string, role Role, handler xrpc.HandlerFunc) {
	s.node.Router.Query(nsid, s.dispatchByToken(role, s.node.RequireAdmin(s.store.ServeRead(handler)), s.store.ServeRead(s.withInviteRedaction(handler))))
}

// Procedure registers a handler that requires role, and runs on the leader. It must call Record for each change.
func (s *Service) Procedure(nsid string, role Role, handler xrpc.HandlerFunc) {
	withOperator := func(w http.ResponseWriter, r *http.Request) (err error) {
		current := &operator{clock: s.clock}
		if current.token, err = s.identifyOperator(r, role); err != nil {
			return err
		}
		if current.reason, err = url.PathUnescape(r.Header.Get(ReasonHeader)); err != nil || len(current.reason) > MaxReasonBytes {
			return xrpc.InvalidRequest("the reason in %s must be percent-encoded, and have at most %d bytes", ReasonHeader, MaxReasonBytes)
		}
		if err = handler(w, r.WithContext(context.WithValue(r.Context(), operatorKey{}, current))); state.IsConflict(err) {
			return cmp.Or(s.CheckToken(r), err)
		}
		return err
	}
	s.node.Router.Procedure(nsid, s.dispatchByToken(role, s.store.ServeAdminUpdate(withOperator), s.store.ServeUpdate(withOperator)))
}

// dispatchByToken checks a named token on the member that receives the request, because a leader of an earlier release
// treats every forwarded request as authorized.
func (s *Service) dispatchByToken(role Role, serveRoot, serveNamed xrpc.HandlerFunc) xrpc.HandlerFunc {
	checkNamed := s.store.ServeRead(func(w http.ResponseWriter, r *http.Request) error {
		token, err := s.authorize(r, role)
		if err != nil {
			return err
		}
		if forward.IsForwarded(r) { // The member that received it logs it.
			return serveNamed(w, r)
		}
		return s.node.LogOperatorRequest(token.Name, serveNamed)(w, r)
	})
	return func(w http.ResponseWriter, r *http.Request) error {
		if isNamedToken(daemon.GetAdminToken(r)) {
			return checkNamed(w, r)
		}
		return serveRoot(w, r)
	}
}

// identifyOperator runs on the leader. The member that has received r has checked the root token, which may be its own.
// A named token may have been revoked while r was forwarded.
func (s *Service) identifyOperator(r *http.Request, role Role) (validToken, error) {
	switch secret := daemon.GetAdminToken(r); {
	case isNamedToken(secret):
		return s.authorize(r, role)
	case secret == "":
		return validToken{}, xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "the request has reached the leader without its token")
	}
	return validToken{Token: Token{Name: daemon.RootOperator, Role: roleRoot}}, nil
}

// CheckToken fails if the token of a request to a Procedure has been revoked. That explains a state.ErrConflict; see RequireToken.
func (s *Service) CheckToken(r *http.Request) error {
	_, err := s.identifyOperator(r, RoleViewer)
	return err
}

// authorize returns the request's named token, if that has role.
func (s *Service) authorize(r *http.Request, role Role) (validToken, error) {
	token, err := s.findToken(daemon.GetAdminToken(r))
	if err != nil {
		return token, err
	}
	return token, token.checkRole(role, strings.TrimPrefix(r.URL.Path, xrpc.PathPrefix))
}

func (t Token) checkRole(role Role, action string) error {
	if slices.Index(roles, t.Role) < slices.Index(roles, role) {
		return xrpc.NewError(http.StatusForbidden, "Forbidden", "%s requires the role %s, and the token of %s has the role %s", action, role, t.Name, t.Role)
	}
	return nil
}

// operator is the sender of a request to a Procedure.
type operator struct {
	token  validToken
	reason string
	clock  *commit.Clock
}

type operatorKey struct{}

// findOperator returns nil unless r is a request to a Procedure.
func findOperator(r *http.Request) *operator {
	sender, _ := r.Context().Value(operatorKey{}).(*operator)
	return sender
}

// IsOperatorRequest reports whether r is a request to a Procedure, which no credential of an account authorizes.
func IsOperatorRequest(r *http.Request) bool { return findOperator(r) != nil }

// GetOperatorName returns the name of the token with which a Procedure was called.
func GetOperatorName(r *http.Request) string { return findOperator(r).token.Name }

// RequireRole is for an action of a Procedure that needs a higher role than the method does.
func RequireRole(r *http.Request, role Role, action string) error {
	return findOperator(r).token.checkRole(role, action)
}

// RequireToken makes command take effect only if the named token of r has not been revoked by then. A client can delay
// its request's body for minutes. It does nothing for other requests.
func RequireToken(r *http.Request, command *state.Command) {
	if sender := findOperator(r); sender != nil && sender.token.row.Key != nil {
		command.Require(sender.token.row.Key, sender.token.row.Value)
	}
}
