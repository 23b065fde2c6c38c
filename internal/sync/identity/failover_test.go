package identity_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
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

func TestEmptyMirrorUsesConfiguredMembersWhileTheFirstIsDown(t *testing.T) {
	cluster := startDirectoryGroup(t)
	account := identitytest.Attach(t, cluster.Members[0]).CreateAccount("alice.test", firstHost)
	if err := cluster.Members[0].Stop(); err != nil {
		t.Fatal(err)
	}
	options := identity.Options{MemberURLs: []string{cluster.Members[1].URL, cluster.Members[2].URL}}
	lookupAfterBarrier(t, identitytest.StartMirror(t, identity.Config{DirectoryURL: cluster.URL, Options: options}).Service, account.DID)
}

// A writer rotates a key and expects each rotation behind the next barrier, while every leader in turn is stopped.
func TestBarrierHoldsThroughDirectoryFailover(t *testing.T) {
	cluster := startDirectoryGroup(t)
	mirror := identitytest.StartMirror(t, identity.Config{DirectoryURL: cluster.URL}).Service
	network := netclient.NewUnguarded()
	defer network.Close()
	writer := plc.Client{HTTP: network.HTTP(), BaseURL: cluster.URL}
	rotationKey := signing.DerivePrivateKey(signing.K256, []byte("rotation"))

	var rotationCount atomic.Int64
	var isFinished atomic.Bool
	group, ctx := errgroup.WithContext(t.Context())
	group.Go(func() error {
		var genesis, head plc.Operation
		for ; !isFinished.Load(); time.Sleep(20 * time.Millisecond) {
			key := signing.DerivePrivateKey(signing.K256, fmt.Append(nil, rotationCount.Load())).Public()
			next, err := plc.NewUpdate(head.CID, plc.NewData(key, "alice.test", firstHost, rotationKey.Public()), rotationKey)
			if err != nil {
				return err
			}
			if !head.CID.Defined() {
				genesis = *next
			}
			if writer.Submit(ctx, genesis.DID(), next) != nil {
				continue // The same operation is submitted again.
			}
			err = mirror.StartBarrier().Wait(ctx)
			if current, _ := mirror.Lookup(genesis.DID()); err != nil || current.Epoch != next.CID {
				return errors.Join(err, fmt.Errorf("epoch after the barrier = %s, expected %s", current.Epoch, next.CID))
			}
			head = *next
			rotationCount.Add(1)
		}
		return nil
	})
	waitForRotations := func() {
		target := rotationCount.Load() + 5
		daemontest.WaitUntil(t, "five more rotations", func() error {
			if count := rotationCount.Load(); count < target && ctx.Err() == nil {
				return fmt.Errorf("%d of %d", count, target)
			}
			return nil
		})
	}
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
	isFinished.Store(true)
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
}
