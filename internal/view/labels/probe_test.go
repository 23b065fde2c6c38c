package labels

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/view/labels/labeltest"
)

func TestSequenceNumbersWithoutEventsDelayTheEndOfAStreamOnlyForATime(t *testing.T) {
	source, network := labeltest.Start(t), netclient.NewUnguarded()
	t.Cleanup(network.Close)
	source.Publish()
	source.SetStalled(true) // Its subscribers cannot tell that from the removal of the event.
	follower := &labeler{
		table: openTestTable(t, vfs.NewMem(), DefaultMaxBytes), did: source.DID, node: &daemon.Node{Network: network},
		resolver: identity.NewResolver(network, ""), resolutions: rate.NewLimiter(rate.Inf, 1),
	}
	if err := follower.resolveService(t.Context()); err != nil {
		t.Fatal(err)
	}
	for _, follower.silentDuration = range []time.Duration{0, emptyTailTimeout} {
		expected := follower.silentDuration > 0
		if err := follower.checkEnd(t.Context()); follower.isComplete() != expected || err != nil {
			t.Errorf("isComplete=%t, error = %v; expected the end only after emptyTailTimeout", follower.isComplete(), err)
		}
	}
}
