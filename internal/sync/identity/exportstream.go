package identity

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
)

// maxStreamDelay is how long a subscription may lack an entry that a poll has found.
const maxStreamDelay = 5 * time.Second

// followStream keeps a subscription whenever the polls have caught up. A signed log has none, because the stream has
// no checkpoints.
func (f *standardFollower) followStream(ctx context.Context) {
	m := f.replica
	for {
		if _, err := m.StartBarrier().waitForRead(ctx); err != nil || m.database.getTree().Checkpoint.Defined() || f.limiter.Wait(ctx) != nil {
			return
		}
		err := f.subscribe(ctx)
		if ctx.Err() == nil {
			m.metrics.reads.WithLabelValues("stream", "failure").Inc()
			m.warnings.Do(func() { m.logger.Warn("the directory's export stream has ended", "error", err) })
		}
		f.pause(ctx, err)
	}
}

func (f *standardFollower) subscribe(ctx context.Context) error {
	m, directoryURL := f.replica, f.replica.upstream.client.BaseURL
	dial, err := f.network.SelectDialer(directoryURL)
	if err != nil {
		return err
	}
	var refusal error
	userAgent := ws.HandshakeHeaderHTTP{"User-Agent": {f.network.UserAgent()}}
	dialer := ws.Dialer{NetDial: dial, Header: userAgent, Timeout: maxBarrierTimeout, OnStatusError: func(_ int, _ []byte, raw io.Reader) {
		if response, err := http.ReadResponse(bufio.NewReader(raw), nil); err == nil {
			refusal = xrpc.ReadError(response)
		}
	}}
	var streamedSeq atomic.Int64
	streamedSeq.Store(max(0, m.Seq()-1)) // The first message repeats the replica's last entry.
	conn, buffered, _, err := dialer.Dial(ctx, fmt.Sprintf("ws%s/export/stream?cursor=%d", strings.TrimPrefix(directoryURL, "http"), streamedSeq.Load()))
	if err != nil {
		return cmp.Or(refusal, err)
	}
	reader := &wsutil.Reader{Source: conn, State: ws.StateClientSide, OnIntermediate: wsutil.ControlFrameHandler(conn, ws.StateClientSide)}
	if buffered != nil {
		reader.Source = buffered
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return f.mergeMessages(ctx, reader, &streamedSeq) })
	tasks.Go(func() error {
		defer conn.Close()
		for polledSeq := m.Seq(); syncutil.Sleep(ctx, maxStreamDelay, nil) == nil; polledSeq = m.Seq() {
			if streamedSeq.Load() < polledSeq {
				return fmt.Errorf("the stream has not delivered seq %d within %v", polledSeq, maxStreamDelay)
			}
		}
		return nil
	})
	return tasks.Wait()
}

func (f *standardFollower) mergeMessages(ctx context.Context, reader *wsutil.Reader, streamedSeq *atomic.Int64) error {
	merged := f.replica.metrics.reads.WithLabelValues("stream", "success")
	var lines [][]byte // The previous message and the new one.
	for {
		header, err := reader.NextFrame()
		if err == nil && header.OpCode.IsControl() {
			if err = reader.OnIntermediate(header, reader); err == nil {
				continue
			}
		}
		if err != nil {
			return err
		}
		line, err := io.ReadAll(http.MaxBytesReader(nil, io.NopCloser(reader), maxLineBytes))
		if err != nil {
			return err
		}
		lines = append(lines[max(0, len(lines)-1):], line)
		lastSeq, err := f.replica.mergeLines(ctx, lines)
		if err != nil {
			return err
		}
		streamedSeq.Store(lastSeq)
		merged.Inc()
	}
}
