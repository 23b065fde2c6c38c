package backlog

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/reposync/hostclient"
	"mumble.social/mumble/internal/sync/reposync/purgetree"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/sync/stream"
)

// referenceList is the announced frames of one request to a relay.
type referenceList struct {
	references []firehose.Summary
	sizes      []int
	byteCount  int
}

func (l *referenceList) addFrame(entry *repotable.Entry, frame *deferredFrame) {
	summary := firehose.Summary{Type: firehose.TypeCommit, Seq: frame.referencedSeq, DID: entry.DID, Rev: frame.rev, Commit: frame.commit, OpCount: frame.opCount}
	l.addReference(summary, frame.sizeBytes)
}

func (l *referenceList) addReference(summary firehose.Summary, sizeBytes int) {
	l.references, l.sizes, l.byteCount = append(l.references, summary), append(l.sizes, sizeBytes), l.byteCount+sizeBytes
}

func (l *referenceList) listSeqs() []int64 {
	seqs := make([]int64, len(l.references))
	for index, summary := range l.references {
		seqs[index] = summary.Seq
	}
	return seqs
}

func (l *referenceList) checkEnvelope(index int, frame []byte) error {
	if summary, _ := firehose.Peek(frame); summary != l.references[index] {
		return fmt.Errorf("%w: it is %+v, but was announced as %+v", stream.ErrFrameNotServed, summary, l.references[index])
	}
	return nil
}

// getFrames takes stream.FrameRequest.OmitsProof. A frame that the relay no longer has is nil if mayBeTrimmed allows that.
func (l *referenceList) getFrames(ctx context.Context, client *http.Client, relayURL string, omitsProof, mayBeTrimmed []bool) ([][]byte, error) {
	ctx, cancel := activetime.WithTimeout(ctx, hostclient.StallTimeout)
	defer cancel()
	frames := make([][]byte, len(l.sizes))
	err := stream.VisitFrames(ctx, client, relayURL, stream.FrameRequest{Seqs: l.listSeqs(), OmitsProof: omitsProof}, l.sizes, func(index int, result stream.FrameResult) error {
		switch frames[index] = result.Frame; {
		case result.Frame != nil:
			return l.checkEnvelope(index, result.Frame)
		case mayBeTrimmed[index]:
			return nil
		default:
			return fmt.Errorf("%w: it has 0 bytes, not %d", stream.ErrFrameNotServed, l.sizes[index])
		}
	})
	return frames, err
}

// fetchedFrame has either a frame with its proof, or the result of checking one against its repository's tree, unless it is trimmed.
type fetchedFrame struct {
	data      []byte
	checked   *verify.Result
	isTrimmed bool
}

func (f *fetchedFrame) needsProof() bool { return f.data == nil && f.checked == nil && !f.isTrimmed }

// fetchFrames returns one element for each reference of request, unless it fails. The engine's mutex is not held.
func (p *prefetcher) fetchFrames(ctx context.Context, client *http.Client, request *prefetchRequest) ([]fetchedFrame, error) {
	var omitsProof []bool
	for index, lease := range request.leases {
		if lease != nil {
			omitsProof = append(append(omitsProof, make([]bool, index-len(omitsProof))...), true)
		}
	}
	frames, err := p.watchRequest(ctx, request, func(ctx context.Context) ([][]byte, error) {
		return request.getFrames(ctx, client, p.source.URL, omitsProof, request.mayBeTrimmed)
	})
	if err != nil {
		return nil, err
	}
	checkStart := time.Now()
	fetched, err := p.checkFrames(ctx, request, frames)
	if request.startedAt = request.startedAt.Add(time.Since(checkStart)); err != nil { // That wait is no delay of the relay.
		return nil, err
	}
	var unproven referenceList
	var mayBeTrimmed []bool
	for index, frame := range fetched {
		if frame.needsProof() {
			unproven.addReference(request.references[index], request.sizes[index])
			mayBeTrimmed = append(mayBeTrimmed, request.mayBeTrimmed[index])
		}
	}
	if len(unproven.references) == 0 {
		return fetched, nil
	}
	if frames, err = p.watchRequest(ctx, request, func(ctx context.Context) ([][]byte, error) {
		return unproven.getFrames(ctx, client, p.source.URL, nil, mayBeTrimmed)
	}); err != nil {
		return nil, err
	}
	for index := range fetched {
		if frame := &fetched[index]; frame.needsProof() {
			frame.data, frame.isTrimmed, frames = frames[0], frames[0] == nil, frames[1:]
		}
	}
	return fetched, nil
}

// checkFrames checks those without a proof. The result of one that does not fit its tree is the zero value.
func (p *prefetcher) checkFrames(ctx context.Context, request *prefetchRequest, frames [][]byte) ([]fetchedFrame, error) {
	fetched := make([]fetchedFrame, len(frames))
	for index, frame := range frames {
		lease := request.leases[index]
		if frame == nil || len(frame) == request.sizes[index] {
			if fetched[index] = (fetchedFrame{data: frame, isTrimmed: frame == nil}); lease != nil {
				lease.Stop()
			}
			continue
		}
		permit, err := p.env.AcquireProcessor(ctx, scheduler.Bulk, "deferred")
		if err != nil {
			return nil, err
		}
		fetched[index].checked = lease.CheckFrame(frame, p.env.WallClock())
		permit.Release()
	}
	return fetched, nil
}

// acquireTree returns the tree that the first frame of a run probably continues, or nil.
func (p *prefetcher) acquireTree(entry *repotable.Entry, now time.Time) *purgetree.Lease {
	if !p.isBulk || entry.Inputs.Len() > 0 || len(entry.ListBuffered()) > 0 {
		return nil
	}
	return p.trees.Acquire(entry.DID, now)
}
