package directory_test

import (
	"context"
	"testing"
	"time"

	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueConflictingChangeAfterARestoreStopsANode(t *testing.T) {
	t.Parallel()
	group, before, _, mirrors := startFork(t, func(group *testGroup, account *identitytest.Account) { group.RotateKey(account) })
	group.Migrate(before, "https://other.example")
	view := mirrors[1]
	view.Start()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	knownissue.ExpectFailure(t, view.Service.StartBarrier().Wait(ctx))
}
