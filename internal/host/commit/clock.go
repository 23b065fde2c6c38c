package commit

import (
	"math/rand/v2"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

// MaxClockLead is how far the wall clock may run ahead of the reference before it is ignored.
// It is below the drift that consumers tolerate in a revision.
const MaxClockLead = time.Minute

// Clock issues TIDs. Revisions never decrease, so one from the far future would make
// consumers reject a repository until that time. The Clock therefore follows the wall clock only up
// to MaxClockLead beyond a reference that advances with the monotonic clock. It is safe for concurrent use.
type Clock struct {
	readWallClock func() time.Time
	clockID       uint

	mutex       sync.Mutex
	reference   time.Time // The trusted time at referenceAt.
	referenceAt time.Time // Has a monotonic reading.
	last        time.Time // The time of the latest TID.
}

// NewClock returns a Clock whose first reference is the wall clock.
func NewClock(readWallClock func() time.Time) *Clock {
	clock := &Clock{readWallClock: readWallClock, clockID: rand.UintN(hostapi.RestoreClockID)}
	clock.SetReference(readWallClock())
	return clock
}

// SetReference declares the current time according to another machine.
func (c *Clock) SetReference(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reference, c.referenceAt = now.Round(0), time.Now()
}

// Now returns the wall-clock time, unless it is implausibly late.
func (c *Clock) Now() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readLocked()
}

func (c *Clock) readLocked() time.Time {
	now, expected := c.readWallClock().Round(0), c.reference.Add(time.Since(c.referenceAt))
	if now.Sub(expected) > MaxClockLead {
		return expected
	}
	return now
}

// measureLead returns how far rev is ahead of both the wall clock and the reference. One clock alone can be behind.
func (c *Clock) measureLead(rev ids.TID) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return min(rev.Time().Sub(c.readLocked()), rev.Time().Sub(c.reference.Add(time.Since(c.referenceAt))))
}

// NewRecordKey returns a TID above every one that it has returned.
func (c *Clock) NewRecordKey() ids.TID {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := c.readLocked().Truncate(time.Microsecond); now.After(c.last) {
		c.last = now
	} else {
		c.last = c.last.Add(time.Microsecond)
	}
	return ids.NewTID(c.last, c.clockID)
}

// NewRevision returns the revision that follows previous.
func (c *Clock) NewRevision(previous ids.TID) ids.TID {
	return max(ids.NewTID(c.Now(), c.clockID), previous+1)
}
