package migration_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/cli/migration"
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
