package command

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestRevisionLostInARestoreStaysLostAfterAMoveToAStandardHost(t *testing.T) {
	u := startMovingUser(t)
	rev, err := ids.ParseTID(u.createPost("before the restore"))
	requireNoError(t, err)
	lostRev, headRev := rev+1, u.createPost("after the restore")
	// The backup is that of a restored host. Unlike a recovery's loss, this one is not in the directory.
	directory := u.takeBackup()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "lost-revisions.json"), fmt.Appendf(nil, `[{"first":%q,"last":%[1]q}]`, lostRev), 0o600))
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", directory)
	u.expectLostRev(u.hosts[1].URL, lostRev.String())
	_, standardURL := hosttest.StartBehindProxy(t, u.directory.BaseURL, hosttest.RefuseExtensions)
	u.expect(0, "is now", "account", "migrate", "--to", standardURL, "--email", "alice@example.test")
	viewURL := u.startView().URL
	u.waitForView(viewURL, headRev)
	for minRev, isLost := range map[string]bool{rev.String(): false, lostRev.String(): true, headRev: false} {
		view := xrpc.Client{HTTP: u.directory.HTTP, BaseURL: viewURL, Header: http.Header{"Mumble-Min-Rev": {u.did + "=" + minRev}}}
		if err := view.Query(t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {u.did}}, nil); (err != nil) != isLost || isLost && !xrpc.HasErrorName(err, "NotYet") {
			t.Errorf("minRev=%s: error = %v, although isLost=%t", minRev, err, isLost)
		}
	}
}

func TestKnownIssueRecoveryChangesTheIdentityBeforeARefusedSignUp(t *testing.T) {
	u := startMovingUser(t)
	var hasRefused atomic.Bool
	u.hosts[1].Node.Router.AddGuard(func(r *http.Request) error { // An earlier release accepts no token of a rotation key.
		if strings.HasSuffix(r.URL.Path, ".createAccount") && !hasRefused.Swap(true) {
			return xrpc.NewError(http.StatusUnauthorized, "BadJwtSignature", "the token is not signed by the signing key")
		}
		return nil
	})
	u.expect(exitFailure, "not an email address", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", u.takeBackup(), "--email", "invalid")
	var violation error
	if hostURL := u.fetchIdentity().Host(); hostURL != u.hosts[0].URL {
		violation = fmt.Errorf("the directory names %s, which lacks the account", hostURL)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueUnreferencedBlobIsNotMoved(t *testing.T) {
	u := startMovingUser(t)
	blob, err := u.openApp(0).UploadBlob(t.Context(), "text/plain", backup.NewBody([]byte(blobContent)))
	requireNoError(t, err)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	_, err = u.openApp(1).CreateRecord(t.Context(), "com.example.file", map[string]any{"$type": "com.example.file", "file": blob})
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueFirstBackupWithAnAppPasswordLacksTheBirthDate(t *testing.T) {
	u := startMovingUser(t)
	u.putBirthDate()
	u.signInWithAppPassword()
	preferences, err := backup.Backup{Directory: u.takeBackup()}.ReadPreferences()
	requireNoError(t, err)
	var violation error
	if !strings.Contains(fmt.Sprintf("%s", preferences.Items), birthDate) {
		violation = fmt.Errorf("the backup has the preferences %s", preferences.Items)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueRecoveryFromAnExportActivatesADeactivatedAccount(t *testing.T) {
	u, exportPath := startMovingUser(t), filepath.Join(t.TempDir(), "alice.car")
	requireNoError(t, u.openApp(0).Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	u.expect(0, "verified", "account", "export", exportPath)
	requireNoError(t, u.hosts[0].Stop())
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", exportPath)
	status, err := u.hosts[1].API.GetRepoStatus(t.Context(), ids.DID(u.did))
	requireNoError(t, err)
	var violation error
	if status.Active {
		violation = errors.New("the account is active")
	}
	knownissue.ExpectFailure(t, violation)
}
