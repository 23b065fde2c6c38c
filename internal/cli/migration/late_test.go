package migration_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

// useStandardHosts hides the extensions of both hosts, and calls observe before each request to the new one.
func (n *network) useStandardHosts(u *user, observe func(*http.Request)) {
	standard := &killableRun{next: n.http.Transport, hidesExtensions: true}
	standard.remainingActions.Store(1000)
	u.config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		observe(request)
		return standard.RoundTrip(request)
	})}
}

// writeDespiteDeactivation stands for a write that had passed the host's check of the account's status.
func (u *user) writeDespiteDeactivation() {
	requireNoError(u.t, u.session.Procedure(u.t.Context(), activateAccount, nil, nil))
	requireNoError(u.t, u.writeRecordWithBlob(u.t.Context()))
	requireNoError(u.t, u.session.Procedure(u.t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
}

func TestWriteDuringTheLastCopyOfAStandardHostIsMovedBeforeThePublication(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	isSwitching, write := false, sync.OnceFunc(u.writeDespiteDeactivation)
	u.config.SaveState = func(state migration.State) error {
		isSwitching = state.Step == handover.StepSwitch
		return nil
	}
	n.useStandardHosts(u, func(request *http.Request) {
		if isSwitching && strings.HasSuffix(request.URL.Path, "putPreferences") {
			write()
		}
	})
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestLateWriteOfAStandardHostIsSavedAndNotAdoptedWithoutConsent(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	n.useStandardHosts(u, func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, submitOperation) {
			u.writeDespiteDeactivation()
		}
	})
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	if !errors.Is(err, migration.ErrLateWrites) {
		t.Fatalf("Run error = %v, expected %v", err, migration.ErrLateWrites)
	}
	u.config.LateWrites = migration.LateWritesDiscard
	state, err = migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	saved, err := backup.ReadHead(u.config.OtherCopyDirectory)
	requireNoError(t, err)
	if state.UnmovedRev != saved.Commit.Rev || state.ImportedRev >= saved.Commit.Rev {
		t.Errorf("moved revision %s and reported %s, expected only the saved revision %s to have the late write", state.ImportedRev, state.UnmovedRev, saved.Commit.Rev)
	}
}

func TestResumedMoveIsRefusedOnceTheOldHostLacksCommits(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state, _ := n.runUntilDelayed(u, "com.atproto.repo.importRepo")
	u.interceptSource(func(request *http.Request) (*http.Response, error) {
		if strings.HasSuffix(request.URL.Path, "checkAccountStatus") {
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"activated":true,"lacksCommits":true}`))}, nil
		}
		return n.http.Transport.RoundTrip(request)
	})
	if _, err := migration.Run(t.Context(), u.config, state); err == nil || !strings.Contains(err.Error(), "lost the account's last commits") {
		t.Errorf("Run error = %v, expected a refusal", err)
	}
	state.Step = handover.StepSwitch
	if err := migration.Abort(t.Context(), u.config, state); err == nil || !strings.Contains(err.Error(), "lost the account's last commits") {
		t.Errorf("Abort error = %v, expected a refusal", err)
	}
}

func TestRecoveryChecksThePreferencesBeforeItChangesTheIdentity(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	u.updateBackup()
	requireNoError(t, os.Truncate(filepath.Join(u.config.BackupDirectory, "preferences.json"), 5))
	u.config.Source = nil
	_, runErr := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	if head, err := u.config.Directory.FetchHead(t.Context(), u.config.DID); err != nil || runErr == nil || head.Data.Host() != n.oldHost.URL {
		t.Errorf("Run error = %v, and the identity is %+v (error %v), expected an error and the old host", runErr, head, err)
	}
}

func TestRecoveryChecksTheHandleBeforeItChangesTheIdentity(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	u.updateBackup()
	u.config.Source, u.config.Resolver = nil, identity.NewResolver(netclient.NewUnguarded(), n.directory.URL)
	for _, handle := range []string{"bob.other.test", n.newHost.FormatHandle("a.b")} {
		u.config.Account.Handle = handle
		_, runErr := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
		if head, err := u.config.Directory.FetchHead(t.Context(), u.config.DID); err != nil || runErr == nil || head.Data.Host() != n.oldHost.URL {
			t.Fatalf("handle %s: Run error = %v, and the identity names %s (error %v), expected an error and the old host", handle, runErr, head.Data.Host(), err)
		}
	}
}

func TestMoveKeepsPreferencesThatJSONWouldEscape(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	text := strings.Repeat("&", 100<<10)
	body := backup.NewBody([]byte(`{"preferences":[{"$type":"app.bsky.actor.defs#examplePref","text":"` + text + `"}]}`))
	requireNoError(t, backup.CallInOrder(t.Context(), u.session, "app.bsky.actor.putPreferences", "application/json", body, nil))
	_, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
}
