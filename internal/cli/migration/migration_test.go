package migration_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
)

func (u *user) updateBackup() {
	head, err := u.config.Directory.FetchHead(u.t.Context(), u.config.DID)
	requireNoError(u.t, err)
	key, err := signing.ParseDIDKey(head.Data.SigningKey())
	requireNoError(u.t, err)
	_, err = backup.Backup{Directory: u.config.BackupDirectory, Keys: []signing.PublicKey{key}, ReportProgress: func(string) {}}.Update(u.t.Context(), u.session)
	requireNoError(u.t, err)
}

func TestMigrationSurvivesKillAfterEveryAction(t *testing.T) {
	for name, test := range map[string]struct{ hasRotationKey, hidesExtensions, usesBackup bool }{
		"own key":        {hasRotationKey: true},
		"host signs":     {},
		"standard hosts": {hasRotationKey: true, hidesExtensions: true},
		"from backup":    {hasRotationKey: true, usesBackup: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t)
			killedSteps := make(map[handover.Step]bool)
			for actionCount, isKilled := int64(1), true; isKilled; actionCount++ {
				u := n.createUser(t, fmt.Sprint("user", actionCount), test.hasRotationKey)
				if test.usesBackup {
					u.updateBackup()
					u.config.Source = nil
				}
				initialState, err := json.Marshal(migration.NewState(n.newHost.URL))
				requireNoError(t, err)
				run := &killableRun{hidesExtensions: test.hidesExtensions, savedState: initialState}
				var state migration.State
				if state, isKilled = run.run(t, u.config, actionCount); isKilled {
					killedSteps[state.Step] = true
				}
				// The writer starts here, so that each action count selects the same kill point in every run.
				stopWriter := func() {}
				if !test.usesBackup {
					_ = u.writeRecordWithBlob(t.Context()) // Refused if the killed run had stopped writes.
					stopWriter = u.startWriter()
				}
				state, _ = run.run(t, u.config, math.MaxInt64)
				stopWriter()
				if !test.usesBackup && u.writeRecordWithBlob(t.Context()) == nil {
					t.Fatalf("kill after %d actions: the old host still accepts writes", actionCount)
				}
				u.checkMoved(state)
			}
			for _, step := range []handover.Step{handover.StepCreate, handover.StepCopy, handover.StepSwitch, handover.StepActivate, handover.StepRetire} {
				if !killedSteps[step] {
					t.Errorf("no run was killed in step %q", step)
				}
			}
		})
	}
}

func TestMigrationThereAndBack(t *testing.T) {
	n := startNetwork(t)
	u := n.createUser(t, returningUser, true)
	signingKeys := make(map[string]bool)
	u.config.OnPublished = func(operation *plc.Operation, _ time.Time) { signingKeys[operation.Data.SigningKey()] = true }
	for _, hostURL := range []string{n.newHost.URL, n.oldHost.URL, n.newHost.URL} {
		stopWriter := u.startWriter()
		state, err := migration.Run(t.Context(), u.config, migration.NewState(hostURL))
		stopWriter()
		requireNoError(t, err)
		u.checkMoved(state)
	}
	if len(signingKeys) != 3 {
		t.Errorf("three moves used the signing keys %v", signingKeys)
	}
	if _, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL)); !errors.Is(err, migration.ErrAlreadyThere) {
		t.Errorf("move to the current host: error = %v", err)
	}
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
}

func TestRecoveryNullifiesRemovalOfUserKey(t *testing.T) {
	n := startNetwork(t)
	u := n.createUser(t, "alice", true)
	u.updateBackup()
	head, err := u.config.Directory.FetchHead(t.Context(), u.config.DID)
	requireNoError(t, err)
	withoutUserKey := head.Data.Clone()
	withoutUserKey.RotationKeys = withoutUserKey.RotationKeys[1:]
	removal, err := migration.RequestSignature(t.Context(), u.session, n.http, withoutUserKey, password, nil)
	requireNoError(t, err)
	requireNoError(t, u.config.Directory.Submit(t.Context(), u.config.DID, removal))
	requireNoError(t, n.oldHost.Stop())

	u.config.Source = nil
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestFailedPreconditionLeavesIdentityUnchanged(t *testing.T) {
	n := startNetwork(t)
	n.newHost.CreateAccount("taken")
	for name, damage := range map[string]func(u *user){
		"truncated": func(u *user) {
			path := filepath.Join(u.config.BackupDirectory, "repo.car")
			content, err := os.ReadFile(path)
			requireNoError(t, errors.Join(err, os.WriteFile(path, content[:len(content)-10], 0o600)))
		},
		"foreign": func(u *user) {
			other := n.createUser(t, "other", true)
			other.updateBackup()
			u.config.BackupDirectory = other.config.BackupDirectory
		},
		"wrong-key": func(u *user) { u.config.RotationKey = n.directory.NewKey() },
		"taken":     func(*user) {},
	} {
		u := n.createUser(t, name, true)
		u.updateBackup()
		u.config.Source = nil
		damage(u)
		_, runErr := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
		if history, err := u.config.Directory.FetchHistory(t.Context(), u.config.DID); err != nil || runErr == nil || len(history.Operations) != 1 {
			t.Errorf("%s: Run error = %v, and the log has %d entries (error %v), expected an error and 1", name, runErr, len(history.Operations), err)
		}
	}
}

func TestAbortLetsOldHostAcceptWrites(t *testing.T) {
	n := startNetwork(t)
	u := n.createUser(t, "alice", true)
	config := u.config
	config.SaveState = func(state migration.State) error {
		if len(state.RemovedRotationKeys) > 0 { // The last save before the directory changes.
			return errKilled
		}
		return nil
	}
	state, err := migration.Run(t.Context(), config, migration.NewState(n.newHost.URL))
	if _, isRefusal := errors.AsType[*client.Error](u.writeRecordWithBlob(t.Context())); !errors.Is(err, errKilled) || !isRefusal {
		t.Fatalf("Run error = %v and write refused = %v, expected a kill after writes were stopped", err, isRefusal)
	}
	requireNoError(t, migration.Abort(t.Context(), u.config, state))
	requireNoError(t, u.writeRecordWithBlob(t.Context()))

	state, err = migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	if migration.Abort(t.Context(), u.config, state) == nil {
		t.Error("Abort succeeded after the directory changed")
	}
	u.checkMoved(state)
}

func TestOlderBackupDoesNotReplaceCopiedWrites(t *testing.T) {
	n := startNetwork(t)
	u := n.createUser(t, "alice", true)
	u.updateBackup()
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	interrupted := u.config
	interrupted.BackupDirectory = t.TempDir()
	interrupted.SaveState = func(state migration.State) error {
		if state.Step == handover.StepSwitch {
			return errKilled
		}
		return nil
	}
	state, err := migration.Run(t.Context(), interrupted, migration.NewState(n.newHost.URL))
	if !errors.Is(err, errKilled) {
		t.Fatalf("Run error = %v, expected %v", err, errKilled)
	}
	requireNoError(t, n.oldHost.Stop())

	u.config.Source = nil
	state, err = migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestTemporaryFailureOfTheFenceLeavesTheAccountVisible(t *testing.T) {
	n := startNetwork(t)
	u := n.createUser(t, "alice", true)
	failingHTTP := &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if strings.HasSuffix(request.URL.Path, "fenceAccount") {
			body := io.NopCloser(strings.NewReader(`{"error": "ServiceUnavailable", "message": "the directory is down"}`))
			return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: body, Request: request}, nil
		}
		return n.http.Transport.RoundTrip(request)
	})}
	config := u.config
	config.HTTP = failingHTTP
	state, err := migration.Run(t.Context(), config, migration.NewState(n.newHost.URL))
	if !xrpc.HasErrorName(err, "ServiceUnavailable") {
		t.Fatalf("Run error = %v, expected ServiceUnavailable", err)
	}
	if status, err := n.oldHost.API.GetRepoStatus(t.Context(), config.DID); err != nil || !status.Active {
		t.Fatalf("status on the old host = %+v, error %v, expected an active account", status, err)
	}
	state, err = migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	u.checkMoved(state)
}
