// Package delivery decides whether a commit that a host has, and this node lacks, is lost or only late.
//
// Being behind is not damage: a late commit that is fetched costs its host a request just when the network is overloaded.
// So a commit is fetched only once every stream has skipped it, or has stopped advancing toward it through no fault of
// this node. Classify is that decision. The package reads no clock, does no I/O and takes no lock. See journal/decisions/head-audit.md.
package delivery

import (
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
)

// State is what the streams are doing about a missing commit.
type State uint8

// The results of Classify.
const (
	InTransit     State = iota // A stream may still deliver it.
	BehindAccount              // The same, and it waits in a relay behind earlier commits of its account.
	Deferred                   // It has arrived, and waits in this node's backlog.
	Refused                    // The host was banned, so any copy was discarded.
	Skipped                    // A stream has passed it, and none is expected to deliver it.
	Overdue                    // Every stream is down or has stopped advancing, or the Deadline has passed.
)

func (s State) String() string {
	return [...]string{"in transit", "behind its account", "deferred", "refused", "skipped", "overdue"}[s]
}

// IsInTransit reports whether a stream is still expected to deliver the commit.
func (s State) IsInTransit() bool { return s == InTransit || s == BehindAccount }

// Commit is the position in time of a commit that its host has named.
type Commit struct {
	// RevTime is the time of its revision, or the wall time at which the host named it if that is earlier.
	RevTime time.Time
	// PageRev is the latest revision, up to the present, of the heads that were listed with it. An
	// overloaded host may store a commit seconds after it has chosen the revision.
	PageRev ids.TID
	// CreatedAt estimates its creation on the monotonic clock.
	CreatedAt time.Time
}

// NewCommit describes a commit that was created between notBefore, which may be zero, and now.
// The host's clock is trusted only within those bounds.
func NewCommit(rev ids.TID, notBefore, now, wallTime time.Time) Commit {
	age := max(0, wallTime.Sub(rev.Time()))
	return Commit{RevTime: wallTime.Add(-age), PageRev: min(rev, ids.NewTID(wallTime, 0)), CreatedAt: syncutil.SelectLatest(now.Add(-age), notBefore)}
}

// Stream is what has been observed of one subscription that carries the commit's host. Times are zero until their event.
type Stream struct {
	IsHost       bool // It is the host's own stream, not a relay's.
	HasAttempted bool // A connection has succeeded or failed.
	IsConnected  bool
	IsDelivering bool // Commits are arriving, or would if this node read them.
	// IsRefusing says that the last attempt failed before a connection, and not by a timeout, which may only mean load.
	IsRefusing bool
	// IsExpired says that this node has been ready to read it for Timing.BacklogTimeout in total since the wait for the commit began.
	IsExpired bool

	DisconnectedAt time.Time // When its last connection ended.
	ReceivedAt     time.Time // When the last commit arrived.
	DelayedAt      time.Time // When this node last kept it from delivering.
	CursorLostAt   time.Time // When it last could not resume at this node's cursor.
	LiveStartAt    time.Time // When it last reconnected without a cursor, and so omitted what it had published.
	// AccountBacklogAt is when it last delivered a part of a backlog of the commit's account. It is zero for an unreliable relay.
	AccountBacklogAt time.Time
	// HostBacklogAt is the OvertakenAt of HostPosition, with the same exception.
	HostBacklogAt time.Time

	HostPosition, Position Watermark // In the commits of that host, and of all hosts.
}

// Observation is everything that Classify needs to know about a missing commit.
type Observation struct {
	Commit  Commit
	Streams []Stream

	IsRefused    bool // Its host has been banned since its creation.
	IsDeferred   bool // A copy from a reliable source is in this node's backlog.
	IsInPipeline bool // Such a copy waits for verification or for its identity barrier.
	IsExpired    bool // The Deadline for it has passed.
	// IsExpiredUnslowed says that it would have passed without this node's overload.
	IsExpiredUnslowed bool
	IsSuspended       bool // This node has applied nothing recently, because it was paused or without the directory.

	ResumedAt   time.Time // When the host last answered after a failure or a long wait.
	SuspendedAt time.Time // When IsSuspended last held.
	OverdueAt   time.Time // When a commit of the host was last fetched as Overdue.
}

// Classify returns the state of a missing commit at now.
func Classify(timing *Timing, o *Observation, now time.Time) State {
	switch {
	case o.IsRefused:
		return Refused
	case o.IsDeferred:
		return Deferred
	case o.IsExpired && !o.IsSuspended:
		return Overdue
	case o.isBehindAccount(timing, now):
		return BehindAccount
	case o.IsInPipeline || o.IsSuspended:
		return InTransit
	}
	state, isExpected := Overdue, false
	for index := range o.Streams {
		switch stream := &o.Streams[index]; {
		case !stream.IsConnected && now.Sub(o.ResumedAt) < timing.ReconnectTimeout:
			return InTransit // It was probably this node that was cut off, and the stream is about to resume.
		case stream.IsDown(timing, now):
		case now.Sub(syncutil.SelectLatest(stream.HostBacklogAt, o.SuspendedAt)) < timing.ReorderBound && !o.IsExpiredUnslowed:
			// A relay that catches up serves its accounts in turn, and this one may not have had its first. It has a backlog
			// if it has lacked the directory too, although its provisional commits were current.
			return InTransit
		case stream.HostPosition.HasPassed(timing, &o.Commit):
			state = Skipped
		case o.mayDeliver(timing, stream, now):
			isExpected = true
		}
	}
	// A commit that one stream has lost does not wait for the whole backlog of another.
	if isExpected && (state != Skipped || now.Sub(o.Commit.CreatedAt) < timing.SkippedTimeout) {
		return InTransit
	}
	return state
}

// IsDown reports whether the stream has refused connections for longer than a failover takes.
func (s *Stream) IsDown(timing *Timing, now time.Time) bool {
	return s.IsRefusing && now.Sub(s.DisconnectedAt) >= timing.FailoverTimeout
}

// isBehindAccount reports whether a relay is still delivering a backlog of the account. A busy relay lets other accounts go
// first, so its stream passes that account's newest commit without skipping it. See journal/bugs/overtaken-account-is-fetched.md.
func (o *Observation) isBehindAccount(timing *Timing, now time.Time) bool {
	for index := range o.Streams {
		stream := &o.Streams[index]
		isDraining := !stream.AccountBacklogAt.IsZero() && now.Sub(syncutil.SelectLatest(stream.AccountBacklogAt, stream.DelayedAt)) < timing.AccountBacklogTimeout
		if isDraining && !stream.IsDown(timing, now) {
			return now.Sub(o.Commit.CreatedAt) < timing.BacklogTimeout
		}
	}
	return false
}

// mayDeliver reports whether a stream that has not passed the commit is still given time for it.
func (o *Observation) mayDeliver(timing *Timing, stream *Stream, now time.Time) bool {
	commit := &o.Commit
	switch {
	case stream.IsExpired || stream.HostPosition.isSuperseded(timing, o.OverdueAt, now):
		return false
	case o.IsExpiredUnslowed && stream.Position.HasPassed(timing, commit):
		return false // This node reads later commits from the stream, so its own backlog is not what delays this one.
	case !stream.HasAttempted && !o.hasConnection():
		return true
	case stream.IsHost && now.Sub(stream.ReceivedAt) < timing.HostIdleTimeout:
		return true // A host's own stream has no reason to omit what the host lists.
	case commit.CreatedAt.Before(stream.CursorLostAt) && !stream.IsDelivering:
		return now.Sub(commit.CreatedAt) < timing.CursorLossTimeout
	}
	waitTime := now.Sub(syncutil.SelectLatest(commit.CreatedAt, stream.DelayedAt, o.ResumedAt))
	// For a host without later commits, those of all hosts show whether the stream is approaching this one.
	isApproaching := stream.HostPosition.isApproaching(timing, commit, now) || stream.Position.isApproaching(timing, commit, now)
	if commit.CreatedAt.Before(stream.LiveStartAt) && !isApproaching {
		return now.Sub(syncutil.SelectLatest(stream.LiveStartAt, stream.DelayedAt)) < timing.LiveStartTimeout
	}
	return waitTime < timing.DeliveryTimeout || waitTime < timing.BacklogTimeout && isApproaching
}

func (o *Observation) hasConnection() bool {
	for index := range o.Streams {
		if o.Streams[index].IsConnected {
			return true
		}
	}
	return false
}
