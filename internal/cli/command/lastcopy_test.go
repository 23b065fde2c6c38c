package command

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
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
	"mumble.social/mumble/internal/cli/useraccount"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

const (
	beforeCreation = "Creating the account"
	blobContent    = "content of the only blob"
	birthDate      = "1990-02-03T00:00:00Z"
)

// postBlob returns the CID of a blob with blobContent, to which a new record refers.
func (u *movingUser) postBlob(hostIndex int) string {
	app := u.openApp(hostIndex)
	blob, err := app.UploadBlob(u.t.Context(), "text/plain", backup.NewBody([]byte(blobContent)))
	requireNoError(u.t, err)
	_, err = app.CreateRecord(u.t.Context(), "com.example.file", map[string]any{"$type": "com.example.file", "file": blob})
	requireNoError(u.t, err)
	return decodeOutput[struct{ Ref map[string]string }](u.t, string(blob)).Ref["$link"]
}

func (u *movingUser) expectBlob(hostIndex int, blobCID string) {
	u.t.Helper()
	response, err := u.openApp(hostIndex).Send(u.t.Context(), client.Request{NSID: "com.atproto.sync.getBlob", Params: url.Values{"did": {u.did}, "cid": {blobCID}}})
	requireNoError(u.t, err)
	requireNoError(u.t, response.Body.Close())
}

func expectFileWithContent(t *testing.T, directory, content string, isExpected bool) {
	t.Helper()
	isFound := false
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		stored, err := os.ReadFile(path)
		isFound = isFound || bytes.Contains(stored, []byte(content))
		return err
	}))
	if isFound != isExpected {
		t.Errorf("a file under %s has %q: %t, expected %t", directory, content, isFound, isExpected)
	}
}

func (u *movingUser) expectLostRev(serviceURL, revText string) {
	u.t.Helper()
	rev, parseErr := ids.ParseTID(revText)
	requireNoError(u.t, parseErr)
	var output struct {
		Heads []struct{ LostRevs []hostapi.RevRange }
	}
	requireNoError(u.t, xrpc.Client{HTTP: u.directory.HTTP, BaseURL: serviceURL}.Procedure(u.t.Context(), hostapi.MethodGetHeads, map[string]any{"dids": []string{u.did}}, &output))
	for _, revs := range output.Heads[0].LostRevs {
		if revs.First <= rev && rev <= revs.Last {
			return
		}
	}
	u.t.Errorf("%s reports the lost revisions %v, expected %s among them", serviceURL, output.Heads[0].LostRevs, rev)
}

// losePost recovers to hosts[1] without the post "lost post", after calling whilePresent. It returns the post's revision.
func (u *movingUser) losePost(whilePresent func()) string {
	earlier, device := u.takeBackup(), u.copyDevice()
	rev := u.createPost("lost post")
	whilePresent()
	device.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", earlier)
	u.expect(0, "Signed in", "account", "login", u.did)
	return rev
}

func TestRecoveryActsOnlyOnTheNamedAccount(t *testing.T) {
	u := startMovingUser(t)
	directory, exportPath := u.takeBackup(), filepath.Join(t.TempDir(), "alice.car")
	u.expect(0, "verified", "account", "export", exportPath)
	u.expect(0, "at://", "post", "second")
	bobDID := decodeOutput[useraccount.Description](t, u.expect(0, "", "account", "create", "bob", "--host", u.hosts[0].URL, "--json")).DID
	u.expect(exitFailure, "is an export of", "account", "export", exportPath)
	for _, name := range []string{bobDID, "bob", "carol"} {
		for _, source := range []string{directory, exportPath} {
			u.expect(exitFailure, "does not name", "account", "migrate", "--account", name, "--to", u.hosts[1].URL, "--from-backup", source)
		}
	}
	u.expectPosts(0, "first", "second")
	u.expect(0, "is now", "account", "migrate", "--account", "@Alice", "--to", u.hosts[1].URL, "--from-backup", directory)
}

func (u *movingUser) waitForView(viewURL, rev string) {
	daemontest.WaitUntil(u.t, "the view has the revision", func() error {
		view := xrpc.Client{HTTP: u.directory.HTTP, BaseURL: viewURL, Header: http.Header{"Mumble-Min-Rev": {u.did + "=" + rev}}}
		return view.Query(u.t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {u.did}}, nil)
	})
}

func (u *movingUser) createPost(text string) (rev string) {
	return decodeOutput[client.WriteResult](u.t, u.expect(0, "", "post", text, "--json")).Commit.Rev
}

// failRecoveryAtDirectory leaves an unfinished recovery that has not changed the identity.
func (u *movingUser) failRecoveryAtDirectory(arguments ...string) {
	target, err := url.Parse(u.directory.BaseURL)
	requireNoError(u.t, err)
	var hasRefused atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(target)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && !hasRefused.Swap(true) {
			xrpc.WriteError(w, xrpc.InvalidRequest("injected refusal"))
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	u.t.Cleanup(gateway.Close)
	u.expect(exitFailure, "injected refusal", append([]string{"account", "migrate", "--directory", gateway.URL}, arguments...)...)
}

func TestResumedRecoveryAsksTheOldHostAndTheViewsAgain(t *testing.T) {
	u := startMovingUser(t)
	view := u.startView()
	u.failRecoveryAtDirectory("--to", u.hosts[1].URL, "--from-view", view.URL)
	u.waitForView(view.URL, u.createPost("later"))
	u.expect(exitFailure, "would give up its blobs and preferences", "account", "migrate", "--to", u.hosts[1].URL)
	u.waitForView(view.URL, u.createPost("last"))
	requireNoError(t, u.hosts[0].Stop())
	u.expect(0, "is now", "account", "migrate")
	u.expectPosts(1, "first", "later", "last")
}

func TestResumedRecoveryRefusesToGiveUpWritesOfAReturnedHost(t *testing.T) {
	u := startMovingUser(t)
	u.failRecoveryAtDirectory("--to", u.hosts[1].URL, "--from-backup", u.takeBackup())
	u.createPost("later")
	u.expect(exitFailure, "would give up its writes", "account", "migrate", "--to", u.hosts[1].URL)
	u.expect(0, "stays", "account", "migrate", "--abort")
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	u.expectPosts(1, "first", "later")
}

func TestRecoveryChangesTheIdentityOnlyOnceTheNewHostHasTheAccount(t *testing.T) {
	u := startMovingUser(t)
	arguments := []string{"account", "migrate", "--to", u.hosts[1].URL, "--from-backup", u.takeBackup()}
	u.expect(exitFailure, "not an email address", append(arguments, "--email", "invalid")...)
	u.expectPosts(0, "first")
	u.expect(0, "is now", append(arguments, "--email", "alice@example.test")...)
	u.expectPosts(1, "first")
}

func TestRecoveryFromAViewTakesBlobsAndPreferencesFromOlderCopies(t *testing.T) {
	for _, source := range []string{"download", "backup"} {
		t.Run(source, func(t *testing.T) {
			u := startMovingUser(t)
			blobCID := u.postBlob(0)
			u.putInterest(0, "birds")
			arguments := []string{"account", "migrate", "--to", u.hosts[1].URL}
			if source == "backup" {
				arguments = append(arguments, "--from-backup", u.takeBackup())
			} else {
				u.interruptMigration(beforeCreation, "--to", u.hosts[1].URL)
			}
			u.createPost("later")
			view := u.startView()
			requireNoError(t, u.hosts[0].Stop())
			u.expect(0, "is now", append(arguments, "--from-view", view.URL)...)
			u.expectPosts(1, "first", "later")
			u.expectBlob(1, blobCID)
			u.expectInterest(1, "birds")
			expectFileWithContent(t, u.configDirectory, blobContent, false)
		})
	}
}

func TestAbortKeepsItsDownloadUnlessTheHostConfirmsIt(t *testing.T) {
	u := startMovingUser(t)
	u.postBlob(0)
	u.interruptMigration(beforeImport, "--to", u.hosts[1].URL)
	u.expect(0, "stays", "account", "migrate", "--abort")
	expectFileWithContent(t, u.configDirectory, blobContent, false)
	u.interruptMigration(beforeImport, "--to", u.hosts[2].URL)
	u.hosts[0].Node.Router.AddGuard(func(r *http.Request) error {
		if strings.HasSuffix(r.URL.Path, ".getLatestCommit") {
			return xrpc.Unavailable("injected failure")
		}
		return nil
	})
	u.expect(0, "is kept", "account", "migrate", "--abort")
	expectFileWithContent(t, u.configDirectory, blobContent, true)
}

func TestMoveKeepsTheBlobsThatItSkips(t *testing.T) {
	u := startMovingUser(t)
	u.postBlob(0)
	requireNoError(t, u.hosts[1].Stop())
	u.hosts[1].HostConfig.MaxBlobBytes = int64(len(blobContent)) - 1
	u.hosts[1].Start()
	u.hosts[1].WaitUntilReady()
	u.expect(0, "blobs that were not moved", "account", "migrate", "--to", u.hosts[1].URL, "--skip-oversized-blobs")
	expectFileWithContent(t, u.configDirectory, blobContent, true)
}

func TestRecoveryFailsIfAViewRefusesALaterRevision(t *testing.T) {
	u := startMovingUser(t)
	lagging := u.startView()
	requireNoError(t, lagging.Stop())
	laterRev := u.createPost("later")
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".getHeads") {
			fmt.Fprintf(w, `{"heads":[{"did":%q,"rev":%q,"active":false,"status":"takendown"}]}`, u.did, laterRev)
		} else {
			xrpc.WriteError(w, xrpc.NewError(http.StatusBadRequest, "RepoTakendown", "a record is taken down"))
		}
	}))
	defer refusing.Close()
	requireNoError(t, u.hosts[0].Stop())
	lagging.Start()
	lagging.WaitUntilReady()
	u.expect(exitFailure, "has revision "+laterRev, "account", "migrate", "--to", u.hosts[1].URL, "--from-view", refusing.URL, "--from-view", lagging.URL)
	if hostURL := u.fetchIdentity().Host(); hostURL != u.hosts[0].URL {
		t.Errorf("the directory names %s, expected %s", hostURL, u.hosts[0].URL)
	}
}

func TestBackupAndExportKeepTheLastCopyOfALostWrite(t *testing.T) {
	u := startMovingUser(t)
	directory, exportPath := t.TempDir(), filepath.Join(t.TempDir(), "alice.car")
	u.losePost(func() {
		u.expect(0, "verified", "account", "backup", directory)
		u.expect(0, "verified", "account", "export", exportPath)
	})
	u.expect(exitFailure, "last copy", "account", "backup", directory)
	u.expect(exitFailure, "last copy", "account", "export", exportPath)
	expectFileWithContent(t, directory, "lost post", true)
	expectFileWithContent(t, filepath.Dir(exportPath), "lost post", true)
}

func TestBackupContinuesAcrossAMoveAndKeepsLostPreferences(t *testing.T) {
	u := startMovingUser(t)
	u.putInterest(0, "birds")
	directory := u.takeBackup()
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-view", u.startView().URL)
	u.putInterest(1, "default")
	u.expect(0, "lacks preferences", "account", "backup", directory)
	u.putInterest(1, "fish")
	u.expect(0, "verified", "account", "backup", directory)
	expectFileWithContent(t, directory, "birds", true)
	expectFileWithContent(t, directory, "default", false)
}

func TestMoveKeepsAnEarlierDownloadWithALostWrite(t *testing.T) {
	u := startMovingUser(t)
	u.losePost(func() { u.interruptMigration(beforeCreation, "--to", u.hosts[2].URL) })
	u.expect(0, "is kept", "account", "migrate", "--to", u.hosts[2].URL)
	u.expectPosts(2, "first")
	expectFileWithContent(t, u.configDirectory, "lost post", true)
}

func TestReturnKeepsTheLostWriteOfTheEarlierStay(t *testing.T) {
	u := startMovingUser(t)
	u.losePost(func() {})
	u.expect(0, "is kept", "account", "migrate", "--to", u.hosts[0].URL)
	u.expectPosts(0, "first")
	expectFileWithContent(t, u.configDirectory, "lost post", true)
}

// cutOffFirstHost restarts hosts[0] behind a gateway to the directory, which refuses every request while the result is true.
func (u *movingUser) cutOffFirstHost() (isCutOff *atomic.Bool) {
	target, err := url.Parse(u.directory.BaseURL)
	requireNoError(u.t, err)
	proxy, isCutOff := httputil.NewSingleHostReverseProxy(target), new(atomic.Bool)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isCutOff.Load() {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	u.t.Cleanup(gateway.Close)
	requireNoError(u.t, u.hosts[0].Stop())
	u.hosts[0].HostConfig.DirectoryURL = gateway.URL
	u.hosts[0].Start()
	u.hosts[0].WaitUntilReady()
	isCutOff.Store(true)
	return isCutOff
}

func TestReturnKeepsAWriteThatTheFormerHostAcknowledgedAfterTheRecovery(t *testing.T) {
	u := startMovingUser(t)
	directory, isCutOff := u.takeBackup(), u.cutOffFirstHost()
	app := u.openApp(0)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", directory)
	_, err := app.Post(t.Context(), "lost post")
	requireNoError(t, err)
	isCutOff.Store(false)
	u.createPost("later")
	requireNoError(t, u.hosts[0].API.XRPC.Procedure(t.Context(), "com.atproto.identity.refreshIdentity", map[string]string{"identifier": u.did}, nil))
	u.expect(0, "is kept", "account", "migrate", "--to", u.hosts[0].URL)
	u.expectPosts(0, "first", "later")
	expectFileWithContent(t, u.configDirectory, "lost post", true)
}

func TestReturnAfterACompleteMoveKeepsNoCopy(t *testing.T) {
	u := startMovingUser(t)
	u.postBlob(0)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL)
	u.createPost("later")
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[0].URL)
	expectFileWithContent(t, u.configDirectory, blobContent, false)
}

func TestResumedRecoveryImportsNothingThatTheRevokedHostHasSignedSince(t *testing.T) {
	u := startMovingUser(t)
	post := decodeOutput[client.WriteResult](t, u.expect(0, "", "post", "in the backup", "--json"))
	directory, isCutOff := u.takeBackup(), u.cutOffFirstHost()
	app := u.openApp(0)
	u.interruptMigration(beforeImport, "--to", u.hosts[1].URL, "--from-backup", directory)
	if hostURL := u.fetchIdentity().Host(); hostURL != u.hosts[1].URL {
		t.Fatalf("the directory names %s, expected %s", hostURL, u.hosts[1].URL)
	}
	_, deleteErr := app.DeleteRecord(t.Context(), post.URI)
	_, err := app.Post(t.Context(), "signed with the revoked key")
	requireNoError(t, errors.Join(deleteErr, err))
	isCutOff.Store(false)
	u.expect(0, "is now", "account", "migrate")
	u.expectPosts(1, "first", "in the backup")
}

func (u *movingUser) putBirthDate() {
	input := map[string]any{"preferences": []any{map[string]string{"$type": "app.bsky.actor.defs#personalDetailsPref", "birthDate": birthDate}}}
	requireNoError(u.t, u.openApp(0).Procedure(u.t.Context(), "app.bsky.actor.putPreferences", input, nil))
}

func (u *movingUser) signInWithAppPassword() {
	var created struct{ Password string }
	requireNoError(u.t, u.openApp(0).Procedure(u.t.Context(), "com.atproto.server.createAppPassword", map[string]string{"name": "backup job"}, &created))
	u.t.Setenv("MUMBLE_PASSWORD", created.Password)
	u.expect(0, "Signed in", "account", "login", u.did)
	u.t.Setenv("MUMBLE_PASSWORD", shellPassword)
}

func TestBackupWithAnAppPasswordKeepsTheBirthDate(t *testing.T) {
	u := startMovingUser(t)
	u.putBirthDate()
	directory := u.takeBackup()
	u.signInWithAppPassword()
	u.expect(0, "lacks the birth date", "account", "backup", t.TempDir())
	u.expect(0, "verified", "account", "backup", directory)
	u.expect(0, "is now", "account", "migrate", "--to", u.hosts[1].URL, "--from-backup", directory)
	u.expectInterest(1, birthDate)
}

func TestLostRevisionsTravelWithTheRepository(t *testing.T) {
	for _, source := range []string{"host", "backup", "view"} {
		t.Run(source, func(t *testing.T) {
			u := startMovingUser(t)
			lostRev, arguments := u.losePost(func() {}), []string{"account", "migrate", "--to", u.hosts[2].URL}
			switch source {
			case "backup":
				arguments = append(arguments, "--from-backup", u.takeBackup())
			case "view":
				view := u.startView()
				u.expectLostRev(view.URL, lostRev)
				arguments = append(arguments, "--from-view", view.URL)
			}
			u.expect(0, "is now", arguments...)
			u.expectLostRev(u.hosts[2].URL, lostRev)
		})
	}
}

func TestTimelineReportsAnIncompletePage(t *testing.T) {
	u := startMovingUser(t)
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Mumble-Incomplete", "records")
		_, _ = io.WriteString(w, `{"feed":[]}`)
	}))
	defer view.Close()
	if output := u.expect(0, "may omit posts", "timeline", "--view", view.URL, "--allow-stale"); strings.Contains(output, "mumble follow") {
		t.Errorf("output = %q, expected no advice for an empty timeline", output)
	}
	u.expect(0, `"records": true`, "timeline", "--view", view.URL, "--allow-stale", "--json")
}
