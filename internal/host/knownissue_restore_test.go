package host_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/knownissue"
)

// No relay has a copy of a blob.
func TestKnownIssueRestoreLosesBlobsSinceTheBackup(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	params := f.referenceBlob(f.alice, "key", "text/plain", []byte("content"))
	f.restore()
	_, err := f.download(f.host.API.XRPC, "com.atproto.sync.getBlob", params)
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueRestoreLosesReportsSinceTheBackup(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.saveBackup()
	subject := object{"$type": "com.atproto.admin.defs#repoRef", "did": f.alice.DID}
	f.check(f.call(f.alice.Client, "com.atproto.moderation.createReport", object{"reasonType": "com.atproto.moderation.defs#reasonSpam", "subject": subject}))
	f.restore()
	var violation error
	if reports, _ := f.query(f.host.NewAdminClient(), "social.mumble.admin.listReports", nil)["reports"].([]any); len(reports) != 1 {
		violation = fmt.Errorf("the host has %d reports, expected 1", len(reports))
	}
	knownissue.ExpectFailure(t, violation)
}

// An earlier seal is authentic, and nothing that the only relay returns contradicts it.
func TestKnownIssueOnlyRelayCanWithholdAPasswordChange(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": testPassword})
	f.saveBackup()
	f.callAsAdministrator("updateAccountPassword", object{"did": f.alice.DID, "password": testPassword + " later"})
	f.intercept.Store(new(func(w http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, hostapi.MethodListSeals) && xrpc.WriteJSON(w, hostapi.SealList{Seals: []hostapi.ListedSeal{}}) == nil
	}))
	f.restore()
	var violation error
	if _, err := f.signIn(f.alice.Handle, testPassword); err == nil {
		violation = errors.New("the replaced password signs in")
	}
	knownissue.ExpectFailure(t, violation)
}
