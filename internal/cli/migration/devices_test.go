package migration_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/migration"
)

const (
	deactivateAccount = "com.atproto.server.deactivateAccount"
	importRepo        = "com.atproto.repo.importRepo"
	putPreferences    = "app.bsky.actor.putPreferences"
	getCredentials    = "com.atproto.identity.getRecommendedDidCredentials"
)

// runBeforeRequest returns a configuration that calls action before it first sends nsid to the new host.
func runBeforeRequest(config migration.Config, nsid string, action func()) migration.Config {
	next, hasRun := config.HTTP.Transport, false
	config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if strings.HasSuffix(request.URL.Path, nsid) && !hasRun {
			hasRun = true
			action()
		}
		return next.RoundTrip(request)
	})}
	return config
}

// runUntilFailure runs a migration in which every call of nsid fails.
func (n *network) runUntilFailure(u *user, nsid string) migration.State {
	config := u.config
	config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if strings.HasSuffix(request.URL.Path, nsid) {
			return nil, errKilled
		}
		return n.http.Transport.RoundTrip(request)
	})}
	state, err := migration.Run(u.t.Context(), config, migration.NewState(n.newHost.URL))
	if !errors.Is(err, errKilled) {
		u.t.Fatalf("Run error = %v, expected the failure of %s", err, nsid)
	}
	return state
}

// moveOnOtherDevice completes a move with its own download, and writes on the new host.
func (n *network) moveOnOtherDevice(u *user) migration.State {
	u.config.BackupDirectory = u.t.TempDir()
	state, err := migration.Run(u.t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(u.t, err)
	u.checkMoved(state)
	return state
}

func TestDelayedUploadIsNotRepeatedAfterAnotherDeviceHasMoved(t *testing.T) {
	t.Parallel()
	for _, nsid := range []string{importRepo, putPreferences} {
		t.Run(nsid, func(t *testing.T) {
			n := startNetwork(t)
			u := n.createUser(t, "bob", true)
			var moved migration.State
			laterPreferences := strings.Replace(preferences, "true", "false", 1)
			config := runBeforeRequest(u.config, nsid, func() {
				moved = n.moveOnOtherDevice(u)
				requireNoError(t, u.session.Procedure(t.Context(), putPreferences, json.RawMessage(laterPreferences), nil))
				requireNoError(t, u.session.Procedure(t.Context(), deactivateAccount, struct{}{}, nil))
			})
			_, runErr := migration.Run(t.Context(), config, migration.NewState(n.newHost.URL))
			requireNoError(t, u.session.Procedure(t.Context(), activateAccount, nil, nil))
			u.checkMoved(moved)
			var stored json.RawMessage
			requireNoError(t, u.session.Query(t.Context(), "app.bsky.actor.getPreferences", nil, &stored))
			if !strings.Contains(string(stored), `"enabled":false`) || !errors.Is(runErr, migration.ErrSuperseded) {
				t.Errorf("preferences = %s and Run error = %v, expected %s and %v", stored, runErr, laterPreferences, migration.ErrSuperseded)
			}
		})
	}
}

func TestDelayedImportDoesNotReplaceTheLaterImportOfAnotherDevice(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	var otherState migration.State
	config := runBeforeRequest(u.config, importRepo, func() {
		requireNoError(t, u.writeRecordWithBlob(t.Context()))
		u.config.BackupDirectory = t.TempDir()
		otherState = n.runUntilFailure(u, submitOperation)
	})
	if _, err := migration.Run(t.Context(), config, migration.NewState(n.newHost.URL)); err == nil || !strings.Contains(err.Error(), "later revision") {
		t.Fatalf("Run error = %v, expected a refusal to replace the later revision", err)
	}
	otherState, err := migration.Run(t.Context(), u.config, otherState)
	requireNoError(t, err)
	u.checkMoved(otherState)
}

func TestResumedRecoveryKeepsTheAccountThatAnotherDeviceHasMoved(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state := n.runUntilFailure(u, importRepo)
	recovery := u.config
	recovery.Source = nil
	moved := n.moveOnOtherDevice(u)
	requireNoError(t, u.session.Procedure(t.Context(), deactivateAccount, struct{}{}, nil))
	if _, err := migration.Run(t.Context(), recovery, state); !errors.Is(err, migration.ErrSuperseded) {
		t.Errorf("Run error = %v, expected %v", err, migration.ErrSuperseded)
	}
	requireNoError(t, migration.Abort(t.Context(), recovery, state))
	requireNoError(t, u.session.Procedure(t.Context(), activateAccount, nil, nil))
	u.checkMoved(moved)
}

func TestResumedRecoveryKeepsTheLaterImportOfAnotherDevice(t *testing.T) {
	t.Parallel()
	for _, failedNSID := range []string{importRepo, getCredentials} {
		t.Run(failedNSID, func(t *testing.T) {
			n := startNetwork(t)
			u := n.createUser(t, "bob", true)
			state := n.runUntilFailure(u, failedNSID)
			recovery := u.config
			recovery.Source = nil
			requireNoError(t, u.writeRecordWithBlob(t.Context()))
			u.config.BackupDirectory = t.TempDir()
			n.runUntilFailure(u, getCredentials)
			state, err := migration.Run(t.Context(), recovery, state)
			if !errors.Is(err, migration.ErrNewerCopy) {
				t.Fatalf("Run error = %v, expected %v", err, migration.ErrNewerCopy)
			}
			recovery.BackupDirectory = recovery.OtherCopyDirectory
			state, err = migration.Run(t.Context(), recovery, state)
			requireNoError(t, err)
			u.checkMoved(state)
		})
	}
}

func TestLaterImportOfAnotherDeviceIsNotTakenForAnActivation(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state := n.runUntilFailure(u, getCredentials)
	recovery := u.config
	recovery.Source = nil
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	u.config.BackupDirectory = t.TempDir()
	n.runUntilFailure(u, activateAccount)
	recovery.BackupDirectory = u.config.BackupDirectory
	state, err := migration.Run(t.Context(), recovery, state)
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestLateWritesDoNotReplaceTheAccountThatAnotherDeviceHasMoved(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	config, state := u.config, n.runUntilFailure(u, "fenceAccount")
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	moved := n.moveOnOtherDevice(u)
	requireNoError(t, u.session.Procedure(t.Context(), deactivateAccount, struct{}{}, nil))
	config.LateWrites = migration.LateWritesKeep
	if state, err := migration.Run(t.Context(), config, state); err != nil || state.UnmovedRev != 0 {
		t.Errorf("Run error = %v and UnmovedRev = %s, expected neither", err, state.UnmovedRev)
	}
	if u.writeRecordWithBlob(t.Context()) == nil {
		t.Error("the resumed move has activated the account")
	}
	requireNoError(t, u.session.Procedure(t.Context(), activateAccount, nil, nil))
	u.checkMoved(moved)
}

func TestDeactivationAfterTheFenceFollowsTheAccount(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	u.rewriteDestinationMessages(strings.NewReplacer(`"freezeStatus"`, `"unknownField"`)) // As at a host of the previous release.
	config := runBeforeRequest(u.config, submitOperation, func() {
		requireNoError(t, u.session.Procedure(t.Context(), deactivateAccount, struct{}{}, nil))
	})
	state, err := migration.Run(t.Context(), config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	var status struct{ Activated bool }
	requireNoError(t, u.resumeOnNewHost(state).Query(t.Context(), "com.atproto.server.checkAccountStatus", nil, &status))
	if status.Activated {
		t.Error("the account is active on the new host, expected it to stay deactivated")
	}
}

func TestRotationKeyAddedSinceAnUnfinishedMoveIsKeptOrReported(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"aborted", "resumed"} {
		n := startNetwork(t)
		u := n.createUser(t, returningUser, true)
		state := n.runUntilFailure(u, "fenceAccount")
		base, err := u.config.Directory.FetchHead(t.Context(), u.config.DID)
		requireNoError(t, err)
		ownerKey, hostKey, addedKey := base.Data.RotationKeys[0], base.Data.RotationKeys[1], signing.GenerateK256().Public().DIDKey()
		var signed struct {
			Operation *plc.Operation `json:"operation"`
		}
		input := map[string]any{"token": password, "rotationKeys": []string{addedKey, ownerKey, hostKey}}
		requireNoError(t, u.session.Procedure(t.Context(), "com.atproto.identity.signPlcOperation", input, &signed))
		requireNoError(t, u.session.Procedure(t.Context(), submitOperation, signed, nil))
		if name == "resumed" {
			if state, err = migration.Run(t.Context(), u.config, state); err != nil || !slices.Contains(state.RemovedRotationKeys, addedKey) {
				t.Errorf("Run error = %v and removed keys = %v, expected %s among them", err, state.RemovedRotationKeys, addedKey)
			}
			continue
		}
		var warning string
		u.config.ReportAbortWarning = func(text string) { warning = text }
		requireNoError(t, migration.Abort(t.Context(), u.config, state))
		head, err := u.config.Directory.FetchHead(t.Context(), u.config.DID)
		requireNoError(t, err)
		if expected := []string{ownerKey, addedKey, hostKey}; !slices.Equal(head.Data.RotationKeys, expected) || !strings.Contains(warning, addedKey) {
			t.Errorf("rotation keys = %v with the warning %q, expected %v and a warning that names %s", head.Data.RotationKeys, warning, expected, addedKey)
		}
		requireNoError(t, u.writeRecordWithBlob(t.Context()))
	}
}
