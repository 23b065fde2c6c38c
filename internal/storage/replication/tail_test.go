package replication_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The survivor's disk is the same whether or not the others received and committed its last entry.
func TestSurvivorKeepsAnEntryThatTheLostMajorityMayHaveCommitted(t *testing.T) {
	t.Parallel()
	run := startFaultRun(t, 1, time.Second)
	survivor, lost := run.waitForRoles()
	run.network.setDisconnected(survivor.Config.Listen, true)
	survivor.Service.Propose([]byte("a=1"), nil)
	waitForUnreadiness(t, survivor.listInstance, "no leader")
	for _, member := range lost {
		stopMembers(t, member.listInstance)
		member.mountDisk(vfs.NewCrashableMem())
	}
	run.network.setDisconnected(survivor.Config.Listen, false)
	for _, member := range lost {
		member.Start()
	}
	appendValue(t, survivor.listInstance, "a=2")
	requireList(t, survivor.listInstance, "a", "12")
}
