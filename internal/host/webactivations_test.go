package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueManyActivationsOfAWebAccountReportAKeptRevisionAsLost(t *testing.T) {
	f := newFixture(t)
	m := &webMove{fixture: f, source: f.createWebAccount()}
	m.check(m.call(m.source.Client, activateAccount, nil))
	m.post(m.source.Account)
	keptRev := m.fetchHead(m.host).Rev
	for range hostapi.MaxLostRevRanges + 2 {
		m.check(m.call(m.source.Client, activateAccount, nil))
	}
	var violation error
	if head := m.fetchHead(m.host); hostapi.ContainsRev(head.ListLostRevs(), keptRev) {
		violation = fmt.Errorf("the host reports the kept revision %s as lost", keptRev)
	}
	knownissue.ExpectFailure(t, violation)
}
