package host_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/moderation"
)

func TestViewerSeesOnlyFingerprintsOfInviteCodes(t *testing.T) {
	f := newFixture(t)
	f.host.HostConfig.OpenSignup = false
	f.host.Restart()
	viewer, moderator := f.createOperator("vera", administration.RoleViewer), f.createOperator("mod", administration.RoleModerator)
	signUpWithNewCode := func(name string) (did, code string) {
		var created struct{ Code string }
		f.check(moderator.Procedure(t.Context(), "com.atproto.server.createInviteCode", object{"useCount": 5}, &created))
		account, err := f.signUp(object{"handle": f.host.FormatHandle(name), "inviteCode": created.Code})
		f.check(err)
		return string(account.DID), created.Code
	}
	did, code := signUpWithNewCode("bob")
	signUpWithNewCode("carol")
	fingerprint := administration.ComputeInviteFingerprint(code)
	moderator.Header = http.Header{administration.ReasonHeader: {url.PathEscape("leaked\n" + strings.ToUpper(code))}}
	f.check(f.call(moderator, moderation.MethodTakeDownAccounts, moderation.Batch{Accounts: []string{did}, Ref: "wave-" + code}))
	f.check(f.call(f.alice.Client, "com.atproto.moderation.createReport", object{
		"reasonType": "com.atproto.moderation.defs#reasonSpam", "reason": "<sells" + code + code + "s", "subject": hostapi.Subject{Type: hostapi.RepoSubjectType, DID: did},
	}))

	for method, params := range map[string]url.Values{
		"com.atproto.admin.getAccountInfo": {"did": {did}}, "com.atproto.admin.getAccountInfos": {"dids": {did}}, "com.atproto.admin.searchAccounts": nil,
		"com.atproto.admin.getSubjectStatus": {"did": {did}}, moderation.MethodListAccounts: nil, moderation.MethodListReports: nil, administration.MethodListAuditLog: nil,
	} {
		var redacted, complete json.RawMessage
		f.check(viewer.Query(t.Context(), method, params, &redacted))
		f.check(moderator.Query(t.Context(), method, params, &complete))
		codeCount := strings.Count(strings.ToLower(string(complete)), code)
		if codeCount == 0 || strings.Contains(strings.ToLower(string(redacted)), code) || strings.Count(string(redacted), fingerprint) != codeCount {
			t.Errorf("%s gives a viewer %s and a moderator %s; expected fingerprint=%s and code=%s respectively", method, redacted, complete, fingerprint, code)
		}
	}
	for _, invite := range []string{code, fingerprint} {
		var page moderation.AccountPage
		f.check(viewer.Query(t.Context(), moderation.MethodListAccounts, url.Values{"inviteCode": {invite}}, &page))
		if len(page.Accounts) != 1 || string(page.Accounts[0].DID) != did || page.Accounts[0].InviteCode != fingerprint {
			t.Errorf("inviteCode=%s selects %+v, expected only %s with fingerprint=%s", invite, page.Accounts, did, fingerprint)
		}
	}
	f.expectError(f.call(f.host.API.XRPC, createAccount, object{"handle": f.host.FormatHandle("dave"), "inviteCode": fingerprint}), "InvalidInviteCode")
	f.check(f.call(moderator, "com.atproto.admin.disableInviteCodes", object{"codes": []string{fingerprint}}))
	f.expectError(f.call(f.host.API.XRPC, createAccount, object{"handle": f.host.FormatHandle("dave"), "inviteCode": code}), "InvalidInviteCode")
}

func TestAuditLogNamesADisabledInviteCodeByItsFingerprint(t *testing.T) {
	f := newFixture(t)
	admin := f.newAdminClient(f.host)
	var invite struct{ Code string }
	f.check(admin.Procedure(t.Context(), "com.atproto.server.createInviteCode", object{"useCount": 1}, &invite))
	f.callAsAdministrator("disableInviteCodes", object{"codes": []string{invite.Code}})
	var page administration.AuditPage
	f.check(admin.Query(t.Context(), administration.MethodListAuditLog, nil, &page))
	if detail := page.Entries[len(page.Entries)-1].Detail; !strings.Contains(detail, administration.ComputeInviteFingerprint(invite.Code)) || strings.Contains(detail, invite.Code) {
		t.Errorf("Detail = %q, expected only the code's fingerprint", detail)
	}
}
