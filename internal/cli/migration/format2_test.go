package migration_test

import (
	"errors"
	"net/http"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/cli/migration"
)

func TestPublishedMoveOfFormat2CanOnlyBeCompleted(t *testing.T) {
	t.Parallel()
	n := startNetwork(t)
	const step = handover.StepActivate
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
	u.config.HTTP = &http.Client{Transport: roundTripFunc(func(request *http.Request) (*http.Response, error) {
		t.Errorf("unexpected request for %s: the result must not depend on what the new host reports", request.URL)
		return nil, errKilled
	})}
	if err := migration.Abort(t.Context(), u.config, state); err != nil {
		t.Errorf("Abort: %v", err)
	}
	u.config.HTTP = n.http
	if _, err := migration.Run(t.Context(), u.config, state); !errors.Is(err, migration.ErrSourceRevoked) {
		t.Errorf("Run: error = %v, expected %v", err, migration.ErrSourceRevoked)
	}
	if status, err := hostapi.NewClient(n.http, n.newHost.URL).GetRepoStatus(t.Context(), u.config.DID); err != nil || status.Active {
		t.Errorf("the new host has status = %+v, error = %v; expected a deactivated account", status, err)
	}
}
