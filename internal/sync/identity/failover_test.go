package identity_test

import (
	"context"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func startDirectoryGroup(t *testing.T) *replicationtest.Cluster[*directory.Directory] {
	return replicationtest.Start(t, "directory", 3, func(node *daemon.Node, config replication.Config) (*directory.Directory, error) {
		return directory.Open(node, directory.Config{Replication: config, DisableRateLimits: true})
	})
}

func TestEmptyReplicaUsesConfiguredMembersWhileTheFirstIsDown(t *testing.T) {
	cluster := startDirectoryGroup(t)
	account := identitytest.Attach(t, cluster.Members[0]).CreateAccount("alice.test", firstHost)
	if err := cluster.Members[0].Stop(); err != nil {
		t.Fatal(err)
	}
	options := identity.Options{MemberURLs: []string{cluster.Members[1].URL, cluster.Members[2].URL}}
	lookupAfterBarrier(t, identitytest.StartReplica(t, identity.Config{DirectoryURL: cluster.URL, Options: options}).Service, account.DID)
}

// A writer rotates a key and expects each rotation behind the next barrier, while every leader in turn is stopped.
func TestBarrierHoldsThroughDirectoryFailover(t *testing.T) {
	cluster := startDirectoryGroup(t)
	replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: cluster.URL}).Service
	network := netclient.NewUnguarded()
	defer network.Close()
	writer := plc.Client{HTTP: network.HTTP(), BaseURL: cluster.URL}

	var rotationCount atomic.Int64
	var group errgroup.Group
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	group.Go(func() error { return identitytest.CheckRotations(ctx, writer, replica, "alice.test", &rotationCount) })
	waitForRotations := func() { identitytest.WaitForRotations(t, &rotationCount) }
	for range 3 {
		waitForRotations()
		leader, _ := cluster.WaitForLeader()
		if err := leader.Stop(); err != nil {
			t.Error(err)
		}
		waitForRotations()
		leader.Start()
		leader.WaitUntilReady()
	}
	cancel()
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}
