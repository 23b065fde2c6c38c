package scheduler

import (
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"
)

// pollProbe measures how long ready sockets stay unread. When every processor has work, the Go runtime hardly polls the
// network, so requests and streams wait in the kernel. The probe writes a byte to a pipe, which becomes ready behind them.
type pollProbe struct {
	writer        *os.File // Nil unless Scheduler.Run is in progress.
	isOutstanding bool
	// changedAt is when the last byte was written or read.
	changedAt time.Duration
	afterRead func()
}

// measureDelay returns the age of the outstanding byte, and writes one if it is due.
func (p *pollProbe) measureDelay(now time.Duration) time.Duration {
	if p.isOutstanding {
		return now - p.changedAt
	}
	if p.writer != nil && (now-p.changedAt >= TickInterval || p.afterRead != nil) {
		_, err := p.writer.Write([]byte{0})
		p.isOutstanding, p.changedAt = err == nil, now
	}
	return 0
}

// MeasureReadDelay implements readgate.Poller. A long delay limits the background work, as that of a turn does.
func (s *Scheduler) MeasureReadDelay() time.Duration {
	s.mu.Lock()
	delay := max(s.probe.measureDelay(time.Since(s.origin)), s.machine.lastPollDelay)
	s.mu.Unlock()
	s.ObserveReadDelay(delay)
	return delay
}

// ObserveReadDelay takes the time for which a read that takes no turn has waited for a processor.
func (s *Scheduler) ObserveReadDelay(delay time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.observeWait(Read, delay, time.Since(s.origin))
}

// AfterPoll implements readgate.Poller.
func (s *Scheduler) AfterPoll(resume func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.probe.afterRead = resume
	if s.probe.measureDelay(time.Since(s.origin)); !s.probe.isOutstanding {
		s.probe.afterRead = nil
		go resume()
	}
}

// Run measures the delay of the network poller until ctx is canceled. Without it that delay counts as zero.
func (s *Scheduler) Run(ctx context.Context) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("opening the scheduler's probe: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { s.watchSpareProcessors(ctx, readProcessorTimes) })
	defer watcher.Wait()
	defer cancel()
	defer reader.Close()
	defer writer.Close()
	defer s.resetProbe(nil)
	defer context.AfterFunc(ctx, func() { _ = reader.SetReadDeadline(time.Now()) })()
	pipe, _ := reader.SyscallConn() // It fails only for a nil file.
	var buffer [1]byte
	isStarted := false
	// Unlike a loop of reads, this waits for the poller also if the next byte is written during resetProbe.
	err = pipe.Read(func(descriptor uintptr) (isDone bool) {
		if byteCount, _ := syscall.Read(int(descriptor), buffer[:]); byteCount == 1 || !isStarted {
			isStarted = true
			s.resetProbe(writer)
		}
		return false
	})
	if ctx.Err() == nil {
		return fmt.Errorf("reading the scheduler's probe: %w", err)
	}
	return nil
}

func (s *Scheduler) resetProbe(writer *os.File) {
	s.mu.Lock()
	now, previous := time.Since(s.origin), s.probe
	if previous.isOutstanding {
		s.machine.ObservePollDelay(now - previous.changedAt)
	}
	s.probe = pollProbe{writer: writer, changedAt: now}
	s.startWaiters(now)
	s.mu.Unlock()
	if previous.afterRead != nil {
		previous.afterRead()
	}
}
