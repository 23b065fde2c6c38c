package delivery

import (
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

const (
	sampleCount = 3
	// maxOverdueCommits is how many commits in a row may time out before a stream counts as down for their host.
	maxOverdueCommits = 3
)

// Watermark is a stream's progress through the commits of one host, or of all hosts. The zero value has none.
type Watermark struct {
	// Age is that of the last commit at ReceivedAt.
	Age        time.Duration
	ReceivedAt time.Time
	// AdvancedAt is when the revisions last gained Timing.MinAdvance, to advancedRev.
	AdvancedAt  time.Time
	advancedRev ids.TID

	// OvertakenAt is when a relay last began the backlog of an account with a commit that later ones had overtaken.
	OvertakenAt time.Time

	// rev is that of the last commit. One outlier has no lasting effect on it, and a replay has none on highestRev.
	rev, highestRev ids.TID
	// The last samples of highestRev and of Age, oldest first.
	earlierRevs [sampleCount]ids.TID
	earlierAges [2]time.Duration
	// overdueCount is the number of commits that have timed out since the last one arrived.
	overdueCount int
	// supersededRev is the latest commit that was fetched while the stream was down.
	supersededRev ids.TID
}

// Advance records the arrival of a commit. now is monotonic, and wallTime is only compared with revisions.
func (w *Watermark) Advance(timing *Timing, rev ids.TID, now, wallTime time.Time) {
	w.rev, w.Age, w.ReceivedAt, w.overdueCount = rev, wallTime.Sub(rev.Time()), now, 0
	rev = min(rev, ids.NewTID(wallTime, 0)) // A revision from the future would hide all later progress.
	w.highestRev = max(w.highestRev, rev)
	if rev.Time().Sub(w.advancedRev.Time()) > timing.MinAdvance {
		w.advancedRev, w.AdvancedAt = rev, now
	}
}

// GetHighestRev returns the highest revision so far, limited to the wall time of its arrival.
func (w *Watermark) GetHighestRev() ids.TID { return w.highestRev }

// TakeSample is called once in each Timing.SampleInterval. A pause of the process takes only one sample.
func (w *Watermark) TakeSample() {
	w.earlierRevs[copy(w.earlierRevs[:], w.earlierRevs[1:])] = w.highestRev
	w.earlierAges = [...]time.Duration{w.earlierAges[1], w.Age}
}

// IsReordered reports whether a commit at rev arrives well after later commits of its host.
func (w *Watermark) IsReordered(timing *Timing, rev ids.TID) bool {
	return w.highestRev.Time().Sub(rev.Time()) > timing.ReorderThreshold
}

// IsCatchUp reports whether a commit that arrives at this age has missed FreshnessTarget in an outage that is over: the
// stream was current at the older sample, or has gained on real time since. One that stays late delivers at the ordinary rate.
func (w *Watermark) IsCatchUp(age time.Duration) bool {
	const tolerance = FreshnessTarget / 2
	earlierAge := w.earlierAges[0]
	return age > FreshnessTarget && (earlierAge <= tolerance || age < earlierAge-tolerance)
}

// RecordOverdue records that commit is fetched because no stream has delivered it. A stream that is down, or that keeps
// missing commits, is then not waited for until it has reached commit. previousOverdueAt is Observation.OverdueAt.
func (w *Watermark) RecordOverdue(timing *Timing, commit *Commit, isDown bool, previousOverdueAt, now time.Time) {
	// The fetches during a stream's catch-up must not move its goal, or their load would keep it behind for ever.
	if !w.isSuperseded(timing, previousOverdueAt, now) {
		w.overdueCount++
	}
	if isDown || w.overdueCount >= maxOverdueCommits {
		w.supersededRev = max(w.supersededRev, ids.NewTID(commit.RevTime, 0))
	}
}

// isSuperseded reports whether the stream has yet to reach the commits that were fetched while it was down.
func (w *Watermark) isSuperseded(timing *Timing, overdueAt, now time.Time) bool {
	return w.rev < w.supersededRev && now.Sub(overdueAt) < timing.OutageWindow
}

// isBeyond reports whether any commit so far is clearly later than commit. That applies by the host's clock and by ours,
// because a relay that catches up, or resumes after a pause, has many seconds of commits in progress at once.
func (w *Watermark) isBeyond(timing *Timing, commit *Commit) bool {
	return w.highestRev.Time().After(commit.RevTime.Add(timing.ReorderBound)) && w.earlierRevs[0] >= commit.PageRev
}

// HasPassed reports whether the stream is now delivering commits that are clearly later than commit.
func (w *Watermark) HasPassed(timing *Timing, commit *Commit) bool {
	return w.isBeyond(timing, commit) && w.rev.Time().After(commit.RevTime.Add(timing.ReorderBound))
}

func (w *Watermark) isApproaching(timing *Timing, commit *Commit, now time.Time) bool {
	return now.Sub(w.AdvancedAt) < timing.AdvanceTimeout && !w.isBeyond(timing, commit)
}
