package identity_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestReplicaOnAFullDiskFailsItsBarriersAndResumes(t *testing.T) {
	t.Parallel()
	directory := identitytest.Start(t)
	replica := daemontest.New(t, "identity-mirror", func(node *daemon.Node) (*identity.Replica, error) {
		node.GuardDiskSpace()
		return identity.OpenReplica(node, identity.Config{DirectoryURL: directory.URL})
	})
	disk := diskspacetest.NewDisk(replica.Config.DataDir, 1<<30)
	replica.Config.FS = disk
	replica.Start()
	replica.WaitUntilReady()
	disk.Fill(0)
	replica.Node.Disk.MeasureAvailableBytes()
	account := directory.CreateAccount("alice.test", "https://host.test")
	ticket := replica.Service.StartBarrier()
	daemontest.WaitUntil(t, "the barrier fails", func() error {
		if ticket.HasPassed() {
			t.Fatal("the replica has stored an operation on a full disk")
		}
		if replica.Service.GetBarrierError() == nil {
			return errors.New("it has no error")
		}
		return nil
	})
	disk.Clear()
	if err := ticket.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, found := replica.Service.Lookup(account.DID); !found {
		t.Errorf("the replica lacks %s", account.DID)
	}
}
