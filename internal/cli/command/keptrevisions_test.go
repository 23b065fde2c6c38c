package command

import (
	"net/http"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/testing/knownissue"
)

// expectMinRevs checks which minimum revisions a new view refuses.
func (u *movingUser) expectMinRevs(isLostByRev map[string]bool) {
	u.t.Helper()
	headRev, viewURL := u.createPost("last"), u.startView().URL
	u.waitForView(viewURL, headRev)
	for minRev, isLost := range isLostByRev {
		view := xrpc.Client{HTTP: u.directory.HTTP, BaseURL: viewURL, Header: http.Header{"Mumble-Min-Rev": {u.did + "=" + minRev}}}
		if err := view.Query(u.t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {u.did}}, nil); (err != nil) != isLost || isLost && !xrpc.HasErrorName(err, "NotYet") {
			u.t.Errorf("minRev=%s: error = %v, although isLost=%t", minRev, err, isLost)
		}
	}
}

func TestRecoveryToAStandardHostLosesOnlyTheRevisionsAfterItsBackup(t *testing.T) {
	u := startMovingUser(t)
	keptRev, directory, lostRev := u.createPost("kept"), u.takeBackup(), u.createPost("lost")
	u.expect(0, "is now", "account", "migrate", "--to", u.startStandardHost(), "--from-backup", directory, "--email", "alice@example.test")
	u.expectMinRevs(map[string]bool{keptRev: false, lostRev: true})
}

func TestRefusedRecoveryThatContinuesWithANewerBackupKeepsItsRevisions(t *testing.T) {
	u := startMovingUser(t)
	older, keptRev, newer, lostRev := u.takeBackup(), u.createPost("kept"), u.takeBackup(), u.createPost("lost")
	u.failRecoveryAtSignUp(older)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", newer)
	u.expectMinRevs(map[string]bool{keptRev: false, lostRev: true})
}

func TestSecondRecoveryFromOneBackupLosesOnlyTheRevisionsAfterIt(t *testing.T) {
	u := startMovingUser(t)
	keptRev, directory := u.createPost("kept"), u.takeBackup()
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", directory)
	lostRev, lastCopy := u.createPost("lost"), u.takeBackup()
	u.expect(0, "is now", "account", "migrate", "--to", u.startStandardHost(), "--from-backup", directory, "--email", "alice@example.test")
	u.expectMinRevs(map[string]bool{keptRev: false, lostRev: true})
	u.expect(exitFailure, "last copy", "account", "backup", lastCopy)
}

func TestRecoveryFromANewerBackupWithdrawsTheLossOfAnEarlierOne(t *testing.T) {
	for _, variant := range []string{"interrupted", "complete"} {
		t.Run(variant, func(t *testing.T) {
			u := startMovingUser(t)
			older, keptRev, newer, lostRev := u.takeBackup(), u.createPost("kept"), u.takeBackup(), u.createPost("lost")
			isLostByRev, hostURL := map[string]bool{keptRev: false, lostRev: true}, u.hosts[1].URL
			if variant == "interrupted" {
				u.interruptMigration(beforeImport, "--to", hostURL, "--from-backup", older)
			} else {
				u.expect(0, "is now", "account", "migrate", "--to", hostURL, "--from-backup", older)
				isLostByRev[u.createPost("on the second host")], hostURL = true, u.startStandardHost()
			}
			u.expect(0, "is now", "account", "migrate", "--to", hostURL, "--from-backup", newer, "--email", "alice@example.test")
			u.expectMinRevs(isLostByRev)
		})
	}
}

func TestKnownIssueViewKeepsALossThatASecondRecoveryHasUndone(t *testing.T) {
	u := startMovingUser(t)
	older, keptRev := u.takeBackup(), u.createPost("kept")
	u.createPost("also kept")
	newer := u.takeBackup()
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", older)
	rev, viewURL := u.createPost("on the second host"), u.startView().URL
	u.waitForView(viewURL, rev)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[2].URL, "--from-backup", newer)
	u.waitForView(viewURL, u.createPost("last"))
	view := xrpc.Client{HTTP: u.directory.HTTP, BaseURL: viewURL, Header: http.Header{"Mumble-Min-Rev": {u.did + "=" + keptRev}}}
	err := view.Query(t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {u.did}}, nil)
	if !xrpc.HasErrorName(err, "NotYet") {
		requireNoError(t, err)
	}
	knownissue.ExpectFailure(t, err)
}
