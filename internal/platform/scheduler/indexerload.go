package scheduler

import "time"

// IndexerLoad is what the admission of reads needs to know of an indexer in the same process. It is zero without one.
type IndexerLoad struct {
	// CommitCount is the number of all commits that the indexer has accepted.
	CommitCount int64
	// BacklogCount is the number of new commits that waited in a backlog when StartedCount, which counts those that have left it, last changed.
	BacklogCount, StartedCount int64
	// HasLateFills reports that fills have recently waited for a processor.
	HasLateFills bool
}

// CountCommit is called for each commit that a view accepts.
func (s *Scheduler) CountCommit() { s.commitCount.Add(1) }

// ObserveLiveBacklog is called when a deferred commit starts as live work, with the number of those that still wait.
func (s *Scheduler) ObserveLiveBacklog(backlogCount int) {
	s.liveBacklogCount.Store(int64(backlogCount))
	s.startedBacklogCount.Add(1)
}

// PrioritizeCommits implements readgate.Poller. The credit of Live keeps processors free for reads, so it must not apply
// while reads yield to commits. The exemption ends after stallThreshold, because the gate takes no samples without reads.
func (s *Scheduler) PrioritizeCommits() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.livePriorityUntil = time.Since(s.origin) + stallThreshold
}

// GetIndexerLoad implements readgate.Poller.
func (s *Scheduler) GetIndexerLoad() IndexerLoad {
	s.mu.Lock()
	defer s.mu.Unlock()
	return IndexerLoad{
		CommitCount: s.commitCount.Load(), StartedCount: s.startedBacklogCount.Load(), BacklogCount: s.liveBacklogCount.Load(),
		HasLateFills: time.Since(s.origin) < s.lateFillsUntil,
	}
}
