package indexer

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/relay"
)

// startRelayedMember returns a partition whose record has a position, and whose relay has delivered a commit.
func startRelayedMember(t *testing.T, view *testView) (member *daemontest.Instance[*Indexer], source *daemontest.Instance[*relay.Relay]) {
	source = daemontest.Start(t, "relay", func(node *daemon.Node) (*relay.Relay, error) {
		return relay.Open(node, relay.Config{DirectoryURL: view.Directory.URL, HostURLs: []string{view.Host.URL}, CacheBytes: 16 << 20})
	})
	member = view.newStandalone()
	member.Open = func(node *daemon.Node) (*Indexer, error) {
		config := view.newConfig(ids.AllSlots)
		config.Relays = []string{source.URL}
		return Open(node, config)
	}
	member.Start()
	view.CreateAccounts(1)
	daemontest.WaitUntil(t, "the relay has delivered a commit, and the record has a position", func() error {
		earlierCount := sumCounter(t, member.Node, "sync_commits_total")
		view.WriteCommits(1)
		view.waitUntilMatching(member.Service)
		recorded, err := member.Service.readRecordedPosition(t.Context())
		if recorded.FeedID == 0 || sumCounter(t, member.Node, "sync_commits_total") == earlierCount {
			return errors.Join(err, errors.New("one of them is missing"))
		}
		return nil
	})
	return member, source
}

// waitUntilRecordIsSettled returns once the record has the last position of member, and names no fetch.
func waitUntilRecordIsSettled(t *testing.T, member *daemontest.Instance[*Indexer]) {
	daemontest.WaitUntil(t, "the record is settled", func() error {
		metadata, metadataErr := member.Service.loadMetadata(member.Service.group.Store())
		recorded, err := member.Service.readRecordedPosition(t.Context())
		if err != nil || metadataErr != nil || recorded.FeedID != metadata.FeedID || recorded.FetchMark.ID != "" || recorded.Offset != member.Service.group.Events().LastSeq() {
			return errors.Join(err, metadataErr, fmt.Errorf("record = %+v", recorded))
		}
		return nil
	})
}

func TestRecentCopyOfADiskWaitsForTheHostOfAFetchedCommit(t *testing.T) {
	view, store := newArchivedView(t)
	member, source := startRelayedMember(t, view)
	requireNoError(t, source.Stop())
	waitUntilRecordIsSettled(t, member)
	group, recentCopy := member.Service.group, t.TempDir()
	lastOffset := group.Events().LastSeq()
	// The machine fails before any write of the record that follows the commit.
	store.SetFaultFunc(func(objectstoretest.Request) objectstoretest.Fault {
		return objectstoretest.Fault{IsRefused: group.Events().LastSeq() > lastOffset}
	})
	requireNoError(t, os.CopyFS(recentCopy, os.DirFS(member.Config.DataDir)))
	view.WriteCommits(1)
	view.waitUntilMatching(member.Service)
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	requireNoError(t, member.Stop(), view.Host.Stop())

	store.SetFault(objectstoretest.Fault{})
	source.Start()
	source.WaitUntilReady()
	member.Config.DataDir = recentCopy
	member.SimulateReboot()
	member.Start()
	member.WaitUntilReady()
	if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); !isUnconfirmed || err != nil {
		t.Fatalf("isUnconfirmed = %t with error %v, expected true", isUnconfirmed, err)
	}
	view.Host.Start()
	view.waitUntilMatching(member.Service)
}

// The disk, the archive and the relay are the same if the commit has never reached the view. See docs/unpreventable.md.
func TestRecentCopyOfADiskLacksACommitFetchedDuringAnOutageOfTheArchive(t *testing.T) {
	view, store := newArchivedView(t)
	member, source := startRelayedMember(t, view)
	waitUntilRecordIsSettled(t, member)
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	requireNoError(t, member.Stop(), source.Stop())
	recentCopy := copyDisk(t, member)
	view.WriteCommits(1)
	member.Start()
	view.waitUntilMatching(member.Service)
	requireNoError(t, member.Stop(), view.Host.Stop())

	store.SetFault(objectstoretest.Fault{})
	source.Start()
	member.Config.DataDir = recentCopy
	member.SimulateReboot()
	member.Start()
	daemontest.WaitUntil(t, "the replay has confirmed the account", func() error {
		if isUnconfirmed, err := view.reportsUnconfirmed(member.Service); isUnconfirmed || err != nil {
			return errors.Join(err, errors.New("it is unconfirmed"))
		}
		return nil
	})
	if view.CheckPartition(member.Service) == nil {
		t.Error("the partition has the commit, which none of its sources has")
	}
}
