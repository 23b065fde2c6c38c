package host_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/diskspace/diskspacetest"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// mountSmallDisk restarts a member on a disk of 128 MiB.
func mountSmallDisk(member *hosttest.Host) *diskspacetest.Disk {
	member.Stop()
	disk := diskspacetest.NewDisk(member.Config.DataDir, 128<<20)
	member.Config.FS = disk
	member.Start()
	member.WaitUntilReady()
	return disk
}

// waitForPostResult waits for the error with the given name, or for success if that is empty.
func (f *fixture) waitForPostResult(account *hosttest.Account, errorName string) {
	f.Helper()
	daemontest.WaitUntil(f, "a post has the expected result", func() error {
		if err := f.tryPost(account); errorName == "" && err != nil || errorName != "" && !xrpc.HasErrorName(err, errorName) {
			return fmt.Errorf("error = %v, expected %q", err, errorName)
		}
		return nil
	})
}

// checkReadAndDeletion reads and deletes the record of createItems with the given index.
func (f *fixture) checkReadAndDeletion(account *hosttest.Account, index int) {
	f.Helper()
	recordKey := fmt.Sprintf("%07d", index)
	f.query(account.Client, "com.atproto.repo.getRecord", url.Values{"repo": {string(account.DID)}, "collection": {testCollection}, "rkey": {recordKey}})
	_, err := account.Write(f.Context(), "applyWrites", object{"writes": []object{newBatchWrite("delete", recordKey, nil)}})
	f.check(err)
}

func TestUploadsDoNotFillTheDisk(t *testing.T) {
	f := newFixture(t)
	mountSmallDisk(f.host)
	f.createItems(f.alice, 0, 2)
	f.expectError(f.upload(f.alice.Client, "com.atproto.repo.uploadBlob", "", io.LimitReader(rand.Reader, 100<<20), nil), diskspace.ErrorName)
	f.checkReadAndDeletion(f.alice, 0)
	f.host.Restart()
	f.checkReadAndDeletion(f.alice, 1)
}

func TestHostSurvivesADiskThatAnotherProcessFills(t *testing.T) {
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.Replication.ErasureInterval = 50 * time.Millisecond })
	disk, bob := mountSmallDisk(f.host), f.host.CreateAccount("bob")
	f.createItems(f.alice, 0, 2)
	disk.Fill(0)
	f.waitForPostResult(f.alice, diskspace.ErrorName)
	f.expectError(f.upload(f.alice.Client, "com.atproto.repo.uploadBlob", "", bytes.NewReader([]byte("content")), nil), diskspace.ErrorName)
	_, err := f.signUp(object{"handle": f.host.FormatHandle("carol")})
	f.expectError(err, diskspace.ErrorName)
	f.checkReadAndDeletion(f.alice, 0)
	// Its erasure starts a compaction, for which there is no room.
	f.check(f.call(f.host.NewAdminClient(), "com.atproto.admin.deleteAccount", object{"did": bob.DID}))
	time.Sleep(500 * time.Millisecond)

	f.host.Stop()
	disk.Fill(0)
	f.host.Start()
	f.host.WaitUntilReady()
	f.checkReadAndDeletion(f.alice, 1)
	disk.Clear()
	f.waitForPostResult(f.alice, "")
}

func TestFullDiskOfAFollowerRefusesWritesOnlyIfTheGroupNeedsIt(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	_, members := startReplicatedHost(t, f.directory.URL)
	disk := mountSmallDisk(members[0])
	account := members[1].CreateAccount("alice")
	f.createItems(account, 0, 2)
	disk.Fill(0)
	daemontest.WaitUntil(t, "the follower has dropped out, and passes reads on", func() error {
		if err := f.tryPost(account); err != nil {
			return err
		}
		if members[0].Service.Ready() == nil {
			return errors.New("it is ready")
		}
		return members[0].Client().Query(f.Context(), "com.atproto.repo.describeRepo", url.Values{"repo": {string(account.DID)}}, nil)
	})
	f.checkReadAndDeletion(account, 0)

	other := members[2]
	if other.Service.IsLeader() {
		other, account = members[1], redirect(account, members[2])
	}
	other.Stop()
	f.waitForPostResult(account, diskspace.ErrorName)
	members[0].WaitUntilReady()
	f.checkReadAndDeletion(account, 1)
	disk.Clear()
	f.waitForPostResult(account, "")
}

func TestConcurrentDeletionsStopAtTheirFloor(t *testing.T) {
	f := newFixture(t)
	const requestCount, writeCount = 32, 200
	f.createItems(f.alice, 0, requestCount*writeCount)
	disk := mountSmallDisk(f.host)
	disk.Fill(0)
	guard := f.host.Node.Disk
	ballast := make([]byte, guard.MeasureAvailableBytes()-diskspace.RequestFloorBytes-256<<10)
	f.check(durable.WriteFile(f.host.Node.FS, filepath.Join(f.host.Config.DataDir, "ballast"), ballast))
	var requests errgroup.Group
	for first := range requestCount {
		requests.Go(func() error {
			var writes []object
			for index := range writeCount { // Scattered keys change many nodes of the tree.
				writes = append(writes, newBatchWrite("delete", fmt.Sprintf("%07d", first+index*requestCount), nil))
			}
			if _, err := f.alice.Write(f.Context(), "applyWrites", object{"writes": writes}); !xrpc.HasErrorName(err, diskspace.ErrorName) {
				return err
			}
			return nil
		})
	}
	f.check(requests.Wait())
	if availableBytes := guard.MeasureAvailableBytes(); availableBytes < diskspace.RequestFloorBytes-2<<20 {
		t.Errorf("availableBytes=%d, which is more than one request below the floor", availableBytes)
	}
}
