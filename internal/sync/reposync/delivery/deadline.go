package delivery

import (
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	// OverloadSlowdown is how much more slowly a Deadline runs while valid commits wait for this node.
	OverloadSlowdown = 15
	// maxSampleGap is the most that one sample counts. The rest is a pause of this process.
	maxSampleGap = time.Second
)

// Load is the state of this node in one sample of a Deadline.
type Load uint8

// The values of Load.
const (
	LoadNormal     Load = iota
	LoadOverloaded      // Valid commits wait for this node's processors or disk.
	LoadSuspended       // It can apply nothing, because it lacks the directory.
)

// Deadline ends every wait for a stream after Timing.BacklogTimeout, whatever evidence the stream has given for waiting
// longer. Nothing restarts it. It stops only while this node is paused or lacks the directory, which no stream can cause.
// A flood of valid commits can overload this node just as an honest backlog does, so an overload only slows it.
// See journal/decisions/deadline-for-streams.md.
type Deadline struct {
	elapsed   time.Duration
	sampledAt time.Time
	samples   syncutil.Queue[deadlineSample] // Those of the last BacklogTimeout of elapsed, oldest first.
	// horizon is the latest start of a wait that has expired, or zero.
	horizon time.Time
}

type deadlineSample struct {
	time    time.Time
	elapsed time.Duration
}

// Advance counts the time since its previous call, which should be less than maxSampleGap ago.
func (d *Deadline) Advance(timing *Timing, load Load, now time.Time) {
	gap := min(now.Sub(d.sampledAt), maxSampleGap)
	switch d.sampledAt = now; load {
	case LoadSuspended:
		return
	case LoadOverloaded:
		gap /= OverloadSlowdown
	}
	d.elapsed += gap
	d.samples.Push(deadlineSample{now, d.elapsed})
	for d.elapsed-d.samples.Front().elapsed >= timing.BacklogTimeout {
		d.horizon = d.samples.Pop().time
	}
}

// HasExpired reports whether a wait that began at startedAt must end. Time before the first sample does not count.
func (d *Deadline) HasExpired(startedAt time.Time) bool { return startedAt.Before(d.horizon) }
