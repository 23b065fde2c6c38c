package scheduler

import (
	"context"
	"fmt"
	"os"
	"time"
)

// pollProbe measures how long ready sockets stay unread. When every processor has work, the Go runtime
// hardly polls the network, so requests and streams wait in the kernel, where no queue can order them.
//
// The probe writes a byte to a pipe, which becomes ready behind every socket that is ready already.
// Starting no work until a late byte is read moves that backlog into the scheduler's queue.
type pollProbe struct {
	writer        *os.File // Nil unless Scheduler.Run is in progress.
	isOutstanding bool
	// changedAt is when the last byte was written or read.
	changedAt time.Duration
}

// measureDelay returns the age of the outstanding byte, and writes one if it is due.
func (p *pollProbe) measureDelay(now time.Duration) time.Duration {
	if p.isOutstanding {
		return now - p.changedAt
	}
	if p.writer != nil && now-p.changedAt >= TickInterval {
		_, err := p.writer.Write([]byte{0})
		p.isOutstanding, p.changedAt = err == nil, now
	}
	return 0
}

// Run measures the delay of the network poller until ctx is canceled. Without it that delay counts as zero.
func (s *Scheduler) Run(ctx context.Context) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("opening the scheduler's probe: %w", err)
	}
	defer reader.Close()
	defer writer.Close()
	defer s.resetProbe(nil)
	defer context.AfterFunc(ctx, func() { _ = reader.SetReadDeadline(time.Now()) })()
	for buffer := make([]byte, 1); ; {
		s.resetProbe(writer)
		if _, err := reader.Read(buffer); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("reading the scheduler's probe: %w", err)
		}
	}
}

func (s *Scheduler) resetProbe(writer *os.File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.origin)
	if s.probe.isOutstanding {
		s.machine.ObservePollDelay(now - s.probe.changedAt)
	}
	s.probe = pollProbe{writer: writer, changedAt: now}
	s.startWaiters(now)
}
