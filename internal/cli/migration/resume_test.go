package migration_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/migration"
)

const checkAccountStatus = "com.atproto.server.checkAccountStatus"

func isActivated(t *testing.T, session *client.Client) bool {
	t.Helper()
	var status struct{ Activated bool }
	requireNoError(t, session.Query(t.Context(), checkAccountStatus, nil, &status))
	return status.Activated
}

// runUntilResponseIsLost drops every response of nsid, and returns the last saved state.
func (n *network) runUntilResponseIsLost(u *user, nsid string) migration.State {
	config, savedState := u.config, migration.NewState(n.newHost.URL)
	config.SaveState = func(state migration.State) error {
		savedState = state
		return nil
	}
	config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		response, err := u.config.HTTP.Transport.RoundTrip(request)
		if err == nil && path.Base(request.URL.Path) == nsid {
			return nil, errors.Join(errKilled, response.Body.Close())
		}
		return response, err
	})}
	if _, err := migration.Run(u.t.Context(), config, savedState); !errors.Is(err, errKilled) {
		u.t.Fatalf("Run error = %v, expected the failure of %s", err, nsid)
	}
	return savedState
}

// rewriteDestinationMessages applies replacer to the JSON requests and responses of the new host.
func (u *user) rewriteDestinationMessages(replacer *strings.Replacer) {
	rewriteBody := func(body io.ReadCloser) io.ReadCloser {
		defer body.Close()
		content, err := io.ReadAll(body)
		requireNoError(u.t, err)
		return io.NopCloser(strings.NewReader(replacer.Replace(string(content))))
	}
	next := u.config.HTTP.Transport
	u.config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.Body != nil && strings.Contains(request.Header.Get("Content-Type"), "json") {
			request = request.Clone(request.Context())
			request.Body, request.ContentLength = rewriteBody(request.Body), -1
		}
		response, err := next.RoundTrip(request)
		if err == nil && strings.Contains(response.Header.Get("Content-Type"), "json") {
			response.Body, response.ContentLength = rewriteBody(response.Body), -1
		}
		return response, err
	})}
}

func TestUploadedBlobsAreNotRequestedFromAStandardHost(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	n.useStandardHosts(u, func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "getBlob") {
			t.Errorf("unexpected request %s", request.URL)
		}
	})
	state, err := migration.Run(t.Context(), u.config, n.runUntilResponseIsLost(u, getCredentials))
	requireNoError(t, err)
	u.config.HTTP = n.http
	u.checkMoved(state)
}

func TestBlobCheckWaitsForARateLimit(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	n.runUntilFailure(u, getCredentials)
	n.useStandardHosts(u, func(*http.Request) {})
	var requestCount atomic.Int64
	config := u.config
	config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if strings.HasSuffix(request.URL.Path, "getBlob") && requestCount.Add(1) == 1 {
			return &http.Response{StatusCode: http.StatusTooManyRequests, Body: io.NopCloser(strings.NewReader(`{"error":"RateLimitExceeded"}`)), Request: request}, nil
		}
		return u.config.HTTP.Transport.RoundTrip(request)
	})}
	if _, err := migration.Run(t.Context(), config, migration.NewState(n.newHost.URL)); err != nil || requestCount.Load() != 2 {
		t.Errorf("Run error = %v after %d getBlob requests, expected none after 2", err, requestCount.Load())
	}
}

func TestLateWritesDoNotReplaceAnAccountOnAHostThatReportsNoArrival(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	u.rewriteDestinationMessages(strings.NewReplacer(`"hasArrived"`, `"unknownField"`))
	config, state := u.config, n.runUntilFailure(u, "fenceAccount")
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	moved := n.moveOnOtherDevice(u)
	requireNoError(t, u.session.Procedure(t.Context(), deactivateAccount, struct{}{}, nil))
	config.LateWrites = migration.LateWritesKeep
	if _, err := migration.Run(t.Context(), config, state); err != nil || isActivated(t, u.session) {
		t.Errorf("Run error = %v, expected none and a deactivated account", err)
	}
	requireNoError(t, u.session.Procedure(t.Context(), activateAccount, nil, nil))
	u.checkMoved(moved)
}

func TestRecoveryKeepsOrSavesThePreferencesThatAnotherDeviceCopied(t *testing.T) {
	t.Parallel()
	for _, isResumed := range []bool{false, true} {
		n := startNetwork(t)
		u := n.createUser(t, "bob", true)
		u.updateBackup()
		u.config.Account.Email = "bob@example.test"
		recovery, state := u.config, migration.NewState(n.newHost.URL)
		if recovery.Source = nil; isResumed {
			state = n.runUntilFailure(u, getCredentials)
		}
		requireNoError(t, u.session.Procedure(t.Context(), putPreferences, json.RawMessage(strings.Replace(preferences, "true", "false", 1)), nil))
		u.config.BackupDirectory = t.TempDir()
		n.runUntilFailure(u, getCredentials)
		state, err := migration.Run(t.Context(), recovery, state)
		requireNoError(t, err)
		var stored json.RawMessage
		requireNoError(t, u.resumeOnNewHost(state).Query(t.Context(), "app.bsky.actor.getPreferences", nil, &stored))
		if paths, _ := filepath.Glob(filepath.Join(recovery.OtherCopyDirectory, "preferences-*.json")); isResumed && len(paths) == 1 {
			stored, err = os.ReadFile(paths[0])
			requireNoError(t, err)
		}
		if !bytes.Contains(stored, []byte(`"enabled":false`)) || len(state.Warnings) != 1 {
			t.Errorf("isResumed = %t: preferences = %s with the warnings %q, expected the later ones and one warning", isResumed, stored, state.Warnings)
		}
	}
}

func TestResumedMoveKeepsTheStatusThatTheOwnerChose(t *testing.T) {
	t.Parallel()
	for _, isReactivatedByOwner := range []bool{false, true} {
		n := startNetwork(t)
		u := n.createUser(t, "bob", true)
		requireNoError(t, u.session.Procedure(t.Context(), deactivateAccount, struct{}{}, nil))
		config, state := u.config, n.runUntilResponseIsLost(u, activateAccount)
		if u.resumeOnNewHost(state); isReactivatedByOwner {
			requireNoError(t, u.session.Procedure(t.Context(), activateAccount, nil, nil))
		}
		_, err := migration.Run(t.Context(), config, state)
		if actual := isActivated(t, u.session); err != nil || actual != isReactivatedByOwner {
			t.Errorf("Run error = %v and activated = %t, expected activated = %t", err, actual, isReactivatedByOwner)
		}
	}
}

func TestRecoveryContinuesAfterTheDeletionOfTheNewHostsCopy(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state := n.runUntilFailure(u, "fenceAccount")
	input := map[string]any{"did": u.config.DID, "password": password, "token": password}
	requireNoError(t, u.resumeOnNewHost(state).Procedure(t.Context(), "com.atproto.server.deleteAccount", input, nil))
	u.config.Source = nil
	state, err := migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestRecoveryAfterAFailedSignUpKeepsTheDeactivation(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	requireNoError(t, u.session.Procedure(t.Context(), deactivateAccount, struct{}{}, nil))
	state := n.runUntilResponseIsLost(u, "com.atproto.server.createAccount")
	u.config.Source = nil
	state, err := migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	if isActivated(t, u.resumeOnNewHost(state)) {
		t.Error("the account is active on the new host, expected it to stay deactivated")
	}
}

func TestReportedTimeOfAnImportIsNotTakenForALaterRevision(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state := n.runUntilResponseIsLost(u, importRepo)
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	u.rewriteDestinationMessages(strings.NewReplacer(`"repoRev":"3`, `"repoRev":"4`))
	config := runBeforeRequest(u.config, checkAccountStatus, func() { requireNoError(t, u.writeRecordWithBlob(t.Context())) })
	state, err := migration.Run(t.Context(), config, state)
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestAbortReportsARotationKeyThatTheHostRemoved(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, returningUser, true)
	setRotationKeys := func(keys ...string) {
		var signed struct {
			Operation *plc.Operation `json:"operation"`
		}
		requireNoError(t, u.session.Procedure(t.Context(), "com.atproto.identity.signPlcOperation", map[string]any{"token": password, "rotationKeys": keys}, &signed))
		requireNoError(t, u.session.Procedure(t.Context(), submitOperation, signed, nil))
	}
	base, err := u.config.Directory.FetchHead(t.Context(), u.config.DID)
	requireNoError(t, err)
	ownerKey, hostKey, secondKey := base.Data.RotationKeys[0], base.Data.RotationKeys[1], signing.GenerateK256().Public().DIDKey()
	setRotationKeys(ownerKey, secondKey, hostKey)
	state := n.runUntilFailure(u, "fenceAccount")
	setRotationKeys(ownerKey, hostKey)
	var warning string
	u.config.ReportAbortWarning = func(text string) { warning = text }
	if err := migration.Abort(t.Context(), u.config, state); err != nil || !strings.Contains(warning, secondKey) {
		t.Errorf("Abort error = %v with the warning %q, expected a warning that names %s", err, warning, secondKey)
	}
}

func TestOldHostRefusesADeactivationThatTheMoveCouldMiss(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	var isUnreachable atomic.Bool
	u.interceptSource(func(request *http.Request) (*http.Response, error) {
		if isUnreachable.Load() {
			return nil, errKilled
		}
		return n.http.Transport.RoundTrip(request)
	})
	config := runBeforeRequest(u.config, submitOperation, func() {
		if err := u.session.Procedure(t.Context(), deactivateAccount, struct{}{}, nil); !client.HasErrorName(err, "AccountMigrated") {
			t.Errorf("deactivateAccount error = %v, expected AccountMigrated", err)
		}
		isUnreachable.Store(true)
	})
	state, err := migration.Run(t.Context(), config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestAbortAllowsADeactivationAgain(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	requireNoError(t, migration.Abort(t.Context(), u.config, n.runUntilFailure(u, submitOperation)))
	requireNoError(t, u.session.Procedure(t.Context(), deactivateAccount, struct{}{}, nil))
}
