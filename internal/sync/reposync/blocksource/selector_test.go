package blocksource

import (
	"testing"
	"time"
)

const period = 250 * time.Millisecond

// model is two relays, of which the first is faster for the commits that it delivers.
type model struct {
	Selector
	relays [2]Relay
	now    time.Time
}

func newModel() *model {
	return &model{relays: [2]Relay{{IsConnected: true}, {IsConnected: true}}, now: time.Unix(1e9, 0)}
}

// run passes 1,000 commits in each period, of which the first relay withholds withheldCount. It returns the
// fractions of commits whose blocks arrived twice, and that were misses.
func (m *model) run(duration time.Duration, withheldCount int) (duplicated, missed float64) {
	periodCount := float64(duration / period)
	for range duration / period {
		first, second := &m.relays[0], &m.relays[1]
		if first.sendsBlocks() {
			first.AppliedCount = 1000 - withheldCount
		}
		if second.AppliedCount = 1000 - first.AppliedCount; !second.sendsBlocks() {
			second.MissCount, missed = second.AppliedCount, missed+float64(second.AppliedCount)/1000/periodCount
		} else if first.sendsBlocks() {
			duplicated += float64(first.AppliedCount) / 1000 / periodCount
		}
		m.now = m.now.Add(period)
		m.Update([]*Relay{first, second}, m.now)
	}
	return duplicated, missed
}

func TestBlocksArriveOnceUnlessTheFasterRelayWithholdsCommits(t *testing.T) {
	for withheldCount, limit := range map[int]struct{ duplicated, missed float64 }{
		0: {0.012, 0}, 10: {0.012, 0.01}, 30: {1, 0.001}, 400: {1, 0.01}, 600: {0.01, 0}, 1000: {0, 0},
	} {
		if duplicated, missed := newModel().run(10*time.Minute, withheldCount); duplicated > limit.duplicated || missed > limit.missed {
			t.Errorf("withheldCount=%d: duplicated=%.4f and missed=%.4f, expected at most %+v", withheldCount, duplicated, missed, limit)
		}
	}
}

func TestSelectionFollowsAFailureAndARecovery(t *testing.T) {
	m := newModel()
	expectAnnouncing := func(description string, first, second bool) {
		t.Helper()
		if m.relays[0].OnlyAnnounces != first || m.relays[1].OnlyAnnounces != second {
			t.Fatalf("%s: relays = %+v, expected OnlyAnnounces=%t and %t", description, m.relays, first, second)
		}
	}
	m.run(time.Minute, 0)
	m.run(period, 1000)
	m.run(period, 0)
	expectAnnouncing("after a short stall", false, true)
	m.run(2*period, 1000)
	expectAnnouncing("after a longer stall", false, false)
	m.run(time.Minute, 1000)
	expectAnnouncing("while it lasts", true, false)
	m.run(probeInterval, 0)
	expectAnnouncing("after the recovery", false, true)
	m.relays[0].IsConnected = false
	m.Update([]*Relay{&m.relays[0], &m.relays[1]}, m.now)
	expectAnnouncing("at a disconnection", false, false)
}
