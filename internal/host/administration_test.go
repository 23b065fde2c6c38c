package host_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/api/atproto"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/moderation"
	"mumble.social/mumble/internal/host/state"
)

// createOperator returns a client of f.host with a new named token.
func (f *fixture) createOperator(name string, role administration.Role) xrpc.Client {
	f.Helper()
	client, token := f.host.NewAdminClient(), administration.Token{Name: name, Role: role}
	f.check(client.Procedure(f.Context(), administration.MethodCreateToken, token, &token))
	client.Token = token.Secret
	return client
}

// readAuditLog returns each entry as its operator, action, subject and reason. It reads pages of two.
func (f *fixture) readAuditLog(client xrpc.Client) (entries []string) {
	f.Helper()
	for params := (url.Values{"limit": {"2"}}); ; {
		var page administration.AuditPage
		f.check(client.Query(f.Context(), administration.MethodListAuditLog, params, &page))
		for _, entry := range page.Entries {
			entries = append(entries, strings.Join(strings.Fields(fmt.Sprintln(entry.Operator, entry.Action, entry.Subject, entry.Reason)), " "))
		}
		if params.Set("cursor", page.Cursor); page.Cursor == "" {
			return entries
		}
	}
}

func TestEachRoleCanCallOnlyItsMethods(t *testing.T) {
	f := newFixture(t)
	clients := []xrpc.Client{
		f.createOperator("vera", administration.RoleViewer), f.createOperator("mod", administration.RoleModerator),
		f.createOperator("ada", administration.RoleAdmin), f.host.NewAdminClient(),
	}
	const standard, extension = "com.atproto.admin.", "social.mumble.admin."
	methodsByRole := [][]string{
		{standard + "getAccountInfo", standard + "getAccountInfos", standard + "searchAccounts", standard + "getSubjectStatus",
			extension + "listAccounts", extension + "listReports", extension + "listAuditLog"},
		{standard + "updateSubjectStatus", standard + "sendEmail", standard + "getInviteCodes", standard + "disableInviteCodes", "com.atproto.server.createInviteCode",
			"com.atproto.server.createInviteCodes", extension + "takeDownAccounts", extension + "reinstateAccounts", extension + "resolveReport"},
		{standard + "updateAccountEmail", standard + "updateAccountHandle", standard + "updateAccountPassword", standard + "deleteAccount", extension + "deleteAccounts"},
		{extension + "createToken", extension + "revokeToken", extension + "listTokens"},
	}
	procedures := f.host.Node.Router.ListPostRoutes()
	call := func(client xrpc.Client, method string) error {
		if slices.Contains(procedures, method) {
			return f.call(client, method, object{})
		}
		return client.Query(t.Context(), method, nil, nil)
	}
	forged := clients[2]
	forged.Token += "X"
	for requiredIndex, methods := range methodsByRole {
		for _, method := range methods {
			for index, client := range clients {
				if err := call(client, method); xrpc.HasErrorName(err, "Forbidden") != (index < requiredIndex) || xrpc.HasErrorName(err, "AuthenticationRequired") {
					t.Errorf("%s with the role at index %d: error = %v; the required role has index %d", method, index, err, requiredIndex)
				}
			}
			for _, client := range []xrpc.Client{forged, f.alice.Client, f.host.API.XRPC} {
				f.expectError(call(client, method), "AuthenticationRequired")
			}
		}
	}
	for _, method := range []string{extension + "getBackup", extension + "removeMember"} {
		f.expectError(call(clients[2], method), "AuthenticationRequired")
	}
	f.expectError(f.call(clients[3], administration.MethodCreateToken, object{"name": "MOD", "role": "viewer"}), "TokenExists")
	for _, input := range []object{{"name": "root", "role": "viewer"}, {"name": "eve", "role": "root"}, {"name": "a:b", "role": "viewer"}} {
		f.expectError(f.call(clients[3], administration.MethodCreateToken, input), "InvalidRequest")
	}
}

func TestNamedTokenAndAuditLogWorkOnEveryMember(t *testing.T) {
	f, members := startMailboxGroup(t)
	moderator, expected := f.createOperator("mod", administration.RoleModerator), []string{"root create-token mod"}
	for index, member := range members {
		reason := fmt.Sprintf("spam wave №%d", index)
		moderator.BaseURL, moderator.Header = member.URL, http.Header{administration.ReasonHeader: {url.PathEscape(reason)}}
		for _, method := range []string{moderation.MethodTakeDownAccounts, moderation.MethodTakeDownAccounts, moderation.MethodReinstateAccounts} {
			f.check(f.call(moderator, method, moderation.Batch{Accounts: []string{f.alice.Handle}}))
		}
		expected = append(expected, fmt.Sprint("mod takedown ", f.alice.DID, " ", reason), fmt.Sprint("mod reinstate ", f.alice.DID, " ", reason))
	}
	f.check(f.call(f.host.NewAdminClient(), administration.MethodRevokeToken, object{"name": "mod"}))
	for _, member := range members {
		moderator.BaseURL = member.URL
		f.expectError(f.call(moderator, moderation.MethodTakeDownAccounts, moderation.Batch{Accounts: []string{f.alice.Handle}}), "AuthenticationRequired")
		if actual := f.readAuditLog(member.NewAdminClient()); !slices.Equal(actual, append(expected, "root revoke-token mod")) {
			t.Errorf("the audit log of %s is %q, expected %q and the revocation", member.URL, actual, expected)
		}
	}
}

func TestStandardAdministrationMethods(t *testing.T) {
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.LocalMailbox = true })
	f.host.HostConfig.OpenSignup = false
	f.host.Restart()
	admin := f.createOperator("ada", administration.RoleAdmin)
	var created atproto.ServerCreateInviteCodes_Output
	f.check(admin.Procedure(t.Context(), "com.atproto.server.createInviteCodes", atproto.ServerCreateInviteCodes_Input{CodeCount: 3, UseCount: 1}, &created))
	used, disabled := created.Codes[0].Codes[0], created.Codes[0].Codes[1]
	bob, err := f.signUp(object{"handle": f.host.FormatHandle("bob"), "inviteCode": used})
	f.check(err)
	did, handle := string(bob.DID), f.host.FormatHandle("robert")
	f.check(f.call(admin, "com.atproto.admin.disableInviteCodes", atproto.AdminDisableInviteCodes_Input{Codes: []string{disabled}}))
	f.check(f.call(admin, "com.atproto.admin.updateAccountEmail", atproto.AdminUpdateAccountEmail_Input{Account: bob.Handle, Email: "Bob@Example.Test"}))
	f.check(f.call(admin, "com.atproto.admin.updateAccountHandle", atproto.AdminUpdateAccountHandle_Input{Did: did, Handle: handle}))
	f.expectError(f.call(admin, "com.atproto.admin.updateAccountHandle", atproto.AdminUpdateAccountHandle_Input{Did: did, Handle: f.alice.Handle}), "HandleNotAvailable")
	f.check(f.call(admin, "com.atproto.admin.sendEmail", atproto.AdminSendEmail_Input{RecipientDid: did, Content: "a warning"}))
	f.check(f.call(admin, "com.atproto.admin.updateAccountPassword", atproto.AdminUpdateAccountPassword_Input{Did: did, Password: "a password"}))
	if resolved := f.resolve(bob.DID); resolved.Handle != handle {
		t.Errorf("the directory has handle=%s, expected %s", resolved.Handle, handle)
	}

	var found atproto.AdminSearchAccounts_Output
	f.check(admin.Query(t.Context(), "com.atproto.admin.searchAccounts", url.Values{"email": {"bob@example.test"}}, &found))
	if len(found.Accounts) != 1 || found.Accounts[0].Handle != handle || found.Accounts[0].InvitedBy.Code != used || found.Accounts[0].InvitedBy.CreatedBy != "ada" {
		t.Errorf("searchAccounts = %+v, expected %s with the invite %s of ada", found.Accounts, handle, used)
	}
	var invites atproto.AdminGetInviteCodes_Output
	f.check(admin.Query(t.Context(), "com.atproto.admin.getInviteCodes", url.Values{"sort": {"usage"}}, &invites))
	for index, invite := range invites.Codes {
		if invite.Disabled != (invite.Code == disabled) || (invite.Code == used) != (index == 0) || (len(invite.Uses) == 1) != (index == 0) || len(invites.Codes) != 3 {
			t.Errorf("the invite at index %d of %d is %+v; %s is used, and %s disabled", index, len(invites.Codes), invite, used, disabled)
		}
	}
	f.check(f.call(admin, "com.atproto.admin.deleteAccount", atproto.AdminDeleteAccount_Input{Did: did}))
	var infos atproto.AdminGetAccountInfos_Output
	f.check(admin.Query(t.Context(), "com.atproto.admin.getAccountInfos", url.Values{"dids": {did, string(f.alice.DID)}}, &infos))
	if len(infos.Infos) != 1 || infos.Infos[0].Handle != f.alice.Handle {
		t.Errorf("getAccountInfos = %+v, expected only %s", infos.Infos, f.alice.Handle)
	}
	f.expectError(admin.Query(t.Context(), "com.atproto.admin.getAccountInfo", url.Values{"did": {did}}, nil), "RepoNotFound")
	if signup, err := f.host.Service.GetBackend().Store.ReadSignup(bob.DID); signup != (state.Signup{}) || err != nil {
		t.Errorf("the deleted account has the signup %+v, with error %v", signup, err)
	}
	expected := []string{"root create-token ada", "ada create-invites", "ada disable-invites"}
	for _, action := range []string{"update-email", "update-handle", "send-email", "reset-password", "delete-account"} {
		expected = append(expected, "ada "+action+" "+did)
	}
	if actual := f.readAuditLog(admin); !slices.Equal(actual, expected) {
		t.Errorf("the audit log is %q, expected %q", actual, expected)
	}
}

func TestSelectionOfAccounts(t *testing.T) {
	f := newFixture(t)
	admin, store := f.host.NewAdminClient(), f.host.Service.GetBackend().Store
	accounts := make(map[string]*hosttest.Account)
	for _, signup := range [][2]string{{"promo1", "203.0.113.7"}, {"promo2", "2001:db8:1:2::9"}, {"carol", "203.0.114.7"}} {
		account, client := new(hosttest.Account), f.host.API.XRPC
		client.Header = http.Header{"X-Forwarded-For": {signup[1]}}
		input := object{"handle": f.host.FormatHandle(signup[0]), "email": signup[0] + "@" + signup[0][:5] + ".test"}
		f.check(client.Procedure(t.Context(), "com.atproto.server.createAccount", input, account))
		accounts[signup[0]] = account
	}
	f.check(f.call(admin, "com.atproto.admin.updateSubjectStatus",
		hostapi.SubjectStatus{Subject: hostapi.Subject{DID: accounts["promo1"].Handle}, Takedown: &hostapi.StatusFlag{Applied: true, Ref: "first"}}))
	f.check(f.call(admin, moderation.MethodTakeDownAccounts, moderation.Batch{Accounts: []string{accounts["promo1"].Handle, accounts["promo2"].Handle}, Ref: "second"}))
	middle, err := store.ReadSignup(accounts["promo2"].DID)
	f.check(err)
	expectSelection := func(query, expected string) {
		t.Helper()
		params, err := url.ParseQuery(query + "&limit=1")
		f.check(err)
		var names []string
		for page := (moderation.AccountPage{Cursor: "did"}); page.Cursor != ""; params.Set("cursor", page.Cursor) {
			page = moderation.AccountPage{}
			f.check(admin.Query(t.Context(), moderation.MethodListAccounts, params, &page))
			for _, account := range page.Accounts {
				names = append(names, strings.Split(account.Handle, ".")[0])
			}
		}
		if slices.Sort(names); strings.Join(names, " ") != expected {
			t.Errorf("%s selects %q, expected %s", query, names, expected)
		}
	}
	for query, expected := range map[string]string{
		"": "alice carol promo1 promo2", "status=active": "alice carol", "handle=@PROMO*": "promo1 promo2", "email=*": "carol promo1 promo2",
		"email=*@promo.test&takedownRef=second": "promo2", "takedownRef=first": "promo1", "inviteCode=unused": "",
		"signupNetwork=203.0.113.0/24": "promo1", "signupNetwork=2001:db8:1:2::9&signupNetwork=203.0.114.7": "carol promo2",
		"createdAfter=" + middle.CreatedAt.Format(time.RFC3339Nano):  "carol promo2",
		"createdBefore=" + middle.CreatedAt.Format(time.RFC3339Nano): "alice promo1",
	} {
		expectSelection(query, expected)
	}
	// Each of these would select every account if it were ignored.
	for _, query := range []string{"inviteCode=", "takedownRef=+", "created=today", "createdAfter=today", "createdAfter=0001-01-01T00:00:00Z", "signupNetwork=203.0.113", "status=spam", "handle=["} {
		params, _ := url.ParseQuery(query)
		f.expectError(admin.Query(t.Context(), moderation.MethodListAccounts, params, nil), "InvalidRequest")
	}
	f.check(store.EraseSignupAddresses(t.Context(), middle.CreatedAt.Add(state.SignupAddressRetention)))
	expectSelection("signupNetwork=0.0.0.0/0&signupNetwork=::/0", "carol promo2")
	expectSelection("createdAfter=2000-01-01T00:00:00Z", "alice carol promo1 promo2")
}

func TestCertificatesAreApprovedOnlyForHandles(t *testing.T) {
	f := newFixture(t)
	for name, expected := range map[string]int{
		strings.ToUpper(f.alice.Handle): http.StatusOK, f.host.FormatHandle("mumble-doctor"): http.StatusOK,
		f.host.FormatHandle("nobody"): http.StatusNotFound, "example.test": http.StatusNotFound, "": http.StatusNotFound,
	} {
		response, err := f.host.API.XRPC.HTTP.Get(f.host.URL + "/tls-check?domain=" + name)
		f.check(err)
		if xrpc.DiscardBody(response); response.StatusCode != expected {
			t.Errorf("domain=%q has status %d, expected %d", name, response.StatusCode, expected)
		}
	}
}
