package replication_test

import (
	"context"
	"errors"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueAbsentMemberHasNoRoomForItsSnapshot(t *testing.T) {
	t.Parallel()
	const availableBytes = smallDiskFloorBytes + 4<<20 // Below half of the floor for growth, so no log is kept.
	cluster, disks := startOnDisks(t, 3, 1<<30, nil)
	for index := range 20 {
		addData(t, cluster, newRandomCommand(index, 1<<20))
	}
	waitForSameEvents(t, cluster)
	_, followers := cluster.WaitForLeader()
	absent := followers[0]
	for member, disk := range disks {
		requireNoError(t, member.Service.SealAndTrimLog(t.Context()))
		disk.Fill(0)
		disk.Fill(max(availableBytes-member.Node.Disk.MeasureAvailableBytes(), 0))
	}
	stopMembers(t, absent)
	for range 4 {
		daemontest.WaitUntil(t, "the command is committed", func() error {
			return callLeader(t, cluster, func(ctx context.Context, leader *listService) error {
				_, err := leader.Propose(newRandomCommand("a", 1<<20), nil).Wait(ctx)
				return err
			})
		})
	}
	for _, member := range cluster.Members {
		if member != absent {
			daemontest.WaitUntil(t, "the stopped member is absent", func() error { return member.Service.CheckIsAbsent(absent.URL) })
			requireNoError(t, member.Service.SealAndTrimLog(t.Context()))
		}
	}
	absent.Start()
	var violation error
	daemontest.WaitUntil(t, "the member has caught up or refused a snapshot", func() error {
		if absent.Service.CheckRefusesEntries() == nil {
			violation = errors.New("the member has missed 4 MiB of log, and has no room for the snapshot that it needs")
			return nil
		}
		_, err := readSameEvents(t.Context(), cluster.Members)
		return err
	})
	knownissue.ExpectFailure(t, violation)
}
