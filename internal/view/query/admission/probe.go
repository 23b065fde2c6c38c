package admission

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"
)

const (
	// probeInterval is the shortest time between two probes.
	probeInterval = 5 * time.Millisecond
	// maxBacklog is how long a ready socket may wait before requests are paused.
	maxBacklog = 10 * time.Millisecond
)

// BacklogProbe detects that ready sockets are not being read. When every processor has work, the Go
// runtime hardly polls the network, so requests, change feeds and relay streams all wait in the
// kernel, where no limit can see them.
//
// The probe writes a byte to a pipe, which becomes ready behind every socket that is ready already.
// Pausing a Gate until a late byte is read moves that backlog into the gate's queue, without leaving
// a processor idle. A BacklogProbe is safe for concurrent use.
type BacklogProbe struct {
	reader, writer *os.File
	origin         time.Time
	// state is the time since origin at which the outstanding byte was written or, if negative,
	// at which the last one was read.
	state atomic.Int64
}

// NewBacklogProbe opens the probe's pipe. The caller must call Run and Close.
func NewBacklogProbe() (*BacklogProbe, error) {
	reader, writer, err := os.Pipe()
	return &BacklogProbe{reader: reader, writer: writer, origin: time.Now()}, err
}

// IsBacklogged reports whether a probe is late, and sends one if it is due.
func (p *BacklogProbe) IsBacklogged() bool {
	now, state := time.Since(p.origin), time.Duration(p.state.Load())
	if state > 0 {
		return now-state > maxBacklog
	}
	if now+state >= probeInterval && p.state.CompareAndSwap(int64(state), int64(now)) {
		if _, err := p.writer.Write([]byte{0}); err != nil {
			p.state.Store(-int64(now))
		}
	}
	return false
}

// Run reads the probes and resumes gate after each, until ctx is canceled.
func (p *BacklogProbe) Run(ctx context.Context, gate *Gate) error {
	defer context.AfterFunc(ctx, func() { _ = p.reader.SetReadDeadline(time.Now()) })()
	for buffer := make([]byte, 1); ; {
		if _, err := p.reader.Read(buffer); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		p.state.Store(-int64(time.Since(p.origin)))
		gate.Resume()
	}
}

// Close closes the pipe.
func (p *BacklogProbe) Close() error { return errors.Join(p.reader.Close(), p.writer.Close()) }
