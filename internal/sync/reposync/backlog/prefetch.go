package backlog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/purgetree"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

// A relay with the extension only announces bulk and late commits, so that they do not fill the connection that
// carries the live ones. Each is fetched from one relay, shortly before its time slice. See journal/decisions/deferral.md.
const (
	// The window allows about 100 MB/s at a round trip of 150 ms.
	maxPrefetchRequests     = 8
	maxPrefetchRequestBytes = 2 << 20
	MaxPrefetchedBytes      = maxPrefetchRequests * maxPrefetchRequestBytes
	// minBulkRunLimit is the bytes of a run while many repositories wait. The oldest commit waits for one run of each, so
	// 1,000 accounts add about 1.5 s at 50,000 deletes/s with proofs.
	minBulkRunLimit = 64 << 10
	// If a relay sends no byte for silenceTimeout, a request is left to another that has announced the same commits.
	silenceTimeout     = delivery.FreshnessTarget / 4
	prefetchRetryDelay = 200 * time.Millisecond
	// A request delays its relay's frames by the time that it takes beyond a second and this rate.
	minPrefetchBytesPerSecond = 1 << 20
)

var errSilentRelay = errors.New("the relay has sent nothing, and another has the same commits")

// prefetchState is what has been observed of one relay's getFrames. The engine's mutex guards it.
type prefetchState struct {
	// The requests from failingSince to FailedAt have all failed, in ways that may pass. A success resets both.
	failingSince, failedAt time.Time
	// delay is the time, up to delayedUntil, in which some request was overdue or has failed.
	delay        time.Duration
	delayedUntil time.Time
	readBytes    atomic.Int64 // Of all requests, which share one link. It needs no lock.
}

func (s *prefetchState) isFailing(now time.Time) bool {
	return now.Sub(s.failedAt) < peer.UnhealthyPeriod
}

// recordResult reports whether the frames of a failed request are worth another one.
func (s *prefetchState) recordResult(request *prefetchRequest, err error, now time.Time) (mayRetry bool) {
	startedAt := syncutil.SelectLatest(request.startedAt, now.Add(-time.Duration(request.intervalCount+1)*silenceTimeout))
	dueAt := startedAt.Add(time.Second + time.Duration(request.byteCount)*time.Second/minPrefetchBytesPerSecond)
	delayEnd := now
	if err != nil { // However quickly it has failed, its frames have lost all of its time and the pause before the next one.
		dueAt, delayEnd = startedAt, now.Add(prefetchRetryDelay)
	}
	if delay := delayEnd.Sub(syncutil.SelectLatest(dueAt, s.delayedUntil)); delay > 0 {
		s.delay, s.delayedUntil = s.delay+delay, delayEnd
	}
	if err == nil {
		s.failingSince, s.failedAt = time.Time{}, time.Time{}
		return false
	}
	if startedAt.Sub(s.failedAt) > delivery.FreshnessTarget {
		s.failingSince = startedAt
	}
	s.failedAt = now
	failedTime := now.Sub(s.failingSince)
	for _, run := range request.runs { // The success of other requests gives these frames no more time.
		failedTime = max(failedTime, run.queue.failedTime)
		run.queue.failedTime += delayEnd.Sub(startedAt)
	}
	return !errors.Is(err, stream.ErrFrameNotServed) && !hostapi.IsUnsupported(err) && failedTime < hostclient.StallTimeout
}

// prefetcher fetches one relay's referenced frames for one work queue. The engine's mutex guards it.
type prefetcher struct {
	*Backlog
	source *sourceBacklog
	isBulk bool
	// savesBytes is false on loopback, where a tree would cost as much processor time as the proofs that it replaces.
	savesBytes   bool
	work         workQueue // The repositories whose next frame it has to fetch.
	requestCount int
	byteCount    int // Of the frames that are being fetched or wait in memory.
	// lostFramesAt is when this work queue last gave up on a request. A relay that has trimmed bulk frames still has the live ones.
	lostFramesAt time.Time
}

// prefetchRun is the frames at the front of a queue that one request covers. They stay there until it ends.
type prefetchRun struct {
	entry      *repotable.Entry
	queue      *deferredQueue
	frameCount int
	lease      *purgetree.Lease // May be nil.
}

// prefetchRequest is the work of one round trip, or of two if a frame turns out to need its proof.
type prefetchRequest struct {
	referenceList
	runs   []prefetchRun
	leases []*purgetree.Lease // One for each reference. It is nil if the frame is requested with its proof.
	// mayBeTrimmed says, for each reference, that it has waited in this node. Otherwise its relay is at fault for lacking it.
	mayBeTrimmed []bool
	startedAt    time.Time
	// intervalCount is the number of silenceTimeout intervals that have passed. A pause of this process is only one.
	intervalCount int
}

func (d *Backlog) startPrefetcher(src *sourceBacklog, isBulk bool) *prefetcher {
	p := &prefetcher{Backlog: d, source: src, isBulk: isBulk, savesBytes: !netclient.IsLoopbackURL(src.URL), work: workQueue{wake: syncutil.NewSignal()}}
	for range maxPrefetchRequests {
		d.env.Spawn(p.run)
	}
	return p
}

// canRequest reports whether a request may start. On a full link, bulk requests go one at a time.
func (p *prefetcher) canRequest() bool {
	isLinkFull := p.isBulk && p.requestCount > 0 && p.source.MayHaveFullLink(time.Now())
	return p.work.waiting.Len() > 0 && p.byteCount < MaxPrefetchedBytes && !isLinkFull
}

func (p *prefetcher) release(byteCount int) {
	if p.byteCount -= byteCount; p.canRequest() {
		p.work.wake.Notify()
	}
}

func (p *prefetcher) run(ctx context.Context) error {
	client := hostclient.New(p.env.Network, &hostclient.Transport{ByteCount: p.env.Metrics.PrefetchedBytes, SharedCount: &p.source.prefetch.readBytes})
	p.env.Lock()
	defer p.env.Unlock()
	for p.env.WaitForSignal(ctx, p.work.wake, p.canRequest) == nil {
		if delay := prefetchRetryDelay - time.Since(p.source.prefetch.failedAt); delay > 0 {
			p.env.Unlock()
			_ = syncutil.Sleep(ctx, delay, nil) // The loop's condition checks ctx.
			p.env.Lock()
			continue
		}
		request, hasFailed := p.takeRuns(), time.Since(p.lostFramesAt) < delivery.FreshnessTarget
		var frames []fetchedFrame
		var err error
		p.requestCount++
		p.work.wake.Notify()
		p.env.Unlock()
		if len(request.runs) > 0 && !hasFailed {
			frames, err = p.fetchFrames(ctx, client, &request)
		}
		p.env.Lock()
		if p.requestCount--; ctx.Err() == nil {
			p.finishRequest(&request, frames, err, time.Now())
		}
	}
	return ctx.Err()
}

// watchRequest calls fetch with a context that ends once the relay is silent while another could supply frames of the request.
func (p *prefetcher) watchRequest(ctx context.Context, request *prefetchRequest, fetch func(context.Context) ([][]byte, error)) ([][]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	readBytes := p.source.prefetch.readBytes.Load()
	watcher.Go(func() {
		for syncutil.Sleep(ctx, silenceTimeout, nil) == nil {
			request.intervalCount++
			previousBytes := readBytes
			if readBytes = p.source.prefetch.readBytes.Load(); readBytes > previousBytes {
				continue
			}
			p.env.WithLock(func() {
				if slices.ContainsFunc(request.runs, prefetchRun.hasOtherSource) {
					cancel(errSilentRelay)
				}
			})
		}
	})
	defer watcher.Wait()
	defer cancel(nil)
	return fetch(ctx)
}

func (run prefetchRun) hasOtherSource() bool {
	now := time.Now()
	return slices.ContainsFunc(run.queue.repo.queues, func(other *deferredQueue) bool {
		isUsable := !other.isUnreliable(now) && !other.source.prefetch.isFailing(now) && !slices.Contains(other.repo.trimmers, other.source)
		return other != run.queue && isUsable && other.frames.Front().rev <= run.queue.frames.Front().rev
	})
}

func (p *prefetcher) takeRuns() (request prefetchRequest) {
	waiting := &p.work.waiting
	request.startedAt = time.Now()
	// A repository gets one run per round trip, and a request takes every time slice that fits: a busy account's is the last.
	runLimit := repotable.MaxVerifyBatchBytes
	if p.isBulk {
		runLimit = minBulkRunLimit
	}
	maxRunBytes := max(runLimit, maxPrefetchRequestBytes/waiting.Len())
	for waiting.Len() > 0 && !request.isFull() {
		p.addRun(&request, waiting.Pop(), maxRunBytes)
	}
	p.byteCount += request.byteCount
	return request
}

func (r *prefetchRequest) isFull() bool {
	return r.byteCount >= maxPrefetchRequestBytes || len(r.sizes) == stream.MaxRequestedFrames
}

// addRun adds the next frames of a repository whose item has just left the work queue.
func (p *prefetcher) addRun(request *prefetchRequest, item *scheduler.Entry[*repotable.Entry], maxRunBytes int) {
	entry, now := item.Value, request.startedAt
	if !p.startTimeSlice(entry) {
		return
	}
	state := getDeferred(entry)
	if p.source.prefetch.isFailing(now) && state.selectQueue(now) != state.next {
		p.resumeRepo(entry, now)
		p.repos.ReleaseIfIdle(entry)
		return
	}
	run, runBytes := prefetchRun{entry: entry, queue: state.next, lease: p.acquireTree(entry, now)}, 0
	if item.Key.Class == scheduler.Live { // It gets no other run until this one has passed the window.
		maxRunBytes = maxPrefetchRequestBytes
	}
	lease := run.lease
	for index := range run.queue.frames.Len() {
		frame := &run.queue.frames.All()[index]
		if runBytes >= maxRunBytes || len(request.sizes) == stream.MaxRequestedFrames || frame.isBulk() && !p.isBulk {
			break
		}
		if run.frameCount, runBytes = run.frameCount+1, runBytes+frame.sizeBytes; frame.isReference() {
			frame.isRequested, request.leases = true, append(request.leases, lease)
			request.addFrame(entry, frame)
			request.mayBeTrimmed = append(request.mayBeTrimmed, now.Sub(frame.token.Span.OpenedAt) >= stream.MaxLiveAge)
		} else {
			lease = nil // The tree will not have this commit's deletes before it is applied.
		}
	}
	p.work.waiting.Charge(item.Key, p.computeCost(entry, runBytes)-item.Cost)
	request.runs = append(request.runs, run)
}

// finishRequest stores the frames of a request. Unless it will be repeated, missing frames are forgotten like any that a
// relay does not deliver: the other relay supplies them, or else the host.
func (p *prefetcher) finishRequest(request *prefetchRequest, frames []fetchedFrame, err error, now time.Time) {
	mayRetry := (frames != nil || err != nil) && p.source.prefetch.recordResult(request, err, now)
	if err != nil && !mayRetry {
		p.source.PrefetchFailedAt, p.lostFramesAt = now, now
		p.peers.Reject(request.runs[0].entry.DID, p.source.URL, verify.ReasonUnservedFrame, err.Error())
	}
	isLost := frames == nil && !mayRetry
	if frames == nil {
		p.release(request.byteCount)
	}
	for _, run := range request.runs {
		if run.lease != nil {
			p.trees.Release(run.lease)
		}
		for index := range run.frameCount {
			if isLost {
				p.discardFrame(run.queue, now)
			} else if frame := &run.queue.frames.All()[index]; frame.isRequested {
				if frame.isRequested = false; frames != nil {
					p.storeFrame(run.entry, frame, frames[0], now)
					frames = frames[1:]
				}
			}
		}
		p.resumeRepo(run.entry, now)
		p.repos.ReleaseIfIdle(run.entry)
	}
}

func (p *prefetcher) storeFrame(entry *repotable.Entry, frame *deferredFrame, fetched fetchedFrame, now time.Time) {
	if frame.isTrimmed = fetched.isTrimmed; fetched.isTrimmed {
		p.release(frame.sizeBytes)
		return
	}
	frame.data, frame.checked, frame.prefetcher = fetched.data, fetched.checked, p
	if frame.checked != nil {
		p.env.Metrics.CommitsWithoutProof.Inc()
	} else if frame.isBulk() && p.savesBytes {
		p.trees.ObserveProof(entry.DID, frame.opCount, frame.sizeBytes, now)
	}
}
