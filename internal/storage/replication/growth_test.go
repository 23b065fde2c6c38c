package replication_test

import (
	"os"
	"testing"

	"mumble.social/mumble/internal/storage/replication"
)

func TestEmptyFirstMemberRejoinsItsGrownGroup(t *testing.T) {
	t.Parallel()
	cluster, _ := startGrownGroup(t, new(true))
	first := cluster.Members[0]
	stopMembers(t, first)
	requireNoError(t, os.RemoveAll(first.Config.DataDir))
	first.SimulateReboot()
	appendValue(t, cluster.Members[1], "a=3")
	first.Start()
	first.WaitUntilReady()
	requireList(t, first, "a", "123")
}

func TestEmptyFirstMemberOfARecomputableGroupRejoinsIt(t *testing.T) {
	t.Parallel()
	cluster, _ := startGrownGroup(t, new(true), func(config *replication.Config) { config.IsRecomputable = true })
	first := cluster.Members[0]
	stopMembers(t, first)
	requireNoError(t, os.RemoveAll(first.Config.DataDir))
	first.SimulateReboot()
	appendValue(t, cluster.Members[1], "a=3")
	first.Start()
	first.WaitUntilReady()
	requireList(t, first, "a", "123")
}

func TestEmptyFirstMemberWaitsForTheMembersThatItsMachineKnows(t *testing.T) {
	t.Parallel()
	cluster, _ := startGrownGroup(t, new(true))
	first := cluster.Members[0]
	stopMembers(t, cluster.Members...)
	requireNoError(t, os.RemoveAll(first.Config.DataDir))
	for range 2 { // The first start must not replace the note.
		first.Start()
		waitForUnreadiness(t, first, "--trust-disk")
		stopMembers(t, first)
	}
	cluster.Start()
	requireList(t, first, "a", "12")
}
