package reposync

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/sync/stream"
)

// A relay with the extension only announces bulk and late commits, so that they do not fill the connection that
// carries the live ones. Each is fetched from one relay, shortly before its turn. See journal/deferral.md.
const (
	// The window allows about 100 MB/s at a round trip of 150 ms.
	maxPrefetchRequests     = 8
	maxPrefetchRequestBytes = 2 << 20
	maxPrefetchedBytes      = maxPrefetchRequests * maxPrefetchRequestBytes
	reasonUnservedFrame     = "unserved_frame"
)

// prefetcher fetches one relay's announced frames for one lane. core.mu guards it.
type prefetcher struct {
	*deferral
	source       *source
	isBulk       bool
	lane         deferralLane // The repositories whose next frame it has to fetch.
	requestCount int
	byteCount    int // Of the frames that are being fetched or wait in memory.
}

// prefetchRun is the frames at the front of a queue that one request covers. They stay there until it ends.
type prefetchRun struct {
	entry      *repoEntry
	queue      *deferredQueue
	frameCount int
}

// prefetchRequest is one call of stream.GetFrames.
type prefetchRequest struct {
	runs      []prefetchRun
	announced []firehose.Summary
	sizes     []int
	byteCount int
}

func (d *deferral) startPrefetcher(src *source, isBulk bool) *prefetcher {
	p := &prefetcher{deferral: d, source: src, isBulk: isBulk, lane: deferralLane{wake: newSignal()}}
	for range maxPrefetchRequests {
		d.spawn(p.run)
	}
	return p
}

// canRequest reports whether a request may start. While the relay's live commits are late, the link may
// be full, so bulk requests go one at a time.
func (p *prefetcher) canRequest() bool {
	isLinkFull := p.isBulk && p.requestCount > 0 && p.source.health.lag > stream.MaxLiveAge && p.source.isDelivering(time.Now())
	return p.lane.turns.Len() > 0 && p.byteCount < maxPrefetchedBytes && !isLinkFull
}

func (p *prefetcher) release(byteCount int) {
	if p.byteCount -= byteCount; p.canRequest() {
		p.lane.wake.notify()
	}
}

func (p *prefetcher) run(ctx context.Context) error {
	client := p.newMeteredClient(&meteredTransport{byteCount: p.metrics.prefetchedBytes})
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.waitForSignal(ctx, p.lane.wake, p.canRequest) == nil {
		request, hasFailed := p.takeRuns(), time.Since(p.source.prefetchFailedAt) < freshnessTarget
		var frames [][]byte
		var err error
		p.requestCount++
		p.lane.wake.notify()
		p.mu.Unlock()
		if len(request.runs) > 0 && !hasFailed {
			frames, err = request.fetchFrames(ctx, client, p.source.url)
		}
		p.mu.Lock()
		if p.requestCount--; ctx.Err() == nil {
			p.finishRequest(&request, frames, err, time.Now())
		}
	}
	return ctx.Err()
}

func (p *prefetcher) takeRuns() (request prefetchRequest) {
	turns := &p.lane.turns
	// A repository gets one run per round trip, and a request takes every turn that fits: a busy account's is the last.
	maxRunBytes := max(maxVerifyBatchBytes, maxPrefetchRequestBytes/turns.Len())
	for turns.Len() > 0 && request.byteCount < maxPrefetchRequestBytes && len(request.sizes) < stream.MaxRequestedFrames {
		turn := p.takeTurn(&p.lane)
		if turn == nil {
			continue
		}
		run, runBytes := prefetchRun{entry: turn.Value, queue: turn.Value.deferred.next}, 0
		for _, frame := range run.queue.frames.all() {
			if runBytes >= maxRunBytes || len(request.sizes) == stream.MaxRequestedFrames || frame.isBulk() && !p.isBulk {
				break
			}
			if run.frameCount, runBytes = run.frameCount+1, runBytes+frame.sizeBytes; frame.isAnnounced() {
				summary := firehose.Summary{Type: firehose.TypeCommit, Seq: frame.announcedSeq, DID: run.entry.did, Rev: frame.rev, Commit: frame.commit, OpCount: frame.opCount}
				request.announced, request.sizes = append(request.announced, summary), append(request.sizes, frame.sizeBytes)
				request.byteCount += frame.sizeBytes
			}
		}
		turns.Charge(turn.Key, p.computeCost(run.entry, runBytes)-turn.Cost)
		request.runs = append(request.runs, run)
	}
	p.byteCount += request.byteCount
	return request
}

func (r *prefetchRequest) fetchFrames(ctx context.Context, client *http.Client, relayURL string) ([][]byte, error) {
	ctx, cancel := activetime.WithTimeout(ctx, stallTimeout)
	defer cancel()
	seqs := make([]int64, len(r.announced))
	for index, summary := range r.announced {
		seqs[index] = summary.Seq
	}
	frames, err := stream.GetFrames(ctx, client, relayURL, seqs, r.sizes)
	for index, frame := range frames {
		if summary, _ := firehose.Peek(frame); summary != r.announced[index] {
			return nil, fmt.Errorf("the frame with seq=%d is %+v, but was announced as %+v", seqs[index], summary, r.announced[index])
		}
	}
	return frames, err
}

// finishRequest stores the frames of a request. Without frames, they are forgotten like any that a relay
// does not deliver: the other relay supplies them, or else the host.
func (p *prefetcher) finishRequest(request *prefetchRequest, frames [][]byte, err error, now time.Time) {
	if err != nil {
		p.source.prefetchFailedAt = now
		p.source.resumedSeq = nil // It can no longer confirm the accounts of an unreachable host.
		p.reject(request.runs[0].entry.did, p.source.url, reasonUnservedFrame, err.Error())
	}
	isLost := frames == nil
	if isLost {
		p.release(request.byteCount)
	}
	for _, run := range request.runs {
		for index := range run.frameCount {
			if isLost {
				p.dropFrame(run.queue)
			} else if frame := &run.queue.frames.all()[index]; frame.isAnnounced() {
				frame.data, frame.prefetcher, frames = frames[0], p, frames[1:]
			}
		}
		p.resumeRepo(run.entry, now)
		p.releaseIfIdle(run.entry)
	}
}
