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
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueRecentCopyOfADiskLacksAFetchedCommit(t *testing.T) {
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
	var violation error
	if err := view.CheckPartition(member.Service); err != nil {
		violation = fmt.Errorf("the partition has gone back: %w", err)
	}
	knownissue.ExpectFailure(t, violation)
}
