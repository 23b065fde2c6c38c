package replication_test

import (
	"errors"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestBrieflyAbsentMemberNeedsNoSnapshotOnNearlyFullDisks(t *testing.T) {
	t.Parallel()
	const valueBytes = 1 << 20
	cluster, disks := startOnDisks(t, 3, 1<<30, nil)
	addData(t, cluster, []byte("a=1"))
	waitForSameEvents(t, cluster)
	_, followers := cluster.WaitForLeader()
	absent := followers[0]
	stopMembers(t, absent)
	for member, disk := range disks {
		if member != absent {
			disk.Fill(180 << 20) // With the reserve, that is somewhat below the floor of 256 MiB.
		}
	}
	for index := range 4 {
		command := newRandomCommand(index, valueBytes)
		daemontest.WaitUntil(t, "the command is committed", func() error {
			for _, member := range cluster.Members {
				if member != absent && member.Service.IsLeader() {
					_, err := member.Service.Propose(command, nil).Wait(t.Context())
					return err
				}
			}
			return errors.New("no member leads")
		})
	}
	for _, member := range cluster.Members {
		if member != absent {
			daemontest.WaitUntil(t, "the stopped member is absent", func() error { return member.Service.CheckIsAbsent(absent.URL) })
			requireNoError(t, member.Service.FlushAndTrimLog(t.Context()))
		}
	}
	absent.Start()
	waitForSameEvents(t, cluster)
	families, err := absent.Node.Metrics.Gather()
	requireNoError(t, err)
	for _, family := range families {
		if strings.HasSuffix(family.GetName(), "installed_snapshots_total") {
			if snapshotCount := family.GetMetric()[0].GetCounter().GetValue(); snapshotCount > 0 {
				t.Errorf("the member has installed %v snapshots, expected it to catch up from the log", snapshotCount)
			}
			return
		}
	}
	t.Fatal("the member has no metric installed_snapshots_total")
}
