package reposync

import (
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
)

// A stream is serial, so once bulk commits fill its source's memory budget, live commits wait behind
// them in the socket whatever their priority. If that lasts, bulk commits are dropped unread, and
// their repositories are repaired from the hosts at the pace that the sink allows.
const (
	// maxBlockedTime is how long a source may be held up, without a break of as long, before that.
	maxBlockedTime = 250 * time.Millisecond
	// sheddingPeriod is how long shedding stays on after the last dropped commit.
	sheddingPeriod = 5 * time.Second
)

// sheddingState decides whether a source drops bulk commits. Engine.mu guards it.
type sheddingState struct {
	bulkBytes   int // The part of source.inputBytes.
	blockedTime time.Duration
	unblockedAt time.Time
	until       time.Time
}

func (s *sheddingState) extend(now time.Time) {
	if until := now.Add(sheddingPeriod); until.After(s.until) {
		s.until = until
	}
}

// noteBlocked records that the source waited for memory from start until now.
func (src *source) noteBlocked(start, now time.Time) {
	state := &src.shedding
	if start.Sub(state.unblockedAt) > maxBlockedTime {
		state.blockedTime = 0
	}
	// One long wait shows that the sink or the directory stalled, which shedding would not cure.
	state.blockedTime, state.unblockedAt = state.blockedTime+min(now.Sub(start), maxBlockedTime/4), now
	if state.blockedTime >= maxBlockedTime {
		state.extend(now)
	}
}

// shouldShed reports whether a bulk input of entry is dropped. After one is, those that follow it
// could only be held, so they are dropped too while the repair lasts.
func (e *Engine) shouldShed(src *source, entry *repoEntry, now time.Time) bool {
	state := &src.shedding
	// A relay's cost is per byte, so fetching a commit again would only add to its overload. A view
	// without readers works off its backlog sooner from the stream than from the hosts.
	if !e.hasReaders() {
		return false
	}
	// A small window frees the budget so slowly that the first waits for it would already make live commits late.
	if e.output.window.getLimit() < maxBulkBatchWeight && state.bulkBytes > maxSourceBytes/8*7 {
		state.extend(now)
	}
	if !now.Before(state.until) {
		return false
	}
	if state.bulkBytes > maxSourceBytes/2 || e.inputBytes > maxInputBytes*3/4 && state.bulkBytes > guaranteedSourceBytes/2 {
		state.extend(now)
		return true
	}
	return entry.shedRev != 0 || entry.isLarge && entry.repair.required
}

// shed turns in into a hint that its repository has advanced. It returns false if the entry has such
// a hint waiting already, which then stands for this one too.
func (e *Engine) shed(in *input, entry *repoEntry) bool {
	e.metrics.shedCommits.Inc()
	isFirst := entry.shedRev == 0
	entry.shedRev = max(entry.shedRev, in.summary.Rev, 1)
	in.peekedEvent = peekedEvent{summary: firehose.Summary{DID: in.summary.DID}}
	in.isBulk, in.isShed, in.verification.isDecoded = false, true, true
	return isFirst
}
