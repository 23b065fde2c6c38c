package migration_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestPublishedMoveOfFormat2CanOnlyBeCompleted(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	for _, step := range []handover.Step{handover.StepSwitch, handover.StepActivate} {
		u := n.createUser(t, string(step), true)
		state, _ := n.runUntilDelayed(u, activateAccount)
		state.Client, state.SourceHost = handover.Client{Step: step}, ""
		if err := migration.Abort(t.Context(), u.config, state); !errors.Is(err, handover.ErrPublished) {
			t.Errorf("Abort at step %q: error = %v, expected %v", step, err, handover.ErrPublished)
		}
		if _, err := migration.Run(t.Context(), u.config, state); err != nil {
			t.Errorf("Run at step %q: %v", step, err)
		}
		if status, err := hostapi.NewClient(n.http, n.newHost.URL).GetRepoStatus(t.Context(), u.config.DID); err != nil || !status.Active {
			t.Errorf("after a run from step %q, the new host has status = %+v, error = %v; expected an active account", step, status, err)
		}

		// This is the state of a device whose move another device has overtaken.
		state.Step = handover.StepSwitch
		if _, err := migration.Run(t.Context(), u.config, state); !errors.Is(err, migration.ErrSourceRevoked) {
			t.Errorf("Run of an overtaken move: error = %v, expected %v", err, migration.ErrSourceRevoked)
		}
		requireNoError(t, migration.Abort(t.Context(), u.config, state))
	}
}

// moveAndDeactivate completes a move as another device, and returns the unsigned state that an earlier release had saved.
func (n *network) moveAndDeactivate(u *user) migration.State {
	completed, err := migration.Run(u.t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(u.t, err)
	session, err := client.Resume(completed.Destination, client.Options{HTTPClient: n.http})
	requireNoError(u.t, err)
	requireNoError(u.t, session.Procedure(u.t.Context(), "com.atproto.server.deactivateAccount", struct{}{}, nil))
	return migration.State{Client: handover.Client{Step: handover.StepSwitch}, Destination: completed.Destination}
}

func TestUnsignedStateOfAnEarlierReleaseLeavesAMovedAccountDeactivated(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "deactivated", true)
	state := n.moveAndDeactivate(u)
	if err := migration.Abort(t.Context(), u.config, state); err != nil {
		t.Errorf("Abort: %v", err)
	}
	if _, err := migration.Run(t.Context(), u.config, state); !errors.Is(err, migration.ErrSourceRevoked) {
		t.Errorf("Run: error = %v, expected %v", err, migration.ErrSourceRevoked)
	}
	if status, err := hostapi.NewClient(n.http, n.newHost.URL).GetRepoStatus(t.Context(), u.config.DID); err != nil || status.Active {
		t.Errorf("the new host has status = %+v, error = %v; expected a deactivated account", status, err)
	}
}

func (u *user) disableGetHeads() {
	next := u.config.HTTP.Transport
	u.config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.URL.Path == "/xrpc/"+hostapi.MethodGetHeads {
			return &http.Response{StatusCode: http.StatusNotImplemented, Body: io.NopCloser(strings.NewReader(`{"error":"MethodNotImplemented"}`)), Request: request}, nil
		}
		return next.RoundTrip(request)
	})}
}

func TestUnsignedStateIsAbortedIfAStandardHostHasSignedACommit(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "signed", true)
	copied := n.runUntilFailure(u, getCredentials)
	state := n.moveAndDeactivate(u)
	state.ImportedCommit, state.ImportedRev = copied.ImportedCommit, copied.ImportedRev
	u.disableGetHeads()
	if err := migration.Abort(t.Context(), u.config, state); err != nil {
		t.Errorf("Abort: %v", err)
	}
	if _, err := migration.Run(t.Context(), u.config, state); !errors.Is(err, migration.ErrSourceRevoked) {
		t.Errorf("Run: error = %v, expected %v", err, migration.ErrSourceRevoked)
	}
}

func TestKnownIssueUnsignedStateCannotBeAbortedIfTheNewHostReportsNoArrival(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	u := n.createUser(t, "unreported", true)
	state := n.moveAndDeactivate(u)
	session, err := client.Resume(state.Destination, client.Options{HTTPClient: n.http})
	requireNoError(t, err)
	latest, err := backup.FetchLatestCommit(t.Context(), session)
	requireNoError(t, err)
	state.ImportedCommit, state.ImportedRev = latest.CID, latest.Rev // A standard host signs nothing at an activation.
	u.disableGetHeads()
	err = migration.Abort(t.Context(), u.config, state)
	if !errors.Is(err, handover.ErrPublished) {
		requireNoError(t, err)
	}
	knownissue.ExpectFailure(t, err)
}
