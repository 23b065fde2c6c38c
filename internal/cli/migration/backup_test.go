package migration_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/cli/migration"
)

// interceptSource passes the requests to the old host through intercept.
func (u *user) interceptSource(intercept roundTripFunc) {
	session, err := client.Resume(u.session.Session(), client.Options{HTTPClient: &http.Client{Transport: intercept}})
	requireNoError(u.t, err)
	u.session, u.config.Source = session, session
}

func TestBackupHasTheBlobsOfItsOwnRevision(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	app := u.session
	replaceRecord := sync.OnceFunc(func() {
		for uri := range u.textByURI {
			_, err := app.DeleteRecord(t.Context(), uri)
			requireNoError(t, err)
		}
		clear(u.textByURI)
		requireNoError(t, u.writeRecordWithBlob(t.Context()))
	})
	u.interceptSource(func(request *http.Request) (*http.Response, error) {
		if strings.HasSuffix(request.URL.Path, "getPreferences") { // It follows the export.
			replaceRecord()
		}
		return n.http.Transport.RoundTrip(request)
	})
	u.updateBackup()
	u.config.Source = nil
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	if len(state.MissingBlobs) > 0 {
		t.Errorf("the recovery lacks the blobs %v", state.MissingBlobs)
	}
}

func TestBackupFetchesADamagedBlobAgain(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	u.updateBackup()
	path := filepath.Join(u.config.BackupDirectory, "blobs", cid.SumRaw([]byte("content 1")).String())
	for _, damagedPath := range []string{path, path + ".type"} {
		expected, err := os.ReadFile(damagedPath)
		requireNoError(t, err)
		requireNoError(t, os.Truncate(damagedPath, 0))
		u.updateBackup()
		if content, err := os.ReadFile(damagedPath); err != nil || string(content) != string(expected) {
			t.Errorf("%s = %q, error %v, expected %q", damagedPath, content, err, expected)
		}
	}
}

func TestTruncatedBlobIsReportedAndABrokenTransferIsRepeated(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	for name, expectedMissingCount := range map[string]int{"once": 0, "always": 1} {
		u := n.createUser(t, name, true)
		var hasFailed atomic.Bool
		u.interceptSource(func(request *http.Request) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, "getBlob") && (!hasFailed.Swap(true) || name == "always") {
				body := io.MultiReader(strings.NewReader("cont"), iotest.ErrReader(io.ErrUnexpectedEOF))
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
			}
			return n.http.Transport.RoundTrip(request)
		})
		state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
		if err != nil || len(state.MissingBlobs) != expectedMissingCount {
			t.Errorf("%s: Run error = %v and missing blobs = %v, expected %d", name, err, state.MissingBlobs, expectedMissingCount)
		}
	}
}

func TestBlobThatTheNewHostHasTakenDownDoesNotStopAMove(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state := n.runUntilFailure(u, putPreferences)
	paths, err := filepath.Glob(filepath.Join(u.config.BackupDirectory, "blobs", "*"))
	requireNoError(t, err)
	subject := map[string]any{"$type": "com.atproto.admin.defs#repoBlobRef", "did": u.config.DID, "cid": filepath.Base(paths[0])}
	input := map[string]any{"subject": subject, "takedown": map[string]bool{"applied": true}}
	requireNoError(t, n.newHost.NewAdminClient().Procedure(t.Context(), "com.atproto.admin.updateSubjectStatus", input, nil))
	if state, err = migration.Run(t.Context(), u.config, state); err != nil || len(state.MissingBlobs) != 1 {
		t.Errorf("MissingBlobs = %v, error = %v; expected one blob and no error", state.MissingBlobs, err)
	}
}
