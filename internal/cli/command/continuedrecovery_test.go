package command

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func (u *movingUser) startStandardHost() (hostURL string) {
	_, hostURL = hosttest.StartBehindProxy(u.t, u.directory.BaseURL, hosttest.RefuseExtensions)
	return hostURL
}

// failRecoveryAtSignUp leaves the identity with the old host and an interim key.
func (u *movingUser) failRecoveryAtSignUp(backupDirectory string) {
	u.expect(exitFailure, "not an email address", "account", "migrate", "--to", u.startStandardHost(), "--from-backup", backupDirectory, "--email", "invalid")
}

func (u *movingUser) expectActive(hostIndex int, isExpected bool) {
	u.t.Helper()
	if status, err := u.hosts[hostIndex].API.GetRepoStatus(u.t.Context(), ids.DID(u.did)); err != nil || status.Active != isExpected {
		u.t.Errorf("status = %+v, error = %v, expected active=%t", status, err, isExpected)
	}
}

func (u *movingUser) deactivate() {
	requireNoError(u.t, u.openApp(0).Procedure(u.t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
}

// startLaggingView returns the URL of a view that serves the current export for good, since it learns of no later operation.
func (u *movingUser) startLaggingView() string {
	export, err := u.hosts[0].API.GetRepo(u.t.Context(), ids.DID(u.did))
	requireNoError(u.t, err)
	defer export.Close()
	content, err := io.ReadAll(export)
	requireNoError(u.t, err)
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".getRepo") {
			_, _ = w.Write(content)
		} else {
			w.WriteHeader(http.StatusNotImplemented)
		}
	}))
	u.t.Cleanup(view.Close)
	return view.URL
}

func (u *movingUser) waitUntilWithheld(viewURL string) {
	daemontest.WaitUntil(u.t, "the view withholds the account", func() error {
		heads, err := hostapi.NewClient(u.directory.HTTP, viewURL).GetHeads(u.t.Context(), []ids.DID{ids.DID(u.did)})
		if err == nil && heads[0].Status != hostapi.StatusDesynchronized {
			err = fmt.Errorf("status = %q", heads[0].Status)
		}
		return err
	})
}

// The second device does not know the refused host, so it cannot derive the interim key.
func TestContinuedRecoveryFailsOnlyIfAWithholdingViewHasALaterRevision(t *testing.T) {
	u := startMovingUser(t)
	older, viewURL, laterRev := u.takeBackup(), u.startView().URL, u.createPost("second")
	newer, device := u.takeBackup(), u.copyDevice()
	u.waitForView(viewURL, laterRev)
	requireNoError(t, u.hosts[0].Stop())
	u.failRecoveryAtSignUp(older)
	u.waitUntilWithheld(viewURL)
	arguments := []string{"account", "migrate", "--to", u.hosts[1].URL, "--from-view", viewURL, "--from-backup"}
	device.expect(exitFailure, "has revision "+laterRev, append(arguments, older)...)
	device.expect(0, "is now", append(arguments, newer)...)
	u.expectPosts(1, "first", "second")
	u.expectActive(1, true)
}

func TestContinuedRecoveryDownloadsFromAViewThatHasTheInterimKey(t *testing.T) {
	for _, variant := range []string{"to another host", "on another device"} {
		t.Run(variant, func(t *testing.T) {
			u := startMovingUser(t)
			directory, view, device, refusingURL := u.takeBackup(), u.startView(), u.copyDevice(), u.startStandardHost()
			u.waitForView(view.URL, u.createPost("second"))
			requireNoError(t, u.hosts[0].Stop())
			u.expect(exitFailure, "not an email address", "account", "migrate", "--to", refusingURL, "--from-backup", directory, "--email", "invalid")
			u.waitUntilWithheld(view.URL)
			if _, err := hostapi.NewClient(u.directory.HTTP, view.URL).GetRepo(t.Context(), ids.DID(u.did)); err == nil {
				t.Error("the view exports the account without a token")
			}
			hostURL := refusingURL
			if variant == "to another host" {
				device, hostURL = u.userShell, u.hosts[1].URL
			}
			device.expect(0, "is now", "account", "migrate", "--to", hostURL, "--from-backup", directory, "--from-view", view.URL, "--email", "alice@example.test")
			var output struct{ Records []any }
			params := url.Values{"repo": {u.did}, "collection": {"app.bsky.feed.post"}}
			requireNoError(t, xrpc.Client{HTTP: u.directory.HTTP, BaseURL: hostURL}.Query(t.Context(), "com.atproto.repo.listRecords", params, &output))
			if len(output.Records) != 2 {
				t.Errorf("posts = %v, expected the backup's and the view's", output.Records)
			}
		})
	}
}

func TestContinuedRecoveryKeepsADeactivationThatARebootedViewCannotConfirm(t *testing.T) {
	u := startMovingUser(t)
	view := u.startView()
	u.waitForView(view.URL, u.createPost("second"))
	directory := u.takeBackup()
	u.deactivate()
	daemontest.WaitUntil(t, "the view has the deactivation", func() error {
		heads, err := hostapi.NewClient(u.directory.HTTP, view.URL).GetHeads(t.Context(), []ids.DID{ids.DID(u.did)})
		if err == nil && (heads[0].Status != hostapi.StatusDeactivated || heads[0].Rev == 0) {
			err = fmt.Errorf("head = %+v", heads[0].Head)
		}
		return err
	})
	requireNoError(t, u.hosts[0].Stop())
	requireNoError(t, view.Stop())
	u.failRecoveryAtSignUp(directory)
	view.SimulateReboot()
	view.Start()
	u.waitUntilWithheld(view.URL)
	u.expect(0, "stays deactivated", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", directory, "--from-view", view.URL)
	u.expectActive(1, false)
}

func TestContinuedRecoveryReadsANewlyNamedView(t *testing.T) {
	for _, variant := range []string{"with the backup", "alone", "on another device"} {
		t.Run(variant, func(t *testing.T) {
			u := startMovingUser(t)
			directory, device := u.takeBackup(), u.userShell
			u.createPost("second")
			viewURL := u.startLaggingView()
			arguments := []string{"account", "migrate", "--to", u.hosts[1].URL, "--from-view", viewURL}
			if variant == "with the backup" {
				arguments = append(arguments, "--from-backup", directory)
			} else if variant == "on another device" {
				device = u.copyDevice()
			}
			requireNoError(t, u.hosts[0].Stop())
			u.failRecoveryAtSignUp(directory)
			device.expect(0, "is now", arguments...)
			u.expectPosts(1, "first", "second")
		})
	}
}

func TestRecoveryToTheRevokedHostMakesItWritable(t *testing.T) {
	u := startMovingUser(t)
	directory, device := u.takeBackup(), u.copyDevice()
	u.failRecoveryAtSignUp(directory)
	device.expect(exitFailure, "unfinished recovery", "account", "migrate", "--to", u.hosts[0].URL)
	device.expect(exitFailure, "unfinished recovery", "account", "migrate", "--to", u.hosts[1].URL)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[0].URL, "--from-backup", directory)
	u.waitForView(u.startView().URL, u.createPost("second"))
	u.expectPosts(0, "first", "second")
}

func TestRecoveryToTheRevokedHostSavesItsLaterWrites(t *testing.T) {
	u := startMovingUser(t)
	directory := u.takeBackup()
	u.createPost("second")
	u.failRecoveryAtSignUp(directory)
	u.expect(exitFailure, "newer copy", "account", "migrate", "--to", u.hosts[0].URL, "--from-backup", directory)
	retained, err := filepath.Glob(filepath.Join(u.configDirectory, "migrations", "*-retained"))
	requireNoError(t, err)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[0].URL, "--from-backup", retained[0])
	u.createPost("third")
	u.expectPosts(0, "first", "second", "third")
}

func TestRecoveryKeepsADeactivationThatOnlyAViewReports(t *testing.T) {
	u := startMovingUser(t)
	viewURL := u.startView().URL
	directory := u.takeBackup()
	u.deactivate()
	daemontest.WaitUntil(t, "the view has the deactivation", func() error {
		err := xrpc.Client{HTTP: u.directory.HTTP, BaseURL: viewURL}.Query(t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {u.did}}, nil)
		if xrpc.HasErrorName(err, "AccountDeactivated") {
			return nil
		}
		return fmt.Errorf("error = %v", err)
	})
	requireNoError(t, u.hosts[0].Stop())
	u.expect(0, "stays deactivated", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", directory, "--from-view", viewURL)
	u.expectActive(1, false)
}

func TestDownloadOfTheSameRevisionDoesNotOverrideTheDeactivationOfAnExport(t *testing.T) {
	u, exportPath := startMovingUser(t), filepath.Join(t.TempDir(), "alice.car")
	u.interruptMigration(beforeCreation, "--to", u.hosts[1].URL)
	u.deactivate()
	u.expect(0, "verified", "account", "export", exportPath)
	u.expect(0, "stays deactivated", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", exportPath)
	u.expectActive(1, false)
}

func TestLaterExportOfAViewReplacesTheStatusOfAnEarlierOne(t *testing.T) {
	u, exportPath := startMovingUser(t), filepath.Join(t.TempDir(), "alice.car")
	u.deactivate()
	u.expect(0, "verified", "account", "export", exportPath)
	requireNoError(t, u.openApp(0).Procedure(t.Context(), "com.atproto.server.activateAccount", nil, nil))
	u.createPost("second")
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", exportPath, "--from-view", u.startView().URL)
	u.expectActive(1, true)
}

func TestLostRevisionsTravelWithAnExport(t *testing.T) {
	u, exportPath := startMovingUser(t), filepath.Join(t.TempDir(), "alice.car")
	lostRev := u.losePost(func() {})
	u.expect(0, "verified", "account", "export", exportPath)
	u.expect(0, "verified", "account", "export", exportPath)
	// Another tool imports the file as it is.
	content, err := os.ReadFile(exportPath)
	requireNoError(t, err)
	requireNoError(t, u.openApp(1).Procedure(t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	requireNoError(t, backup.CallInOrder(t.Context(), u.openApp(1), "com.atproto.repo.importRepo", "application/vnd.ipld.car", backup.NewBody(content), nil))
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[2].URL, "--from-backup", exportPath)
	u.expectLostRev(u.hosts[2].URL, lostRev)
}

func TestRepeatedUploadOfADeletedRecordsBlobMoves(t *testing.T) {
	u := startMovingUser(t)
	app := u.openApp(0)
	upload := func() map[string]any {
		blob, err := app.UploadBlob(t.Context(), "text/plain", backup.NewBody([]byte(blobContent)))
		requireNoError(t, err)
		return map[string]any{"$type": "com.example.file", "file": blob}
	}
	created, err := app.CreateRecord(t.Context(), "com.example.file", upload())
	requireNoError(t, err)
	upload()
	if blobs, err := backup.ListUnreferencedBlobs(t.Context(), app); err != nil || len(blobs) > 0 {
		t.Errorf("unreferenced blobs = %v, error = %v, expected none while the record exists", blobs, err)
	}
	_, err = app.DeleteRecord(t.Context(), created.URI)
	requireNoError(t, err)
	record := upload()
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	_, err = u.openApp(1).CreateRecord(t.Context(), "com.example.file", record)
	requireNoError(t, err)
}

func TestUploadMovesIfTheRecordWithItsContentIsDeletedLater(t *testing.T) {
	u := startMovingUser(t)
	app := u.openApp(0)
	upload := func(content string) map[string]any {
		blob, err := app.UploadBlob(t.Context(), "text/plain", backup.NewBody([]byte(content)))
		requireNoError(t, err)
		return map[string]any{"$type": "com.example.file", "file": blob}
	}
	records := make(map[bool]map[string]any)
	for isRepeated, content := range map[bool]string{true: "uploaded twice", false: "uploaded once"} {
		records[isRepeated] = upload(content)
		created, err := app.CreateRecord(t.Context(), "com.example.file", records[isRepeated])
		if requireNoError(t, err); isRepeated {
			upload(content)
		}
		_, err = app.DeleteRecord(t.Context(), created.URI)
		requireNoError(t, err)
	}
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	_, err := u.openApp(1).CreateRecord(t.Context(), "com.example.file", records[true])
	requireNoError(t, err)
	if _, err := u.openApp(1).CreateRecord(t.Context(), "com.example.file", records[false]); !client.HasErrorName(err, "BlobNotFound") {
		t.Errorf("the blob of a deleted record has moved: error = %v, expected BlobNotFound", err)
	}
}

func TestOldHostRefusesUploadsFromItsFenceOn(t *testing.T) {
	u := startMovingUser(t)
	app := u.openApp(0)
	expectRefusal := func() {
		if _, err := app.UploadBlob(t.Context(), "text/plain", backup.NewBody([]byte(blobContent))); !client.HasErrorName(err, "AccountMigrated") {
			t.Errorf("uploadBlob: error = %v, expected AccountMigrated", err)
		}
	}
	u.interruptMigration(beforePublication, "--to", u.hosts[1].URL)
	expectRefusal()
	u.expect(0, "stays", "account", "migrate", "--abort")
	blobCID := u.postBlob(0)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	expectRefusal()
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[0].URL)
	u.expectBlob(0, blobCID)
}

func TestDeletionNamesTheOtherHostsOfTheAccount(t *testing.T) {
	u := startMovingUser(t)
	for _, host := range u.hosts[1:] {
		u.expect(0, "is now", "account", "migrate", "--to", host.URL)
	}
	u.expect(0, "stays on "+u.hosts[2].URL, "account", "delete", u.did, "--host", u.hosts[1].URL)
	output := u.expect(0, "account delete "+u.did+" --host "+u.hosts[0].URL, "account", "delete", u.did)
	if strings.Contains(output, "--host "+u.hosts[2].URL) || strings.Contains(output, "stays on") {
		t.Errorf("output = %q, expected it to name only the former hosts", output)
	}
}

func TestContinuedRecoveryMovesThePreferencesOfANewerBackup(t *testing.T) {
	u := startMovingUser(t)
	u.putInterest(0, "birds")
	older := u.takeBackup()
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	u.createPost("second")
	u.putInterest(1, "fish")
	newer := u.takeBackup()
	u.interruptMigration(beforeImport, "--to", u.hosts[0].URL, "--from-backup", older)
	u.expect(0, "is now", "account", "migrate", "--from-backup", newer)
	u.expectPosts(0, "first", "second")
	u.expectInterest(0, "fish")
}

func TestMoveWithAnAppPasswordFailsBeforeItChangesAnything(t *testing.T) {
	u := startMovingUser(t)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	var created struct{ Password string }
	requireNoError(t, u.openApp(1).Procedure(t.Context(), "com.atproto.server.createAppPassword", map[string]string{"name": "app"}, &created))
	u.expect(0, "Signed in", "account", "login", u.did, "--password", created.Password)
	u.expect(exitFailure, "with the account's own password", "account", "migrate", "--to", u.hosts[0].URL)
	u.expect(0, "Signed in", "account", "login", u.did)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[2].URL)
}

func TestMoveSignsInToAnAccountWhoseSignUpCompletesDuringTheRun(t *testing.T) {
	u := startMovingUser(t)
	var isSignUpPending atomic.Bool
	hostURL := u.hosts[1].URL
	u.hosts[1].Node.Router.AddGuard(func(r *http.Request) error { // The account appears right after the first sign-in.
		if strings.HasSuffix(r.URL.Path, ".getRepoStatus") && isSignUpPending.Load() {
			return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "the sign-up is pending")
		} else if strings.HasSuffix(r.URL.Path, ".createSession") && isSignUpPending.Swap(false) {
			return xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "the sign-up is pending")
		}
		return nil
	})
	u.copyDevice().interruptMigration(beforeImport, "--to", hostURL)
	isSignUpPending.Store(true)
	u.expect(0, "is now", "account", "migrate", "--to", hostURL)
}

func TestKnownIssueOtherDeviceCannotDownloadAfterARefusedRecovery(t *testing.T) {
	u := startMovingUser(t)
	directory, viewURL, device := u.takeBackup(), u.startView().URL, u.copyDevice()
	laterRev := u.createPost("second")
	u.waitForView(viewURL, laterRev)
	requireNoError(t, u.hosts[0].Stop())
	u.failRecoveryAtSignUp(directory)
	u.waitUntilWithheld(viewURL)
	device.expect(exitFailure, "has revision "+laterRev, "account", "migrate", "--to", u.hosts[1].URL, "--from-view", viewURL, "--from-backup", directory)
	knownissue.ExpectFailure(t, fmt.Errorf("the view has rev=%s, which the command cannot download", laterRev))
}

func TestKnownIssueRecoveryCannotDownloadFromAViewAfterItsFinalOperation(t *testing.T) {
	u := startMovingUser(t)
	directory, viewURL := u.takeBackup(), u.startView().URL
	laterRev := u.createPost("second")
	u.waitForView(viewURL, laterRev)
	requireNoError(t, u.hosts[0].Stop())
	u.interruptMigration("Activating the account", "--to", u.hosts[1].URL, "--from-backup", directory)
	u.waitUntilWithheld(viewURL)
	u.expect(exitFailure, "has revision "+laterRev, "account", "migrate", "--to", u.hosts[1].URL, "--from-view", viewURL, "--from-backup", directory)
	knownissue.ExpectFailure(t, fmt.Errorf("the view has rev=%s, which the command cannot download", laterRev))
}
