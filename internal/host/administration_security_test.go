package host_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/moderation"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// hookedBody calls beforeRead when the handler first reads it.
type hookedBody struct {
	io.Reader
	beforeRead func()
}

func (b hookedBody) Read(buffer []byte) (int, error) {
	b.beforeRead()
	return b.Reader.Read(buffer)
}

// callWithDelayedBody calls beforeBody between the request's headers and its body.
func (f *fixture) callWithDelayedBody(token, method string, input any, beforeBody func()) *httptest.ResponseRecorder {
	encoded, err := json.Marshal(input)
	f.check(err)
	request := httptest.NewRequest(http.MethodPost, f.host.URL+xrpc.PathPrefix+method, hookedBody{strings.NewReader(string(encoded)), sync.OnceFunc(beforeBody)})
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	response := httptest.NewRecorder()
	f.host.Node.Router.ServeHTTP(response, request)
	return response
}

func TestTokenThatIsRevokedDuringARequestChangesNothing(t *testing.T) {
	f := newFixtureWithPassword(t)
	bob, root := f.host.CreateAccount("bob"), f.host.NewAdminClient()
	f.check(f.trySetTakedown(bob, true))
	f.reportAccount(f.alice)
	var invite struct{ Code string }
	f.check(root.Procedure(t.Context(), "com.atproto.server.createInviteCode", object{"useCount": 1}, &invite))
	const standard = "com.atproto.admin."
	inputs := map[string]object{
		standard + "updateAccountPassword":     {"did": f.alice.DID, "password": "another password"},
		standard + "updateAccountEmail":        {"account": f.alice.DID, "email": "other@example.test"},
		standard + "updateAccountHandle":       {"did": f.alice.DID, "handle": f.host.FormatHandle("other")},
		standard + "updateSubjectStatus":       {"subject": object{"did": f.alice.DID}, "takedown": object{"applied": true}},
		standard + "deleteAccount":             {"did": f.alice.DID},
		standard + "disableInviteCodes":        {"codes": []any{invite.Code}},
		"com.atproto.server.createInviteCode":  {"useCount": 1},
		"com.atproto.server.createInviteCodes": {"useCount": 1},
		moderation.MethodTakeDownAccounts:      {"accounts": []any{f.alice.DID}},
		moderation.MethodReinstateAccounts:     {"accounts": []any{bob.DID}},
		moderation.MethodDeleteAccounts:        {"accounts": []any{f.alice.DID}},
		moderation.MethodResolveReport:         {"subject": f.alice.DID},
	}
	for method, input := range inputs {
		response := f.callWithDelayedBody(f.createOperator("ada", administration.RoleAdmin).Token, method, input, func() {
			f.check(f.call(root, administration.MethodRevokeToken, object{"name": "ada"}))
		})
		if response.Code != http.StatusUnauthorized {
			t.Errorf("%s returned status %d and %s, expected 401", method, response.Code, response.Body)
		}
	}
	if entries := f.readAuditLog(root); slices.ContainsFunc(entries, func(entry string) bool { return strings.HasPrefix(entry, "ada ") }) {
		t.Errorf("the audit log is %q, expected no change by ada", entries)
	}
	if resolved := f.resolve(f.alice.DID); resolved.Handle != f.alice.Handle {
		t.Errorf("the directory has handle=%s, expected %s", resolved.Handle, f.alice.Handle)
	}
}

func TestFollowerKeepsTheHeadersThatConnectionNames(t *testing.T) {
	f, members := startMailboxGroup(t)
	moderator := f.createOperator("mod", administration.RoleModerator)
	moderator.Header = http.Header{"Connection": {"Authorization"}}
	for _, member := range members {
		moderator.BaseURL = member.URL
		f.check(f.call(moderator, "com.atproto.server.createInviteCode", object{"useCount": 1}))
	}
	if entries := f.readAuditLog(f.host.NewAdminClient()); !slices.Equal(entries[1:], slices.Repeat([]string{"mod create-invites"}, len(members))) {
		t.Errorf("the audit log is %q, expected one entry by mod for each member", entries)
	}
}

func TestForeignServiceGetsNoHeaderOfTheGroup(t *testing.T) {
	f, members := startMailboxGroup(t)
	client := f.nameService(func(w http.ResponseWriter, r *http.Request) {
		for name := range r.Header {
			if strings.HasPrefix(name, "Mumble-") {
				t.Errorf("%s has the header %s", r.URL.Path, name)
			}
		}
		w.Header().Set("Mumble-Not-Leader", "true") // A follower must not take that for the leader's refusal.
		_ = xrpc.WriteJSON(w, object{})
	})
	for _, member := range members {
		client.BaseURL = member.URL
		f.check(f.call(client, "app.bsky.notification.updateSeen", object{"seenAt": time.Now()}))
	}
}

func TestOperatorResetsAPasswordWhileTheCredentialsChange(t *testing.T) {
	f, store := newFixtureWithFaultyArchive(t)
	store.SetFault(objectstoretest.Fault{Delay: 500 * time.Millisecond}) // The reset reads the account before the change is applied.
	isProposed, changed := make(chan struct{}), make(chan error, 1)
	go func() {
		_, err := f.host.Service.GetBackend().Committer.Update(f.alice.DID, func(change *commit.Change) error {
			change.Account.Email = "hijacker@example.test"
			close(isProposed)
			return nil
		})
		changed <- err
	}()
	<-isProposed
	f.check(f.call(f.host.NewAdminClient(), "com.atproto.admin.updateAccountPassword", object{"did": f.alice.DID, "password": "the operator's password"}))
	f.check(<-changed)
	_, err := f.signIn(f.alice.Handle, "the operator's password")
	f.check(err)
}

func TestOnlyAnAdminActivatesAnAccount(t *testing.T) {
	f := newFixture(t)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	activation := object{"subject": object{"did": f.alice.DID}, "deactivated": object{"applied": false}}
	f.expectError(f.call(f.createOperator("mod", administration.RoleModerator), "com.atproto.admin.updateSubjectStatus", activation), "Forbidden")
	f.expectStatus(f.alice.DID, hostapi.StatusDeactivated)
	f.check(f.call(f.createOperator("ada", administration.RoleAdmin), "com.atproto.admin.updateSubjectStatus", activation))
	f.expectStatus(f.alice.DID, "")
}

func TestDisablingAnInviteIgnoresCaseAndRefusesAnUnknownCode(t *testing.T) {
	f := newFixture(t)
	root := f.host.NewAdminClient()
	var invite struct{ Code string }
	f.check(root.Procedure(t.Context(), "com.atproto.server.createInviteCode", object{"useCount": 1}, &invite))
	f.expectError(f.call(root, "com.atproto.admin.disableInviteCodes", object{"codes": []any{invite.Code[1:]}}), "InvalidInviteCode")
	for range 2 {
		f.check(f.call(root, "com.atproto.admin.disableInviteCodes", object{"codes": []any{strings.ToUpper(invite.Code)}}))
	}
	if listed := fmt.Sprint(f.query(root, "com.atproto.admin.getInviteCodes", nil)); !strings.Contains(listed, "disabled:true") {
		t.Errorf("getInviteCodes = %s, expected a disabled code", listed)
	}
}

func TestAuditLogHasAHandleChangeOnlyOnceItIsPublished(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	var isRefused atomic.Bool
	target, err := url.Parse(f.directory.URL)
	f.check(err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, "/did:") && isRefused.Load() {
			xrpc.WriteError(w, xrpc.InvalidRequest("the operation is refused"))
			return
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	f.host = hosttest.Start(t, proxy.URL)
	alice, root := f.host.CreateAccount("alice"), f.host.NewAdminClient()
	input := object{"did": alice.DID, "handle": f.host.FormatHandle("renamed")}
	isRefused.Store(true)
	if err, entries := f.call(root, "com.atproto.admin.updateAccountHandle", input), f.readAuditLog(root); err == nil || len(entries) > 0 {
		t.Errorf("error = %v, and the audit log is %q; expected an error and no entry", err, entries)
	}
	isRefused.Store(false)
	f.check(f.call(root, "com.atproto.admin.updateAccountHandle", input))
	if entries := f.readAuditLog(root); !slices.Equal(entries, []string{"root update-handle " + string(alice.DID)}) {
		t.Errorf("the audit log is %q, expected the change of the handle", entries)
	}
}

func TestRepeatedRevocationOfATokenWaitsForTheArchive(t *testing.T) {
	f, store := newFixtureWithFaultyArchive(t)
	f.createOperator("former", administration.RoleModerator)
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	for range 2 {
		f.expectUnavailable("revokeToken", f.call(f.host.NewAdminClient(), administration.MethodRevokeToken, object{"name": "former"}))
	}
}
