package replication_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

// Requests that waited would hold the connections that the other members need in order to return.
func TestFullMemberDoesNotWaitForALeader(t *testing.T) {
	t.Parallel()
	leader, followers := replicationtest.Start(t, "test", 3, openWithDefaultLeaderTimeout).WaitForLeader()
	stopMembers(t, leader, followers[0])
	survivor := followers[1]
	daemontest.WaitUntil(t, "a read is refused before the leader timeout", func() error {
		for !survivor.Node.LacksConnections() {
			_, _ = survivor.Node.ReserveConnection() // It fails only once the node lacks connections.
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := survivor.Service.readList(ctx, "a"); !errors.Is(err, replication.ErrNoLeader) {
			return fmt.Errorf("the read returned %v", err)
		}
		return nil
	})
}
