package command

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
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
