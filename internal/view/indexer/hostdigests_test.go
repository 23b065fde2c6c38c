package indexer

import (
	"errors"
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/repostate"
)

func TestReplayConfirmsAnOldDiskOnlyIfItRestoresEveryHead(t *testing.T) {
	for _, isRelayBehind := range []bool{false, true} {
		t.Run(fmt.Sprint("isRelayBehind=", isRelayBehind), func(t *testing.T) {
			view, _ := newArchivedView(t)
			source := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
				return relay.Open(node, relay.Config{DirectoryURL: view.Directory.URL, HostURLs: []string{view.Host.URL}, CacheBytes: 16 << 20})
			})
			member := view.newStandalone()
			member.Open = func(node *daemon.Node) (*Indexer, error) {
				config := view.newConfig(ids.AllSlots)
				config.Relays = []string{source.URL}
				return Open(node, config)
			}
			member.Start()
			view.CreateAccounts(3)
			waitForRelayedCommits := func() {
				earlierCount := sumCounter(t, member.Node, "sync_commits_total")
				view.WriteCommits(5)
				view.waitUntilMatching(member.Service)
				if count := sumCounter(t, member.Node, "sync_commits_total"); count == earlierCount {
					t.Fatal("the relay has delivered no commit")
				}
			}
			view.waitUntilMatching(member.Service)
			waitForRelayedCommits()
			requireNoError(t, member.Stop())
			oldDisk := copyDisk(t, member)
			member.Start()
			member.WaitUntilReady()
			waitForRelayedCommits()
			if isRelayBehind {
				requireNoError(t, source.Stop())
				view.WriteCommits(1)
				view.waitUntilMatching(member.Service)
			}
			requireNoError(t, member.Stop(), view.Host.Stop())
			if isRelayBehind {
				source.Start()
			}
			member.Config.DataDir = oldDisk
			member.Start()
			member.WaitUntilReady()
			if !isRelayBehind {
				daemontest.WaitUntil(t, "the replay has confirmed the accounts", func() error { return view.CheckPartition(member.Service) })
				return
			}
			for range 2 { // The record must not take the old disk's digest.
				daemontest.WaitUntil(t, "the record has this disk's position", func() error {
					if recorded, err := member.Service.readRecordedPosition(t.Context()); err != nil || recorded.Offset != member.Service.group.Events().LastSeq() {
						return errors.Join(err, fmt.Errorf("record = %+v", recorded))
					}
					return nil
				})
				if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); !isUnconfirmed {
					t.Fatalf("a relay that lacks a commit has confirmed the account; error = %v", err)
				}
				member.Restart()
			}
		})
	}
}

// The archive's outage stands for the second before a crash, in which the partition serves what its record lacks.
func TestRecordOfARunningPartitionConfirmsOnlyAHostThatWasDown(t *testing.T) {
	for _, wasHostDown := range []bool{false, true} {
		t.Run(fmt.Sprint("wasHostDown=", wasHostDown), func(t *testing.T) {
			view, store := newArchivedView(t)
			member := view.newStandalone()
			member.Start()
			view.CreateAccounts(1)
			view.waitUntilMatching(member.Service)
			requireNoError(t, member.Stop())
			oldDisk := copyDisk(t, member)
			final, err := member.Service.readRecordedPosition(t.Context())
			requireNoError(t, err)
			member.Start()
			member.WaitUntilReady()
			if wasHostDown {
				requireNoError(t, view.Host.Stop())
			}
			daemontest.WaitUntil(t, "the record has this session's digests", func() error {
				recorded, err := member.Service.readRecordedPosition(t.Context())
				if err != nil || recorded.FeedID == final.FeedID || recorded.HostDigests == "" ||
					wasHostDown && len(newHostDigests(recorded.HostDigests).recorded) == 0 {
					return errors.Join(err, fmt.Errorf("record = %+v", recorded))
				}
				return nil
			})
			store.SetFault(objectstoretest.Fault{IsRefused: true})
			if !wasHostDown {
				view.WriteCommits(1)
				view.waitUntilMatching(member.Service)
				requireNoError(t, view.Host.Stop())
			}
			requireNoError(t, member.Stop())
			store.SetFault(objectstoretest.Fault{})
			member.Config.DataDir = oldDisk
			member.Start()
			member.WaitUntilReady()
			if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); err != nil || isUnconfirmed == wasHostDown {
				t.Fatalf("isUnconfirmed = %t with error %v, expected %t", isUnconfirmed, err, !wasHostDown)
			}
		})
	}
}

func TestRecordKeepsNamingTheHostsOfALostDisk(t *testing.T) {
	reachable, failing := repostate.NewHostID("reachable"), repostate.NewHostID("failing")
	digests := newHostDigests("")
	digests.isLoaded, digests.sums = true, map[repostate.HostID]uint64{reachable: 7, failing: 8}
	encoded := digests.encode(nil, map[repostate.HostID]bool{reachable: true})
	for lossCount := range 2 {
		digests = newHostDigests(encoded)
		if _, canConfirm := digests.awaited[reachable]; canConfirm || !digests.knownHosts[reachable] || !digests.knownHosts[failing] {
			t.Fatalf("after loss %d, knownHosts=%v and awaited=%v; expected both hosts, and no digest of the reachable one", lossCount, digests.knownHosts, digests.awaited)
		}
		digests.isLoaded = true
		encoded = digests.encode(nil, nil)
	}
}

// The record has the disk's position in every case, and the host is down at the boot.
func TestDiskAtTheRecordedPositionIsConfirmedOnlyByAReplay(t *testing.T) {
	for _, isDiskOld := range []bool{false, true} {
		t.Run(fmt.Sprint("isDiskOld=", isDiskOld), func(t *testing.T) {
			view, store := newArchivedView(t)
			source := daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
				return relay.Open(node, relay.Config{DirectoryURL: view.Directory.URL, HostURLs: []string{view.Host.URL}, CacheBytes: 16 << 20})
			})
			member := view.newStandalone()
			member.Open = func(node *daemon.Node) (*Indexer, error) {
				config := view.newConfig(ids.AllSlots)
				config.Relays = []string{source.URL}
				return Open(node, config)
			}
			member.Start()
			view.CreateAccounts(1)
			writeRelayedCommit := func() {
				daemontest.WaitUntil(t, "the relay has delivered a commit", func() error {
					earlierCount := sumCounter(t, member.Node, "sync_commits_total")
					view.WriteCommits(1)
					if view.waitUntilMatching(member.Service); sumCounter(t, member.Node, "sync_commits_total") == earlierCount {
						return errors.New("the partition has fetched it")
					}
					return nil
				})
			}
			writeRelayedCommit()
			daemontest.WaitUntil(t, "the record has a position", func() error {
				if recorded, err := member.Service.readRecordedPosition(t.Context()); recorded.FeedID == 0 {
					return errors.Join(err, errors.New("it has none"))
				}
				return nil
			})
			store.SetFault(objectstoretest.Fault{IsRefused: true})
			requireNoError(t, member.Stop())
			disk := copyDisk(t, member)
			if isDiskOld {
				member.Start()
				member.WaitUntilReady()
				writeRelayedCommit()
				requireNoError(t, member.Stop())
			}
			requireNoError(t, view.Host.Stop(), source.Stop())
			store.SetFault(objectstoretest.Fault{})
			member.Config.DataDir = disk
			member.SimulateReboot()
			member.Start()
			member.WaitUntilReady()
			if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); !isUnconfirmed {
				t.Fatalf("the account is confirmed without a relay or its host; error = %v", err)
			}
			source.Start()
			daemontest.WaitUntil(t, "the replay has confirmed the account", func() error { return view.CheckPartition(member.Service) })
		})
	}
}
