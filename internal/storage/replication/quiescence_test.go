package replication_test

import (
	"errors"
	"fmt"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func readGauge(t *testing.T, member *listInstance, name string) float64 {
	families, err := member.Node.Metrics.Gather()
	requireNoError(t, err)
	for _, family := range families {
		if family.GetName() == "mumble_replication_"+name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	t.Fatalf("no gauge is named %s", name)
	return 0
}

func waitForQuiescence(t *testing.T, members []*listInstance) {
	t.Helper()
	daemontest.WaitUntil(t, "the group is quiescent", func() error {
		for index, member := range members {
			if readGauge(t, member, "quiescent") == 0 {
				return fmt.Errorf("member %d is not", index)
			}
		}
		return nil
	})
}

func TestQuiescentGroupServesAndReplacesASilentLeader(t *testing.T) {
	t.Parallel()
	network, cluster := newFaultyNetwork(), replicationtest.New(t, "test", 3, openListService)
	for _, member := range cluster.Members {
		member.Config.Dial = network.newDialer(member.Config.Listen)
	}
	cluster.Start()
	waitForQuiescence(t, cluster.Members)
	_, followers := cluster.WaitForLeader()
	appendValue(t, followers[0], "a=1")
	waitForQuiescence(t, cluster.Members)
	requireList(t, followers[1], "a", "1")

	leader, followers := cluster.WaitForLeader()
	setIsolated := func(isIsolated bool) {
		for _, follower := range followers {
			network.setStalled(link{leader.Config.Listen, follower.Config.Listen}, isIsolated)
			network.setStalled(link{follower.Config.Listen, leader.Config.Listen}, isIsolated)
		}
	}
	setIsolated(true)
	daemontest.WaitUntil(t, "leadership moves without a request", func() error {
		if current, _ := cluster.WaitForLeader(); current == leader {
			return errors.New("the isolated member leads")
		}
		return nil
	})
	appendValue(t, followers[0], "a=2")
	setIsolated(false)
	waitForQuiescence(t, cluster.Members)
	requireList(t, leader, "a", "12")
}
