package replication_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

type listCluster = replicationtest.Cluster[*listService]

func requireContinuity(t *testing.T, cluster *listCluster, expected replication.Continuity) {
	t.Helper()
	for index, member := range cluster.Members {
		if actual := member.Service.Continuity(); actual != expected {
			t.Fatalf("Continuity() of member %d = %d, expected %d", index, actual, expected)
		}
	}
}

func confirmCurrent(t *testing.T, cluster *listCluster) {
	t.Helper()
	daemontest.WaitUntil(t, "a leader confirms the state", func() error {
		leader, _ := cluster.WaitForLeader()
		return leader.Service.ConfirmCurrent(t.Context())
	})
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	for _, member := range cluster.Members {
		requireNoError(t, member.Service.WaitUntilCurrent(ctx))
	}
}

// requireContinuityUntilConfirmed also requires that restarts of the whole group change nothing.
func requireContinuityUntilConfirmed(t *testing.T, cluster *listCluster, expected replication.Continuity) {
	t.Helper()
	for _, continuity := range []replication.Continuity{expected, replication.StateCurrent} {
		requireContinuity(t, cluster, continuity)
		stopMembers(t, cluster.Members...)
		cluster.Start()
		requireContinuity(t, cluster, continuity)
		confirmCurrent(t, cluster)
	}
}

// copyDisk returns a function that puts the copy back at the same path.
func copyDisk(t *testing.T, member *listInstance) (rollBack func()) {
	path := filepath.Join(t.TempDir(), "copy")
	requireNoError(t, os.CopyFS(path, os.DirFS(member.Config.DataDir)))
	return func() {
		requireNoError(t, os.RemoveAll(member.Config.DataDir))
		requireNoError(t, os.Rename(path, member.Config.DataDir))
	}
}

func TestRollbackOfAMajorityIsSuspectedUntilConfirmed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		memberCount, oldDiskCount int
		expected                  replication.Continuity
	}{
		{1, 0, replication.StateCurrent},
		{1, 1, replication.StateUnverified},
		{3, 1, replication.StateCurrent},
		{3, 2, replication.StateUnverified},
		{3, 3, replication.StateUnverified},
	} {
		t.Run(fmt.Sprintf("%d of %d", test.oldDiskCount, test.memberCount), func(t *testing.T) {
			t.Parallel()
			cluster := replicationtest.Start(t, "test", test.memberCount, openListService)
			requireContinuity(t, cluster, replication.StateCurrent)
			stopMembers(t, cluster.Members...)
			var rollbacks []func()
			for _, member := range cluster.Members[:test.oldDiskCount] {
				rollbacks = append(rollbacks, copyDisk(t, member))
			}
			cluster.Start()
			appendValue(t, cluster.Members[0], "a=1")
			stopMembers(t, cluster.Members...)
			for _, rollBack := range rollbacks {
				rollBack()
			}
			cluster.Start()
			requireContinuityUntilConfirmed(t, cluster, test.expected)
		})
	}
}

func TestCopyOfARunningMemberIsNotCurrent(t *testing.T) {
	t.Parallel()
	member := newStandalone(t, replication.Config{})
	member.Start()
	appendValue(t, member, "a=1")
	rollBack := copyDisk(t, member)
	appendValue(t, member, "a=2")
	stopMembers(t, member)
	rollBack()
	member.Start()
	requireList(t, member, "a", "1")
	if continuity := member.Service.Continuity(); member.Service.IsDiskCurrent() || continuity != replication.StateUnverified {
		t.Fatalf("IsDiskCurrent() = %t, Continuity() = %d, expected false and StateUnverified", member.Service.IsDiskCurrent(), continuity)
	}
}

func TestEveryMemberKnowsOfARestoreUntilConfirmed(t *testing.T) {
	t.Parallel()
	source := newStandalone(t, replication.Config{})
	source.Start()
	appendValue(t, source, "a=1")
	cluster := replicationtest.New(t, "test", 3, openListService)
	restoreBackupInto(t, source, cluster.Members[1])
	cluster.Start()
	requireContinuityUntilConfirmed(t, cluster, replication.StateRestored)
}

func TestTwoOfThreeMembersServeAfterProcessRestarts(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openListService)
	first, second := cluster.Members[0], cluster.Members[1]
	stopMembers(t, cluster.Members[2])
	appendValue(t, first, "a=1")
	second.Restart()
	requireList(t, second, "a", "1")
	stopMembers(t, first, second)
	first.Start()
	second.Start()
	requireList(t, second, "a", "1")
	appendValue(t, second, "a=2")
	requireList(t, first, "a", "12")
}
