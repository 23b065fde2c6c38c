//go:build linux

package limits

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestRelayHostCountLimit(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	// A banned host occupies an entry, and is never dialed.
	operator := n.addAdminToken(n.relay)
	addHost := func(index int) error {
		return n.call(operator, "social.mumble.relay.updateHost", object{"hostname": fmt.Sprintf("host%d.test", index), "banned": true})
	}
	var additions errgroup.Group
	additions.SetLimit(2)
	for index := 1; index < 10_000; index++ { // The network's own host has the first entry.
		additions.Go(func() error { return addHost(index) })
	}
	n.check(additions.Wait())
	if err := addHost(10_000); !xrpc.HasErrorName(err, "HostLimitReached") {
		t.Errorf("host 10,001: error = %v, expected HostLimitReached", err)
	}
}
