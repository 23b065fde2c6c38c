package directory

import "time"

const (
	maxClockStep = time.Minute
	// maxClockDriftRatio lets the wall clock be slewed by 1 part in this many.
	maxClockDriftRatio = 100
)

// clock follows the wall clock, except through a step. Timestamps never
// decrease, so one forward step of three days would otherwise close every
// recovery window and then freeze time. A restart accepts the wall clock again.
type clock struct {
	readWallClock  func() time.Time
	wallStart      time.Time
	monotonicStart time.Time
}

func newClock(readWallClock func() time.Time) *clock {
	return &clock{readWallClock: readWallClock, wallStart: readWallClock(), monotonicStart: time.Now()}
}

func (c *clock) readMilliseconds() int64 {
	elapsed := time.Since(c.monotonicStart)
	expected := c.wallStart.UnixMilli() + elapsed.Milliseconds()
	tolerance := (maxClockStep + elapsed/maxClockDriftRatio).Milliseconds()
	if wall := c.readWallClock().UnixMilli(); wall >= expected-tolerance && wall <= expected+tolerance {
		return wall
	}
	return expected
}

// readTimestamp returns this member's time, unless that is far ahead of most members'. A restart with a wrong clock would
// otherwise close every recovery window too.
func (d *Directory) readTimestamp() int64 {
	ownMs := d.clock.readMilliseconds()
	if majority, isKnown := d.ReadMajorityClock(); isKnown && ownMs > majority.Add(maxClockStep).UnixMilli() {
		return majority.UnixMilli()
	}
	return ownMs
}
