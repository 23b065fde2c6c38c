package independent

import (
	"testing"

	"mumble.social/mumble/internal/cli/cluster"
)

// The relay keeps its disk, so it has no excuse for a gap, while one account rotates its key and moves.
func TestRelayStreamHasNoUnannouncedGapAfterCrashes(t *testing.T) {
	o := startOperatedNetwork(t, newUnreplicatedTopology(1), Config{Seed: 1, AccountCount: 4, MovingAccountCount: 1, WriteRate: 30})
	relay := o.config.Manifest.SelectRole(cluster.RoleRelay)[0]
	history, err := o.Run(func() {
		for range 3 {
			o.waitForCommits()
			fault := &Entry{Kind: kindFault, Method: FaultKill + " " + relay.Role, Node: relay.Name, Service: relay.Service, Start: o.getTime()}
			o.restartNodes(o.waitForCommits, relay)
			fault.End = o.getTime()
			o.addEntry(fault)
			o.waitForStreams(o.getDeadline())
		}
	})
	o.requireNoError(err)
	if report := Check(history); len(report.Violations) > 0 {
		t.Fatal(DescribeTiming(history), report)
	}

	var frames []*Entry
	for _, entry := range history {
		if entry.Node == relay.Name && entry.DID == o.accounts[0].did && (entry.Method == "#commit" || entry.Method == "#sync") {
			frames = append(frames, entry)
		}
	}
	for index := 1; index+1 < len(frames); index++ {
		if frames[index+1].Method == "#commit" {
			frames[index].Method = "#identity" // The commit is gone, and the sequence numbers stay consecutive.
			frames[index].CID = computeCID(nil)
			index++
		}
	}
	if report := Check(history); report.Violations[ruleStream] == 0 {
		t.Errorf("violations are %v after commits were removed from the relay's stream; expected %q", report.Violations, ruleStream)
	}
}
