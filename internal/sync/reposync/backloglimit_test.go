package reposync

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueAccountAboveItsShareOfTheBacklogIsFetched(t *testing.T) {
	n, account := startWithAccount(t, func(n *testNetwork) { n.bufferBytes = 2 * maxResidentBytes })
	resume := n.pauseSink()
	n.relays[0].publish(account.commitLargeRecords(maxResidentBytes)...)
	n.waitForRejections(reasonAccountBacklog, 1)
	resume()
	n.waitUntilSynchronized(account)
	var violation error
	if commitCount, exportCount := account.getFetchCounts(); commitCount+exportCount > 0 {
		violation = fmt.Errorf("an undamaged repository had %d fetches of commits and %d of exports", commitCount, exportCount)
	}
	knownissue.ExpectFailure(t, violation)
}
