package session

import (
	"sync/atomic"
	"time"
)

const progressInterval = 5 * time.Second

// TaskProgress prints how many of a number of tasks have ended. It is safe for concurrent use.
type TaskProgress struct {
	session               *Session
	description           string // If it is empty, nothing is printed.
	count                 int
	started               time.Time
	completed, lastReport atomic.Int64
}

// StartProgress returns the progress of count tasks that start now.
func (s *Session) StartProgress(description string, count int) *TaskProgress {
	return &TaskProgress{session: s, description: description, count: count, started: time.Now()}
}

// CountTask records the end of one task.
func (p *TaskProgress) CountTask() {
	elapsed := time.Since(p.started)
	done, period := p.completed.Add(1), int64(elapsed/progressInterval)
	if last := p.lastReport.Load(); p.description != "" && period > last && p.lastReport.CompareAndSwap(last, period) {
		p.session.Printf("%s: %d of %d (%.0f/s)", p.description, done, p.count, float64(done)/elapsed.Seconds())
	}
}

// PrintTotal follows the end of all tasks.
func (p *TaskProgress) PrintTotal() {
	if p.description != "" {
		p.session.Printf("%s: %d in %.1f s", p.description, p.count, time.Since(p.started).Seconds())
	}
}
