package migration_test

import (
	"net/http"
	"os"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/cli/migration"
)

func TestMoveCompletesWithACommitThatItsRestoredSourceHasLost(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name       string
		step       handover.Step
		isStandard bool
	}{
		{"before the import", handover.StepCopy, false},
		{"after the import", handover.StepSwitch, false},
		{"standard hosts", handover.StepSwitch, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			n, earlierDirectory := startNetwork(t), t.TempDir()
			u := n.createUser(t, "bob", true)
			if test.isStandard {
				n.useStandardHosts(u, func(*http.Request) {})
			}
			requireNoError(t, n.oldHost.Stop())
			requireNoError(t, os.CopyFS(earlierDirectory, os.DirFS(n.oldHost.Config.DataDir)))
			n.oldHost.Start()
			n.oldHost.WaitUntilReady()
			requireNoError(t, u.writeRecordWithBlob(t.Context()))
			state := n.runUntilStep(u, test.step)

			requireNoError(t, n.oldHost.Stop())
			n.oldHost.Config.DataDir = earlierDirectory
			n.oldHost.Start()
			n.oldHost.WaitUntilReady()
			state, err := migration.Run(t.Context(), u.config, state)
			requireNoError(t, err)
			if state.UnmovedRev != 0 {
				t.Errorf("UnmovedRev = %s, expected none", state.UnmovedRev)
			}
			u.checkMoved(state)
		})
	}
}
