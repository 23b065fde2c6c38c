package replication

import (
	"context"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// A restore waits one lease for the former service to read the record. A paused process misses that, so it reads the
// record before it publishes an event, passes a read barrier or answers a write again. Only a pause delays requests: an
// outage of the archive alone does not.

// instant is a reading of both clocks, because a machine's suspension can stop the monotonic one.
type instant struct{ monotonic, wall time.Time }

func readClocks() instant {
	now := time.Now()
	return instant{now, now.Round(0)}
}

func (i instant) add(duration time.Duration) *instant {
	return &instant{i.monotonic.Add(duration), i.wall.Add(duration)}
}

// hasReached reports whether either clock has reached deadline, which may be nil.
func (i instant) hasReached(deadline *instant) bool {
	return deadline != nil && !(i.monotonic.Before(deadline.monotonic) && i.wall.Before(deadline.wall))
}

// isPauseUnchecked reports whether the process has been paused, and has not tried to read the record since.
func (g *Group) isPauseUnchecked() bool {
	deadline := g.archiver.pauseDeadline.Load()
	return deadline != nil && readClocks().hasReached(deadline)
}

// waitForPauseCheck returns ErrNoLeader if the member stops, as it does if it was replaced during a pause.
func (g *Group) waitForPauseCheck(ctx context.Context) error {
	if !g.isPauseUnchecked() {
		return nil
	}
	g.archiver.pauseSignal.Notify()
	return g.waitUntil(ctx, func() bool { return !g.isPauseUnchecked() })
}

// watchPauses advances archiver.pauseDeadline while the process runs, and after each check of the record.
func (g *Group) watchPauses(ctx context.Context) error {
	interval, timeout := g.config.Archive.PollInterval/2, archiveGracePolls*g.config.Archive.PollInterval
	for ctx.Err() == nil {
		previous, now := g.archiver.pauseDeadline.Load(), readClocks()
		for deadline := previous; now.hasReached(deadline); now = readClocks() {
			deadline = now.add(timeout + interval) // Another pause would outdate the result.
			if err := g.checkRecord(ctx, timeout); err != nil {
				return g.noteSuperseded(err)
			}
		}
		if ctx.Err() != nil { // The record may not have been read.
			break
		}
		g.archiver.pauseDeadline.CompareAndSwap(previous, now.add(3*interval))
		if readClocks().hasReached(previous) {
			g.mutex.Lock()
			g.notifyWaiters()
			g.mutex.Unlock()
		}
		select {
		case <-g.node.AfterTick(interval):
		case <-g.archiver.pauseSignal:
		case <-ctx.Done():
		}
	}
	return nil
}

// checkRecord returns an error only if the record shows, within timeout, that this member must stop.
func (g *Group) checkRecord(ctx context.Context, timeout time.Duration) error {
	g.mutex.Lock()
	isRunning := g.raft != nil // A start reads the record itself.
	g.mutex.Unlock()
	ctx, cancel := activetime.WithTimeout(ctx, timeout)
	defer cancel()
	for ; isRunning && g.archiver.service.Load().IsRegistered && ctx.Err() == nil; syncutil.Sleep(ctx, timeout/8, nil) {
		if _, err := (archiveSource{g}).SyncRecord(ctx); err == nil || logarchive.IsFatal(err) {
			return err
		}
	}
	return nil
}

// guardResponse checks for a pause at the last moment at which handler's response can still be withheld.
func (g *Group) guardResponse(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if g.archiver.log == nil {
			return handler(w, r)
		}
		guarded := &guardedResponse{ResponseWriter: w, group: g}
		if err := handler(guarded, r); err != nil && !guarded.isWithheld || guarded.start() { // An empty response starts now.
			return err
		}
		w.Header().Del("Content-Length")
		w.Header().Del("Content-Encoding")
		return ErrOutcomeUnknown
	}
}

type guardedResponse struct {
	http.ResponseWriter
	group                 *Group
	isStarted, isWithheld bool
}

// start reports whether the response may be sent.
func (r *guardedResponse) start() bool {
	if !r.isStarted {
		r.isStarted, r.isWithheld = true, r.group.waitForPauseCheck(r.group.lifetime) != nil
	}
	return !r.isWithheld
}

func (r *guardedResponse) WriteHeader(status int) {
	if r.start() {
		r.ResponseWriter.WriteHeader(status)
	}
}

func (r *guardedResponse) Write(content []byte) (int, error) {
	if !r.start() {
		return len(content), nil
	}
	return r.ResponseWriter.Write(content)
}

func (r *guardedResponse) FlushError() error {
	if !r.start() {
		return nil
	}
	return http.NewResponseController(r.ResponseWriter).Flush()
}

func (r *guardedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
