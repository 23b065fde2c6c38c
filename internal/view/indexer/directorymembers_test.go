package indexer

import (
	"errors"
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/view/indexer/indexertest"
)

func TestMemberWithAnEmptyDiskLearnsTheDirectorysMembersFromItsGroup(t *testing.T) {
	t.Parallel()
	directories := replicationtest.Start(t, "directory", 3, func(node *daemon.Node, config replication.Config) (*directory.Directory, error) {
		return directory.Open(node, directory.Config{Replication: config})
	})
	group := replicationtest.Start(t, "indexer", 3, func(node *daemon.Node, members replication.Config) (*Indexer, error) {
		return Open(node, Config{DirectoryURL: directories.URL, Indexes: indexertest.Indexes(), Slots: ids.AllSlots, CacheBytes: 64 << 20, Replication: members})
	})
	leader, followers := group.WaitForLeader()
	daemontest.WaitUntil(t, "the leader has stored the members", func() error {
		if header, err := leader.Service.loadDirectoryMembers(); header == "" {
			return fmt.Errorf("there are none; error = %v", err)
		}
		return nil
	})
	replaced := followers[0]
	if err := errors.Join(directories.Members[0].Stop(), replaced.Stop()); err != nil {
		t.Fatal(err)
	}
	replaced.Config.DataDir = t.TempDir()
	replaced.Start()
	daemontest.WaitUntil(t, "the member has read the directory", replaced.Service.directoryReplica.Ready)
}
