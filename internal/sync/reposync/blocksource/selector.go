// Package blocksource decides which of a view's relays send the blocks of commits. The others only announce them, and the
// view fetches a commit that was announced before its blocks arrived: a miss. So the choice affects bytes and
// milliseconds, and never what is applied. It reads no clock and does no I/O. See journal/decisions/one-copy-of-each-frame.md.
package blocksource

import (
	"slices"
	"time"
)

const (
	// While several relays send blocks, they are compared. The one that has supplied most of the applied commits remains.
	minComparisonTime  = time.Second
	maxComparisonTime  = 32 * time.Second
	minComparedCommits = 64
	// A comparison that starts within backoffFactor times the length of the last one lasts twice as long.
	backoffFactor = 8
	// probeInterval separates the comparisons that find a relay which has become faster.
	probeInterval = 2 * time.Minute
	// A relay sends blocks again once more than one in missDivisor commits were its misses, in maxMissPeriods periods in a row.
	missDivisor    = 50
	maxMissPeriods = 2
)

// Relay is the state of one relay. Its zero value is not connected, and sends blocks.
type Relay struct {
	IsConnected bool
	// The caller adds to these. Update resets them.
	AppliedCount, MissCount int
	// OnlyAnnounces is the result of Update.
	OnlyAnnounces bool

	comparedCount, missPeriodCount int
}

// Selector has the state that the relays share. The zero value is ready.
type Selector struct {
	comparisonTime time.Duration
	isComparing    bool
	changedAt      time.Time // When the last comparison started or ended.
}

// Update is called after each period of a fraction of a second, and when a connection has ended.
func (s *Selector) Update(relays []*Relay, now time.Time) {
	appliedCount := 0
	for _, relay := range relays {
		appliedCount += relay.AppliedCount
	}
	isProbeDue := !s.isComparing && now.Sub(s.changedAt) >= probeInterval
	hasSender := slices.ContainsFunc(relays, (*Relay).sendsBlocks)
	var senders []*Relay
	for _, relay := range relays {
		if relay.MissCount*missDivisor > appliedCount {
			relay.missPeriodCount++
		} else if appliedCount > 0 {
			relay.missPeriodCount = 0
		}
		if isProbeDue || !hasSender || !relay.IsConnected || relay.missPeriodCount >= maxMissPeriods {
			relay.OnlyAnnounces, relay.missPeriodCount = false, 0
		}
		if relay.comparedCount += relay.AppliedCount; relay.sendsBlocks() {
			senders = append(senders, relay)
		}
		relay.AppliedCount, relay.MissCount = 0, 0
	}
	switch {
	case len(senders) < 2:
		s.isComparing = false
	case !s.isComparing:
		s.startComparison(relays, now)
	case now.Sub(s.changedAt) >= s.comparisonTime:
		s.finishComparison(senders, now)
	}
}

func (r *Relay) sendsBlocks() bool { return r.IsConnected && !r.OnlyAnnounces }

func (s *Selector) startComparison(relays []*Relay, now time.Time) {
	if now.Sub(s.changedAt) < min(backoffFactor*s.comparisonTime, probeInterval) {
		s.comparisonTime = min(2*s.comparisonTime, maxComparisonTime)
	} else {
		s.comparisonTime = minComparisonTime
	}
	s.isComparing, s.changedAt = true, now
	for _, relay := range relays {
		relay.comparedCount = 0
	}
}

func (s *Selector) finishComparison(senders []*Relay, now time.Time) {
	best := slices.MaxFunc(senders, func(a, b *Relay) int { return a.comparedCount - b.comparedCount })
	if best.comparedCount < minComparedCommits {
		return
	}
	for _, relay := range senders {
		relay.OnlyAnnounces = relay != best
	}
	s.isComparing, s.changedAt = false, now
}
