package reposync

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/sync/stream"
)

// A relay with the extension only announces large commits, so that they do not fill the connection that
// carries the live ones. Each is fetched from one relay, shortly before its turn. See journal/deferral.md.
const (
	// The window allows about 100 MB/s at a round trip of 150 ms.
	maxPrefetchRequests     = 8
	maxPrefetchRequestBytes = 2 << 20
	maxPrefetchedBytes      = maxPrefetchRequests * maxPrefetchRequestBytes
	reasonUnservedFrame     = "unserved_frame"
)

// prefetchState is the fetching of one relay's announced frames. core.mu guards it.
type prefetchState struct {
	lane         deferralLane // The repositories whose next frame is announced by this relay.
	requestCount int
	failedAt     time.Time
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

// canPrefetch reports whether a request to src may start. While its live commits are late,
// the link may be full, so requests go one at a time.
func (d *deferral) canPrefetch(src *source, now time.Time) bool {
	if src.prefetch.lane.turns.Len() == 0 {
		return false
	}
	if src.prefetch.requestCount == 0 && d.bulk.turns.Len() == 0 {
		return true
	}
	return d.prefetchedBytes < maxPrefetchedBytes && !(src.isDelivering(now) && src.health.lag > freshnessTarget/4 && src.prefetch.requestCount > 0)
}

func (d *deferral) runPrefetcher(ctx context.Context, src *source) error {
	client := d.newMeteredClient(&meteredTransport{byteCount: d.metrics.prefetchedBytes})
	for {
		var request prefetchRequest
		var err error
		d.withLock(func() {
			now := time.Now()
			if d.canPrefetch(src, now) {
				request = d.takePrefetchRuns(src)
			}
			if now.Sub(src.prefetch.failedAt) < freshnessTarget {
				err = errRecentPrefetchFailure
			}
		})
		if len(request.runs) == 0 {
			if err := sleep(ctx, tickInterval, src.prefetch.lane.wake); err != nil {
				return err
			}
			continue
		}
		var frames [][]byte
		if err == nil {
			frames, err = request.fetchFrames(ctx, client, src.url)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		d.withLock(func() { d.finishPrefetch(src, &request, frames, err, time.Now()) })
	}
}

var errRecentPrefetchFailure = errors.New("another request for announced frames has just failed")

func (d *deferral) takePrefetchRuns(src *source) (request prefetchRequest) {
	turns := &src.prefetch.lane.turns
	maxRunBytes := maxPrefetchRequestBytes / turns.Len()
	for turns.Len() > 0 && request.byteCount < maxPrefetchRequestBytes && len(request.sizes) < stream.MaxRequestedFrames {
		turn := turns.Pop()
		run, runBytes := prefetchRun{entry: turn.Value, queue: turn.Value.deferred.findQueue(src)}, 0
		for _, frame := range run.queue.frames.all() {
			if run.frameCount++; frame.isAnnounced() {
				summary := firehose.Summary{Type: firehose.TypeCommit, Seq: frame.announcedSeq, DID: run.entry.did, Rev: frame.rev, Commit: frame.commit}
				request.announced, request.sizes = append(request.announced, summary), append(request.sizes, frame.sizeBytes)
				request.byteCount += frame.sizeBytes
			}
			if runBytes += frame.sizeBytes; runBytes >= maxRunBytes || len(request.sizes) == stream.MaxRequestedFrames {
				break
			}
		}
		turns.Charge(turn.Key, d.computeCost(run.entry, runBytes)-turn.Cost)
		run.entry.deferred.turn, run.entry.deferred.isRunning = nil, true
		request.runs = append(request.runs, run)
	}
	d.prefetchedBytes += request.byteCount
	src.prefetch.requestCount++
	src.prefetch.lane.wake.notify()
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

// finishPrefetch stores the frames of a request. If it failed, they are forgotten like any that a relay
// does not deliver: the other relay supplies them, or else the host.
func (d *deferral) finishPrefetch(src *source, request *prefetchRequest, frames [][]byte, err error, now time.Time) {
	src.prefetch.requestCount--
	if err != nil {
		d.prefetchedBytes -= request.byteCount
		if !errors.Is(err, errRecentPrefetchFailure) {
			src.prefetch.failedAt = now
			d.reject(request.runs[0].entry.did, src.url, reasonUnservedFrame, err.Error())
		}
	}
	for _, run := range request.runs {
		for index := range run.frameCount {
			if err != nil {
				d.dropFrame(run.queue)
			} else if frame := &run.queue.frames.all()[index]; frame.isAnnounced() {
				frame.data, frames = frames[0], frames[1:]
			}
		}
		d.resumeRepo(run.entry, now)
	}
}
