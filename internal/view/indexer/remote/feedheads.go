package remote

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/viewstate"
)

// ReadFeedHeadsNSID is the method of feedhead.Source. Its parameters are the position of FollowNSID. The response has each
// chunk after its length, an empty chunk as a heartbeat, and then endOfFeedHeads and the position of the snapshot.
const ReadFeedHeadsNSID = "social.mumble.indexer.readFeedHeads"

const (
	endOfFeedHeads         = math.MaxUint32
	maxFeedHeadsChunkBytes = 2 * feedhead.ChunkBytes
	feedHeadsHeartbeat     = time.Second
	// feedHeadsIdleTimeout applies to both sides, because the sender holds a snapshot of its store.
	feedHeadsIdleTimeout = 5 * feedHeadsHeartbeat
)

// ReadFeedHeads implements feedhead.Source.
func (p *Partition) ReadFeedHeads(ctx context.Context, minPosition viewstate.FeedPosition, visit func(chunk []byte) error) (position viewstate.FeedPosition, err error) {
	coverage := p.coverage.Load()
	if slices.Contains(coverage.missing, bsky.IndexAuthorFeed) {
		return position, p.schema.NewUnreadyError(bsky.IndexAuthorFeed)
	}
	return p.readChunks(ctx, xrpc.Request{NSID: ReadFeedHeadsNSID, Params: formatFollowParams(coverage.raisePosition(minPosition), false)}, visit)
}

// readChunks asks one member at a time, until one has sent a chunk.
func (p *Partition) readChunks(ctx context.Context, request xrpc.Request, visit func(chunk []byte) error) (position viewstate.FeedPosition, err error) {
	for _, member := range p.rankMembers(false) {
		hasVisited := false
		position, err = member.readChunks(ctx, request, func(chunk []byte) error {
			hasVisited = true
			return visit(chunk)
		})
		if err == nil || hasVisited || ctx.Err() != nil {
			return position, err
		}
	}
	return position, p.newUnavailableError(err)
}

func (m Member) readChunks(ctx context.Context, request xrpc.Request, visit func(chunk []byte) error) (position viewstate.FeedPosition, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := activetime.NewTimer(func() { cancel(errFeedIdle) })
	timer.Reset(feedHeadsIdleTimeout)
	defer timer.Stop()
	response, err := m.client.Send(ctx, request)
	if err != nil {
		return position, replaceCancellation(ctx, decodeError(err))
	}
	defer response.Body.Close()
	for {
		var length uint32
		if err := binary.Read(response.Body, binary.BigEndian, &length); err != nil {
			return position, replaceCancellation(ctx, err)
		}
		if length == endOfFeedHeads {
			err := binary.Read(response.Body, binary.BigEndian, &position)
			return position, err
		}
		if length > maxFeedHeadsChunkBytes {
			return position, fmt.Errorf("a chunk of %s has %d bytes, more than %d", request.NSID, length, maxFeedHeadsChunkBytes)
		}
		chunk := make([]byte, length)
		if _, err := io.ReadFull(response.Body, chunk); err != nil {
			return position, replaceCancellation(ctx, err)
		}
		if timer.Stop(); length > 0 {
			if err := visit(chunk); err != nil {
				return position, err
			}
		}
		timer.Reset(feedHeadsIdleTimeout)
	}
}

// ReadChunksFunc has the form of feedhead.Source.ReadFeedHeads.
type ReadChunksFunc func(ctx context.Context, minPosition viewstate.FeedPosition, visit func(chunk []byte) error) (viewstate.FeedPosition, error)

// ServeChunks answers a request of ReadFeedHeadsNSID or ReadListFilterNSID, until stopping is closed. An error after the first byte aborts the response.
func ServeChunks(w http.ResponseWriter, r *http.Request, stopping <-chan struct{}, readChunks ReadChunksFunc) error {
	minPosition, err := ParseFollowParams(r.URL.Query())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	var position viewstate.FeedPosition
	chunks := make(chan []byte)
	go func() {
		defer close(chunks)
		position, err = readChunks(ctx, minPosition, func(chunk []byte) error {
			chunks <- chunk
			return ctx.Err()
		})
	}()
	controller, hasWritten := http.NewResponseController(w), false
	writeFrame := func(length uint32, content any) {
		deadline := time.Now().Add(feedHeadsIdleTimeout)
		// A read deadline that passes would cancel the request, although nothing more is read.
		_, _, hasWritten = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline), true // A failure shows in Write.
		if err := cmp.Or(binary.Write(w, binary.BigEndian, length), binary.Write(w, binary.BigEndian, content), controller.Flush()); err != nil {
			cancel(err)
		}
	}
	heartbeats := time.NewTicker(feedHeadsHeartbeat)
	defer heartbeats.Stop()
	for isOpen := true; isOpen; {
		var chunk []byte
		select {
		case chunk, isOpen = <-chunks:
		case <-heartbeats.C:
		case <-stopping:
			cancel(xrpc.Unavailable("the indexer is stopping"))
			stopping = nil
		}
		if isOpen && ctx.Err() == nil {
			writeFrame(uint32(len(chunk)), chunk)
		}
	}
	if err = cmp.Or(context.Cause(ctx), err); err == nil {
		writeFrame(endOfFeedHeads, position)
	} else if hasWritten {
		xrpc.AbortResponse()
	}
	return err
}
