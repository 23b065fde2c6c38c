package apphost

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/view/query/endpoint"
)

func TestOneReadComputesTheNextRankingWhileOthersUseTheLast(t *testing.T) {
	now := time.Unix(1000, 0)
	r, first, second := newRankings(func() time.Time { return now }), new(endpoint.Call), new(endpoint.Call)
	expectSeconds := func(call *endpoint.Call, expected int64) {
		t.Helper()
		if asOf := r.selectTime(call); asOf != expected*1e6 {
			t.Errorf("at %d s, asOf = %d, expected %d s", now.Unix(), asOf, expected)
		}
	}
	expectSeconds(first, 1000)
	expectSeconds(second, 1000) // There is no earlier one.
	r.latest.Store(&interval{asOf: now.UnixMicro()})
	now = now.Add(rankingInterval)
	expectSeconds(first, 1001)
	expectSeconds(second, 1000)
	expectSeconds(first, 1001)
	now = now.Add(maxRankingAge)
	expectSeconds(first, 1006)
	expectSeconds(second, 1006)
}
