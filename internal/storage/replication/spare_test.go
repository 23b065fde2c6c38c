package replication_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

const testDeadMemberTimeout = 3 * time.Second

// configureSpares makes the first three of members the group, and the others spares that know only the first two.
func configureSpares(config *replication.Config, members []*listInstance) {
	config.Members, config.DeadMemberTimeout = listURLs(members[:3]), testDeadMemberTimeout
	if config.IsSpare = !slices.Contains(config.Members, config.MemberURL); config.IsSpare {
		config.Members = config.Members[:2]
	}
}

func listURLs(members []*listInstance) (urls []string) {
	for _, member := range members {
		urls = append(urls, member.URL)
	}
	return urls
}

// waitForReplacement returns the spare that votes in the place of lost.
func waitForReplacement(t *testing.T, survivor, lost *listInstance, spares []*listInstance) *listInstance {
	t.Helper()
	index := -1
	daemontest.WaitUntil(t, "a spare has replaced the member", func() error {
		voterURLs := survivor.Service.ListMemberURLs()
		index = slices.IndexFunc(spares, func(spare *listInstance) bool { return slices.Contains(voterURLs, spare.URL) })
		if index < 0 || len(voterURLs) != 3 || slices.Contains(voterURLs, lost.URL) {
			return fmt.Errorf("the voters are %v", voterURLs)
		}
		return nil
	})
	return spares[index]
}

func TestSpareReplacesADestroyedLeaderAndKeepsItsPlaceAfterRestarts(t *testing.T) {
	t.Parallel()
	service := newArchivedService(t, 4)
	service.configure = func(config *replication.Config) { configureSpares(config, service.Members) }
	spare := service.members[3]
	spare.Start() // It must not take part in forming the group.
	service.start(service.members[:3]...)
	waitForUnreadiness(t, spare.listInstance, "is a spare")
	service.commitArchived("a=1")
	lost := service.getLeader()
	lost.cutPower()
	survivors := slices.DeleteFunc(slices.Clone(service.members), func(member *archivedMember) bool { return member == lost })
	waitForReplacement(t, survivors[0].listInstance, lost.listInstance, service.Members[3:])
	service.commitArchived("a=2")
	for _, member := range survivors {
		requireNoError(t, member.Stop())
	}
	service.start(survivors[1:]...) // Their flags are unchanged, and the two are a majority only with the stored membership.
	service.commitArchived("a=3")
	requireList(t, spare.listInstance, "a", "123")
	service.requireRestoreCount(0)
}

func TestEmptyMembersRejoinASpareThatTheirFlagsOmit(t *testing.T) {
	t.Parallel()
	var cluster *listCluster
	cluster = replicationtest.New(t, "test", 4, func(node *daemon.Node, config replication.Config) (*listService, error) {
		configureSpares(&config, cluster.Members)
		return openListService(node, config)
	})
	emptied, lost, spare := cluster.Members[:2], cluster.Members[2], cluster.Members[3]
	for _, member := range cluster.Members[:3] {
		member.Start()
	}
	appendValue(t, lost, "a=1")
	for _, voter := range cluster.Members[:3] {
		requireList(t, voter, "a", "1")
	}
	requireNoError(t, lost.Stop())
	spare.Start()
	waitForReplacement(t, spare, lost, cluster.Members[3:])
	for _, member := range emptied {
		requireNoError(t, member.Stop())
	}
	for _, member := range emptied {
		requireNoError(t, os.RemoveAll(member.Config.DataDir))
		member.Start()
	}
	for _, member := range emptied {
		requireList(t, member, "a", "1")
	}
}

func TestMemberThatIsCutOffIsReplacedOnce(t *testing.T) {
	t.Parallel()
	network := newFaultyNetwork()
	var cluster *listCluster
	cluster = replicationtest.New(t, "test", 5, func(node *daemon.Node, config replication.Config) (*listService, error) {
		configureSpares(&config, cluster.Members)
		return openListService(node, config)
	})
	for _, member := range cluster.Members {
		member.Config.Dial = network.newDialer(member.Config.Listen)
		member.Start()
	}
	appendValue(t, cluster.Members[0], "a=1")
	for _, voter := range cluster.Members[:3] { // A stalled faultyConn ignores deadlines, so a snapshot download would never end.
		requireList(t, voter, "a", "1")
	}
	isolated, others := cluster.WaitForLeader()
	survivors, spares := others[:2], others[2:]
	setIsolated := func(isIsolated bool) { // It still reaches both spares.
		for _, survivor := range survivors {
			network.setStalled(link{isolated.Config.Listen, survivor.Config.Listen}, isIsolated)
			network.setStalled(link{survivor.Config.Listen, isolated.Config.Listen}, isIsolated)
		}
	}
	setIsolated(true)
	promoted := waitForReplacement(t, survivors[0], isolated, spares)
	time.Sleep(testDeadMemberTimeout)
	setIsolated(false)
	waitForUnreadiness(t, isolated, "removed from its group")
	appendValue(t, promoted, "a=2")
	requireList(t, promoted, "a", "12")
	admin, unused := newAdminClient(t, promoted), spares[1-slices.Index(spares, promoted)]
	daemontest.WaitUntil(t, "the other spare is listed", func() error {
		var list replication.MemberList
		if err := admin.Query(t.Context(), replication.ListMembersNSID, nil, &list); err != nil || len(list.Members) != 3 || !slices.Equal(list.SpareURLs, []string{unused.URL}) {
			return fmt.Errorf("list = %+v, error %v", list, err)
		}
		return nil
	})
}

func TestSpareReplacesAMemberWithABlockedDisk(t *testing.T) {
	t.Parallel()
	var cluster *listCluster
	cluster = replicationtest.New(t, "test", 4, func(node *daemon.Node, config replication.Config) (*listService, error) {
		configureSpares(&config, cluster.Members)
		return openListService(node, config)
	})
	blocked, spare := &faultMember{listInstance: cluster.Members[2]}, cluster.Members[3]
	blocked.mountDisk(vfs.NewCrashableMem())
	for _, member := range cluster.Members {
		member.Start()
	}
	appendValue(t, cluster.Members[0], "a=1")
	for _, voter := range cluster.Members[:3] {
		requireList(t, voter, "a", "1")
	}
	blocked.diskMutex.Lock()
	defer blocked.diskMutex.Unlock()
	daemontest.WaitUntil(t, "the blocked member is removed", func() error {
		for _, member := range cluster.Members[:3] { // Only a write shows that a disk is blocked, and any member may lead.
			member.Service.Propose([]byte("b=1"), nil)
		}
		if slices.Contains(cluster.Members[0].Service.ListMemberURLs(), blocked.URL) {
			return errors.New("it is still a voter")
		}
		return nil
	})
	waitForReplacement(t, cluster.Members[0], blocked.listInstance, cluster.Members[3:])
	requireList(t, spare, "a", "1")
}

func TestSpareRefusesTheDataOfAStandaloneNode(t *testing.T) {
	t.Parallel()
	instance, stopped := newStandalone(t, replication.Config{}), newStandalone(t, replication.Config{})
	instance.Start()
	appendValue(t, instance, "a=1")
	requireNoError(t, instance.Stop())
	instance.Open = func(node *daemon.Node) (*listService, error) {
		return openListService(node, replication.Config{IsSpare: true, Members: []string{stopped.URL}, Secret: "secret of the test group"})
	}
	instance.Start()
	requireExit(t, instance, "--spare needs an empty data directory")
}

func TestSpareThatFailsAfterItsPromotionLeavesAMajority(t *testing.T) {
	t.Parallel()
	var cluster *listCluster
	cluster = replicationtest.New(t, "test", 4, func(node *daemon.Node, config replication.Config) (*listService, error) {
		configureSpares(&config, cluster.Members)
		return openListService(node, config)
	})
	for _, member := range cluster.Members {
		member.Start()
	}
	survivor, lost, spare := cluster.Members[0], cluster.Members[2], cluster.Members[3]
	appendValue(t, survivor, "a=1")
	stopMembers(t, lost)
	var voterURLs []string
	daemontest.WaitUntil(t, "the spare votes", func() error {
		if voterURLs = survivor.Service.ListMemberURLs(); !slices.Contains(voterURLs, spare.URL) {
			return fmt.Errorf("the voters are %v", voterURLs)
		}
		return nil
	})
	if slices.Contains(voterURLs, lost.URL) {
		t.Fatalf("the voters are %v, so the group depends on the spare", voterURLs)
	}
	stopMembers(t, spare)
	appendValue(t, survivor, "a=2")
}

func TestSpareWithOtherSharedFlagsExits(t *testing.T) {
	t.Parallel()
	var cluster *listCluster
	cluster = replicationtest.New(t, "test", 4, func(node *daemon.Node, config replication.Config) (*listService, error) {
		configureSpares(&config, cluster.Members)
		config.SharedFlags = fmt.Sprint("--slots ", config.IsSpare)
		return openListService(node, config)
	})
	for _, member := range cluster.Members {
		member.Start()
	}
	requireExit(t, cluster.Members[3], "--slots true")
}
