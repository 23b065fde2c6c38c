package directory

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	// maxSubscribers is the share of one client. A node has twice as many.
	maxSubscribers = 1024
	// streamPageCount bounds what a subscriber that does not read holds, to about 128 KiB.
	streamPageCount    = 16
	streamWriteTimeout = 30 * time.Second
	streamPingInterval = 10 * time.Second
	noCursor           = -1
)

var errStreamClosed = errors.New("stream closed")

// serveStream sends the log over WebSocket. The log is kept forever and a
// subscriber is only a cursor into it, so no cursor is outdated and no
// subscriber is too slow, unless it stops reading.
func (d *Directory) serveStream(w http.ResponseWriter, r *http.Request) error {
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return xrpc.NewError(http.StatusUpgradeRequired, "UpgradeRequired", "/export/stream is a WebSocket endpoint")
	}
	cursor, err := xrpc.ParseInteger("cursor", r.URL.Query().Get("cursor"), noCursor, 0, math.MaxInt64)
	if err != nil {
		return err
	}
	var head logHead
	err = d.readLatest(r.Context(), func(current state) (err error) {
		head, err = current.getHead()
		return err
	})
	if err != nil {
		return err
	}
	if cursor == noCursor {
		cursor = head.Seq
	}
	conn, _, _, err := ws.UpgradeHTTP(r, w)
	if conn != nil {
		defer conn.Close()
	}
	switch {
	case err != nil: // The upgrader has answered a malformed handshake itself.
	case cursor > head.Seq:
		_ = writeFrames(conn, ws.NewCloseFrame(ws.NewCloseFrameBody(ws.StatusNormalClosure, "FutureCursor")))
	default:
		d.runSubscription(r.Context(), conn, cursor)
	}
	return nil
}

func (d *Directory) runSubscription(ctx context.Context, conn net.Conn, cursor int64) {
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	replies := make(chan ws.Frame)
	group.Go(func() error { return readControlFrames(ctx, conn, replies) })
	group.Go(func() error { return d.sendEntries(ctx, conn, cursor, replies) })
	_ = group.Wait() // Every way to end is the subscriber's to notice.
}

func (d *Directory) sendEntries(ctx context.Context, conn net.Conn, cursor int64, replies <-chan ws.Frame) error {
	pings := time.NewTicker(streamPingInterval)
	defer pings.Stop()
	defer clientlimit.ReleaseTurn(ctx)
	for isBehind := false; ; {
		if isBehind {
			if err := clientlimit.TakeTurn(ctx, scheduler.Bulk); err != nil {
				return err
			}
		}
		applied := d.machine.getAppliedChannel()
		var page plc.ExportPage
		err := d.readLocal(func(current state) (err error) {
			page, cursor, err = current.readPage(plc.ExportRequest{After: cursor, Count: streamPageCount}, logHead{})
			return err
		})
		if clientlimit.ReleaseTurn(ctx); err != nil {
			return err
		}
		isBehind = len(page.Lines) == streamPageCount
		var frames []ws.Frame
		for _, line := range page.Lines {
			frames = append(frames, ws.NewTextFrame(line))
		}
		if len(frames) == 0 {
			select {
			case <-applied:
				continue
			case reply := <-replies:
				frames = append(frames, reply)
			case <-pings.C:
				// A member that is cut off would otherwise look like an idle directory.
				if err := d.Ready(); err != nil {
					return err
				}
				frames = append(frames, ws.NewPingFrame(nil))
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if err := writeFrames(conn, frames...); err != nil {
			return err
		}
		if frames[0].Header.OpCode == ws.OpClose {
			return errStreamClosed
		}
	}
}

func writeFrames(conn net.Conn, frames ...ws.Frame) error {
	if err := conn.SetWriteDeadline(time.Now().Add(streamWriteTimeout)); err != nil {
		return err
	}
	buffered := bufio.NewWriter(conn)
	for _, frame := range frames {
		if err := ws.WriteFrame(buffered, frame); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// readControlFrames passes the answers to the subscriber's pings and close frame to replies.
func readControlFrames(ctx context.Context, conn net.Conn, replies chan<- ws.Frame) error {
	for {
		header, err := ws.ReadHeader(conn)
		if err != nil {
			return err
		}
		if header.Length > ws.MaxControlFramePayloadSize {
			return ws.ErrProtocolControlPayloadOverflow
		}
		payload := make([]byte, header.Length)
		if _, err := io.ReadFull(conn, payload); err != nil {
			return err
		}
		ws.Cipher(payload, header.Mask, 0)
		reply := ws.NewPongFrame(payload)
		if header.OpCode == ws.OpClose {
			reply = ws.NewCloseFrame(payload)
		} else if header.OpCode != ws.OpPing {
			continue
		}
		select {
		case replies <- reply:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
