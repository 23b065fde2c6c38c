package migration_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/cli/migration"
)

const (
	activateAccount = "com.atproto.server.activateAccount"
	submitOperation = "com.atproto.identity.submitPlcOperation"
)

// runUntilDelayed runs a migration until its first call of nsid times out. The returned function delivers that request.
func (n *network) runUntilDelayed(u *user, nsid string) (state migration.State, deliver func() (status int)) {
	config, next := u.config, u.config.HTTP.Transport
	config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if !strings.HasSuffix(request.URL.Path, nsid) {
			return next.RoundTrip(request)
		}
		body, err := io.ReadAll(request.Body)
		delayed := request.Clone(u.t.Context())
		delayed.Body = io.NopCloser(bytes.NewReader(body))
		deliver = func() int {
			response, err := next.RoundTrip(delayed)
			requireNoError(u.t, err)
			defer response.Body.Close()
			return response.StatusCode
		}
		return nil, errors.Join(err, errKilled)
	})}
	state, err := migration.Run(u.t.Context(), config, migration.NewState(n.newHost.URL))
	if !errors.Is(err, errKilled) {
		u.t.Fatalf("Run error = %v, expected the failure of %s", err, nsid)
	}
	return state, deliver
}

func TestReactivationIsRefusedWhileTheMoveIsInFlight(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state, deliver := n.runUntilDelayed(u, submitOperation)
	for range 2 {
		if err := u.session.Procedure(t.Context(), activateAccount, nil, nil); !client.HasErrorName(err, "MoveInProgress") {
			t.Errorf("activateAccount error = %v, expected MoveInProgress", err)
		}
		n.oldHost.Restart()
	}
	if u.writeRecordWithBlob(t.Context()) == nil {
		t.Error("the old host acknowledged a write")
	}
	if status := deliver(); status != http.StatusOK {
		t.Fatalf("the delayed move has status %d", status)
	}
	state, err := migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestWritesAfterReactivationOnAStandardHostFollowTheAccount(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	standard := &killableRun{next: n.http.Transport, hidesExtensions: true}
	standard.remainingActions.Store(1000)
	u.config.HTTP = &http.Client{Transport: standard}
	state, deliver := n.runUntilDelayed(u, submitOperation)
	requireNoError(t, u.session.Procedure(t.Context(), activateAccount, nil, nil))
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	deliver()
	state, err := migration.Run(t.Context(), u.config, state)
	if !errors.Is(err, migration.ErrLateWrites) {
		t.Fatalf("Run error = %v, expected %v", err, migration.ErrLateWrites)
	}
	u.config.LateWrites = migration.LateWritesKeep
	state, err = migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestAbortedMoveCannotTakeEffect(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	for _, name := range []string{"own-key", "host-signs", "state-lost"} {
		u := n.createUser(t, name, name != "host-signs")
		state, deliver := n.runUntilDelayed(u, submitOperation)
		if name == "state-lost" {
			state = migration.State{Client: handover.Client{Step: handover.StepSwitch}}
		}
		requireNoError(t, migration.Abort(t.Context(), u.config, state))
		requireNoError(t, u.writeRecordWithBlob(t.Context()))
		status := deliver()
		head, err := u.config.Directory.FetchHead(t.Context(), u.config.DID)
		if requireNoError(t, err); status != http.StatusBadRequest || head.Data.Host() != n.oldHost.URL {
			t.Errorf("%s: the delayed move has status %d, and the identity names %s, expected 400 and %s", name, status, head.Data.Host(), n.oldHost.URL)
		}
	}
}

func TestDelayedImportDoesNotReplaceTheLastCopy(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state, deliver := n.runUntilDelayed(u, "com.atproto.repo.importRepo")
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	u.config.SaveState = func(state migration.State) error {
		if state.Step == handover.StepActivate && deliver() != http.StatusBadRequest {
			t.Error("the delayed import was not refused")
		}
		return nil
	}
	state, err := migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestOversizedBlobIsNamedBeforeTheMove(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	u.postCounter.Store(1000) // The next blob has 12 bytes, and the first has 9.
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	u.config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		response, err := n.http.Transport.RoundTrip(request)
		if err != nil || !strings.HasSuffix(request.URL.Path, "describeServer") {
			return response, err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		body = regexp.MustCompile(`"blobUploadLimit":\d+`).ReplaceAll(body, []byte(`"blobUploadLimit":10`))
		return &http.Response{StatusCode: http.StatusOK, Header: response.Header, Body: io.NopCloser(bytes.NewReader(body))}, err
	})}
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	if !errors.Is(err, migration.ErrOversizedBlob) || !strings.Contains(err.Error(), "has 12 bytes, in at://") || state.Step != handover.StepCreate {
		t.Fatalf("Run ended in step %q with error %v, expected the blob of 12 bytes", state.Step, err)
	}
	refusal := err.Error()
	u.config.SkipOversizedBlobs = true
	if state, err = migration.Run(t.Context(), u.config, state); err != nil || len(state.MissingBlobs) != 1 || !strings.Contains(refusal, state.MissingBlobs[0].String()) {
		t.Fatalf("Run error = %v and missing blobs = %v, expected only the blob in %q", err, state.MissingBlobs, refusal)
	}
}

func TestOwnerMovesAnAccountThatIsTakenDown(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	for name, hasRotationKey := range map[string]bool{"own-key": true, "host-signs": false} {
		u := n.createUser(t, name, hasRotationKey)
		takedown := map[string]any{"subject": map[string]any{"did": u.config.DID}, "takedown": map[string]bool{"applied": true}}
		requireNoError(t, n.oldHost.NewAdminClient().Procedure(t.Context(), "com.atproto.admin.updateSubjectStatus", takedown, nil))
		state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
		requireNoError(t, err)
		u.checkMoved(state)
	}
}

func TestRecoveryStartsOverIfTheNewHostHasLostTheAccount(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state, deliver := n.runUntilDelayed(u, submitOperation)
	expectCanStartOver := func(destinationURL string, expected bool) {
		t.Helper()
		if actual, err := migration.CanStartOver(t.Context(), u.config.Directory, u.config.DID, state, destinationURL); err != nil || actual != expected {
			t.Errorf("CanStartOver(%s) = %v, error %v, expected %v", destinationURL, actual, err, expected)
		}
	}
	expectCanStartOver(n.oldHost.URL, false)
	deliver()
	expectCanStartOver(n.oldHost.URL, true)
	expectCanStartOver(n.newHost.URL, false)
	requireNoError(t, n.newHost.NewAdminClient().Procedure(t.Context(), "com.atproto.admin.deleteAccount", map[string]any{"did": u.config.DID}, nil))
	expectCanStartOver(n.newHost.URL, true)
	u.config.Source = nil
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	u.checkMoved(state)
}

func TestResumedReturnImportsAgainIfTheNewHostHasLostTheImport(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "bob", true)
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	u.session, err = client.Resume(state.Destination, client.Options{HTTPClient: n.http})
	requireNoError(t, err)
	u.config.Source, n.oldHost, n.newHost = u.session, n.newHost, n.oldHost
	requireNoError(t, u.writeRecordWithBlob(t.Context()))
	requireNoError(t, n.newHost.NewAdminClient().Procedure(t.Context(), "com.atproto.admin.updateAccountPassword", map[string]any{"did": u.config.DID, "password": password}, nil))

	var earlierDirectory string
	u.config.SaveState = func(state migration.State) error {
		if earlierDirectory == "" && state.Destination.AccessToken != "" { // The copy has the session, and no import.
			earlierDirectory = t.TempDir()
			requireNoError(t, n.newHost.Stop())
			requireNoError(t, os.CopyFS(earlierDirectory, os.DirFS(n.newHost.Config.DataDir)))
			n.newHost.Start()
			n.newHost.WaitUntilReady()
		}
		return nil
	}
	state, _ = n.runUntilDelayed(u, "fenceAccount")
	requireNoError(t, n.newHost.Stop())
	n.newHost.Config.DataDir = earlierDirectory
	n.newHost.Start()
	n.newHost.WaitUntilReady()
	state, err = migration.Run(t.Context(), u.config, state)
	requireNoError(t, err)
	u.checkMoved(state)
}
