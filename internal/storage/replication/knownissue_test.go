package replication_test

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueSingleNodeTrustsTheDiskOfItsFormerMachine(t *testing.T) {
	t.Parallel()
	member := newStandalone(t, replication.Config{})
	member.Start()
	appendValue(t, member, "a=1")
	stopMembers(t, member)
	formerMachine := member.Config
	moveToAnotherMachine(t, member)
	member.Start()
	appendValue(t, member, "a=2")
	stopMembers(t, member)
	member.Config = formerMachine
	member.Start()
	member.WaitUntilReady()
	var violation error
	if member.Service.Continuity() == replication.StateCurrent {
		violation = errors.New("the node lacks an acknowledged write, and does not catch up from other services")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueLostMajorityReusesASequenceNumber(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, checkRecoveryFromFormerLeader(t, func(survivor *listInstance) {
		stopMembers(t, survivor)
		survivor.SimulateReboot()
	}))
}
