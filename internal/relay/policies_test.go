package relay_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/relay"
)

func TestDiskOfAnAbandonedUpgradeTakesThePolicyThatTheLastReleaseHasArchivedSince(t *testing.T) {
	n, _ := startArchivedNetwork(t)
	for _, isBanned := range []bool{false, true} {
		n.updateHost(relay.HostUpdate{Banned: new(!isBanned)})
		archived := n.relay.Node.Archive.OpenService("relay", n.relay.Node.PublicURL, "")
		if err := n.relay.Stop(); err != nil {
			t.Fatal(err)
		}
		// 2ed7ce04 writes no versions.
		if err := archived.WritePolicies(t.Context(), archive.Policies{n.host.URL: fmt.Sprintf(`{"banned":%t,"accountLimit":100}`, isBanned)}); err != nil {
			t.Fatal(err)
		}
		n.relay.Start()
		n.relay.WaitUntilReady()
		n.waitForHostStatus(map[bool]string{false: "active", true: "banned"}[isBanned])
	}
}
