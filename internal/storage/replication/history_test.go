package replication_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func requireExit(t *testing.T, member *listInstance, reason string) {
	t.Helper()
	select {
	case <-member.Exited():
	case <-time.After(daemontest.Timeout):
	}
	if err := member.Stop(); err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("the member stopped with %v, expected it to mention %q", err, reason)
	}
}

// startGrownGroup returns a group of three with the list "12", and a rollback of its first member to when it was alone.
// While *listsOnlyItself, that member starts with the --member flags of that time.
func startGrownGroup(t *testing.T, listsOnlyItself *bool, options ...func(*replication.Config)) (_ *listCluster, rollBack func()) {
	var firstURL string
	cluster := replicationtest.Start(t, "test", 1, func(node *daemon.Node, config replication.Config) (*listService, error) {
		if config.MemberURL == firstURL && *listsOnlyItself {
			config.Members = []string{firstURL}
		}
		for _, applyOption := range options {
			applyOption(&config)
		}
		return openListService(node, config)
	})
	first := cluster.Members[0]
	firstURL = first.URL
	appendValue(t, first, "a=1")
	stopMembers(t, first)
	rollBack = copyDisk(t, first)
	cluster.Start()
	for range 2 {
		added := cluster.NewMember()
		added.Start()
		requireNoError(t, newAdminClient(t, first).Procedure(t.Context(), replication.AddMemberNSID, replication.MemberRequest{URL: added.URL}, nil))
	}
	appendValue(t, first, "a=2")
	requireSameEvents(t, cluster.Members)
	return cluster, rollBack
}

func TestDiskFromAGroupOfOneWaitsForTheListedMembers(t *testing.T) {
	t.Parallel()
	cluster, rollBack := startGrownGroup(t, new(false))
	first := cluster.Members[0]
	stopMembers(t, cluster.Members...)
	rollBack()
	first.Start()
	waitForUnreadiness(t, first, "still the only voter")
	cluster.Members[1].Start()
	cluster.Members[2].Start()
	requireList(t, first, "a", "12")
}

func TestDiskFromAGroupOfOneDoesNotElectItselfBesideItsGroup(t *testing.T) {
	t.Parallel()
	cluster, rollBack := startGrownGroup(t, new(false))
	first := cluster.Members[0]
	stopMembers(t, first)
	rollBack()
	appendValue(t, cluster.Members[1], "a=3")
	first.Start()
	appendValue(t, first, "a=4")
	for _, member := range cluster.Members {
		requireList(t, member, "a", "1234")
	}
}

func TestSoleVoterThatLearnsOfLaterMembersNeverStartsAgain(t *testing.T) {
	t.Parallel()
	cluster, rollBack := startGrownGroup(t, new(true))
	first, others := cluster.Members[0], cluster.Members[1:]
	stopMembers(t, cluster.Members...)
	rollBack()
	first.SimulateReboot()
	first.Start()
	first.WaitUntilReady() // Nothing tells it of the others.
	for _, member := range others {
		member.Start()
	}
	requireExit(t, first, "abandoned")
	if err := first.TryStart(); err == nil || !strings.Contains(err.Error(), "abandoned") {
		t.Fatalf("the next start: error = %v", err)
	}
	requireList(t, others[0], "a", "12")
}

func TestDiskFromAGroupOfOneWaitsForTheMembersThatItsMachineKnows(t *testing.T) {
	t.Parallel()
	cluster, rollBack := startGrownGroup(t, new(true))
	first := cluster.Members[0]
	stopMembers(t, cluster.Members...)
	rollBack()
	first.Start()
	waitForUnreadiness(t, first, "still the only voter")
	cluster.Members[1].Start()
	cluster.Members[2].Start()
	requireList(t, first, "a", "12")
}

func TestDiskWithAnAbandonedHistoryIsRefused(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		memberCount    int
		isGroupRunning bool
	}{{3, true}, {3, false}, {5, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			cluster := replicationtest.Start(t, "test", test.memberCount, openListService)
			lost, survivors := cluster.Members[:test.memberCount/2+1], cluster.Members[test.memberCount/2+1:]
			returning, others := cluster.Members[0], cluster.Members[1:]
			appendValue(t, returning, "a=1")
			requireSameEvents(t, cluster.Members)
			stopMembers(t, survivors...)
			for range 20 {
				appendValue(t, returning, "a=x")
			}
			stopMembers(t, lost...)
			rollBack := copyDisk(t, returning)
			for _, member := range lost {
				requireNoError(t, os.RemoveAll(member.Config.DataDir))
			}
			cluster.Start()
			appendValue(t, survivors[0], "a=2")
			requireSameEvents(t, cluster.Members)

			stopMembers(t, returning)
			rollBack()
			if !test.isGroupRunning {
				stopMembers(t, others...)
				for _, member := range others {
					member.Start()
				}
			}
			returning.Start()
			requireExit(t, returning, "abandoned")
			requireNoError(t, os.RemoveAll(returning.Config.DataDir))
			returning.Start()
			for _, member := range cluster.Members {
				requireList(t, member, "a", "12")
			}
		})
	}
}

func TestRecoveryFromOldDisksReusesNoTermRange(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openListService)
	returning := cluster.Members[0]
	appendValue(t, returning, "a=1")
	stopMembers(t, cluster.Members...)
	var rollbacks []func()
	for _, member := range cluster.Members {
		rollbacks = append(rollbacks, copyDisk(t, member))
		member.SimulateReboot()
	}
	cluster.Start()
	appendValue(t, returning, "a=x")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, cluster.Members...)
	restoreAbandonedDisk := copyDisk(t, returning)
	for _, rollBack := range rollbacks {
		rollBack()
	}
	cluster.Start()
	appendValue(t, returning, "a=2")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, returning)
	restoreAbandonedDisk()
	returning.Start()
	requireExit(t, returning, "abandoned")
}

func TestDiskWithOnlyAnAbandonedEventIsRefused(t *testing.T) {
	t.Parallel()
	run := startFaultRun(t, 1, time.Second)
	leader, followers := run.waitForRoles()
	returning, survivor := followers[0], followers[1]
	appendValue(t, leader.listInstance, "a=1")
	requireSameEvents(t, run.cluster.Members)
	stopMembers(t, survivor.listInstance)
	appendValue(t, leader.listInstance, "a=x")
	requireList(t, returning.listInstance, "a", "1x")
	requireNoError(t, returning.Service.Events().Sync())
	abandonedDisk := returning.disk.CrashClone(vfs.CrashCloneCfg{})
	for _, member := range []*faultMember{leader, returning} {
		stopMembers(t, member.listInstance)
		member.mountDisk(vfs.NewCrashableMem())
	}
	run.cluster.Start()
	appendValue(t, survivor.listInstance, "a=2")
	requireSameEvents(t, run.cluster.Members)
	stopMembers(t, returning.listInstance)
	returning.mountDisk(abandonedDisk)
	returning.Start()
	requireExit(t, returning.listInstance, "abandoned")
}

func TestRebootedMemberRejoinsBesideAStalledDisk(t *testing.T) {
	t.Parallel()
	run := startFaultRun(t, 1, time.Second)
	_, followers := run.waitForRoles()
	followers[0].diskMutex.Lock()
	defer followers[0].diskMutex.Unlock()
	run.cutPower(followers[1:], nil)
	appendValue(t, followers[1].listInstance, "a=1")
}

func TestOldDiskFromBeforeARebootOfTheGroupCatchesUp(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openListService)
	member := cluster.Members[0]
	appendValue(t, member, "a=1")
	stopMembers(t, cluster.Members...)
	rollBack := copyDisk(t, member)
	for _, rebooted := range cluster.Members {
		rebooted.SimulateReboot()
	}
	cluster.Start()
	appendValue(t, member, "a=2")
	stopMembers(t, member)
	rollBack()
	member.Start()
	requireList(t, member, "a", "12")
}

func TestPowerLossKeepsAnAcknowledgedRemoval(t *testing.T) {
	t.Parallel()
	run := startFaultRun(t, 1, time.Second)
	leader, followers := run.waitForRoles()
	admin := leader.Client()
	token, err := durable.ReadFile(leader.disk, filepath.Join(leader.Config.DataDir, daemon.AdminTokenFileName))
	requireNoError(t, err)
	admin.Token = strings.TrimSpace(string(token))
	requireNoError(t, admin.Procedure(t.Context(), replication.RemoveMemberNSID, replication.MemberRequest{URL: followers[0].URL}, nil))
	stopMembers(t, followers[0].listInstance)
	run.cutPower([]*faultMember{leader, followers[1]}, nil)
	appendValue(t, leader.listInstance, "a=1")
}

// moveToAnotherMachine gives a stopped member a copy of its data directory, and leaves the original and its witness intact.
func moveToAnotherMachine(t *testing.T, member *listInstance) {
	formerDirectory := member.Config.DataDir
	member.Config.DataDir, member.Config.WitnessDir = filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "witness")
	requireNoError(t, os.CopyFS(member.Config.DataDir, os.DirFS(formerDirectory)))
}

func TestWitnessOfAFormerMachineProvesNothing(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 3, openListService)
	holder, moved, lagging := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	appendValue(t, holder, "a=1")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, moved)
	formerMachine := moved.Config
	moveToAnotherMachine(t, moved)
	moved.Start()
	moved.WaitUntilReady()
	stopMembers(t, lagging)
	appendValue(t, holder, "a=2")
	stopMembers(t, holder, moved)

	moved.Config = formerMachine
	lagging.Start()
	for range 2 { // A restart must not revive the proof.
		stopMembers(t, moved)
		moved.Start()
		waitForUnreadiness(t, moved, "to confirm that this member's disk is current")
	}
	holder.Start()
	requireList(t, moved, "a", "12")
}

func TestBackupOfAStateThatMayBeOldIsRefused(t *testing.T) {
	t.Parallel()
	member := newStandalone(t, replication.Config{})
	member.Start()
	appendValue(t, member, "a=1")
	stopMembers(t, member)
	member.SimulateReboot()
	member.Start()
	requestBackup := func() error {
		response, err := newAdminClient(t, member).Send(t.Context(), xrpc.Request{NSID: replication.GetBackupNSID})
		if err != nil {
			return err
		}
		defer response.Body.Close()
		return replication.VerifyBackup(response.Body)
	}
	member.WaitUntilReady()
	if err := requestBackup(); err == nil || !strings.Contains(err.Error(), "caught up") {
		t.Fatalf("error = %v, expected a refusal", err)
	}
	requireNoError(t, member.Service.ConfirmCurrent(t.Context()))
	requireNoError(t, requestBackup())
}

// Without a record, the three members have the same disks and flags as in TestLostMajorityWaitsForAVoterWithAcknowledgedWrites.
func TestLostMajorityWithoutAnArchiveContinuesOnceARemovedMemberAnswers(t *testing.T) {
	t.Parallel()
	cluster := replicationtest.Start(t, "test", 4, openListService)
	lost, survivor, removed := cluster.Members[:2], cluster.Members[2], cluster.Members[3]
	appendValue(t, survivor, "a=1")
	requireSameEvents(t, cluster.Members)
	stopMembers(t, survivor)
	appendValue(t, lost[0], "b=1")
	requireNoError(t, newAdminClient(t, lost[0]).Procedure(t.Context(), replication.RemoveMemberNSID, replication.MemberRequest{URL: removed.URL}, nil))
	waitForUnreadiness(t, removed, "removed")
	for _, member := range []*listInstance{removed, lost[0], lost[1]} {
		stopMembers(t, member)
		requireNoError(t, os.RemoveAll(member.Config.DataDir))
	}
	for _, member := range cluster.Members[:3] {
		member.Start()
	}
	waitForUnreadiness(t, lost[0], removed.URL)
	removed.Start() // The documented remedy.
	survivor.WaitUntilReady()
	requireList(t, survivor, "a", "1")
}
