package view

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/view/indexer/indexertest"
)

func TestHostPolicyDoesNotExpireACachedAbsence(t *testing.T) {
	t.Parallel()
	v := startPartitionedView(t, indexertest.StartNetwork(t), 1, nil)
	for _, isBanned := range []bool{true, false} {
		requireSuccess(t, v.newAdminClient().Procedure(t.Context(), MethodUpdateHost, hostpolicy.Update{Hostname: "http://localhost:1", Banned: &isBanned}, nil))
	}
	actors := []string{"did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", "absent.test"}
	readProfiles := func() error {
		for _, actor := range actors {
			if err := v.Client().Query(t.Context(), "app.bsky.actor.getProfile", url.Values{"actor": {actor}}, nil); !strings.Contains(fmt.Sprint(err), "Profile not found") {
				return fmt.Errorf("actor=%s: error = %v, expected \"Profile not found\"", actor, err)
			}
		}
		return nil
	}
	for range 2 { // The reversal can change the set of unconfirmed accounts after the first read, which ends those cells.
		daemontest.WaitUntil(t, "the accounts are absent", readProfiles)
		time.Sleep(1500 * time.Millisecond) // The premise: the cells outlive their lifetime of one second while the feeds are healthy.
	}
	for _, member := range v.indexers {
		requireSuccess(t, member.Stop())
	}
	requireSuccess(t, readProfiles())
}
