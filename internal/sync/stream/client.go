package stream

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/platform/syncutil"
)

const (
	readBufferBytes = 128 << 10
	maxBatchFrames  = 256
	maxBatchBytes   = 768 << 10
	// oversizedPrefixBytes of a frame above the limit are kept. They normally include its sequence number.
	oversizedPrefixBytes = 256 << 10
	// A standard peer may be silent while it has no events, so it is pinged
	// once per standardIdleTimeout/3. A Server sends keepalives itself, and a
	// member of a replicated service is abandoned quickly for another.
	standardIdleTimeout        = 30 * time.Second
	keepaliveIdleTimeout       = 12 * keepaliveInterval
	slowKeepaliveIdleTimeout   = 4 * slowKeepaliveInterval
	replicatedIdleTimeout      = 4 * keepaliveInterval
	handshakeTimeout           = 5 * time.Second
	replicatedHandshakeTimeout = 2 * time.Second
)

// Request describes a subscription.
type Request struct {
	URL string // Normalized URL of the host or relay.
	// NSID names the subscription. The default is the package's NSID.
	NSID string
	// Cursor is the last sequence number already received. Zero requests all
	// retained events, and nil requests only new ones.
	Cursor *int64
	// Slots, if set, asks for these slots only. A standard peer ignores it.
	Slots *ids.SlotRange
	// AcceptsAnnouncements lets the server send only an announcement of a bulk or late #commit. See Peek and GetFrames.
	AcceptsAnnouncements bool
	// AcceptsProvisional lets the server also send a commit before it has passed the server's identity barrier. It needs AcceptsAnnouncements.
	// Only the leader of a relay has those, so the subscription ends once another member leads.
	AcceptsProvisional bool
	// Forward, if set, gets the commits that have not passed the server's identity barrier, and must not retain the slice.
	// The handler still gets every event. It excludes AcceptsAnnouncements.
	Forward func([]ProvisionalCommit)
	// AcceptsPackedProofs lets the server send results of repo.AppendPackedFrame. It needs AcceptsAnnouncements.
	AcceptsPackedProofs bool
	// Blocks, if set, can make a Server announce every commit. It needs AcceptsAnnouncements, and serves one subscription at a time.
	Blocks *BlockSwitch
	// AcceptsSlowKeepalives spares an idle server wake-ups, unless it is replicated. A dead connection is then noticed a second later.
	AcceptsSlowKeepalives bool
	// AcceptsCompression lets the server compress large frames in transit. A standard peer ignores it.
	AcceptsCompression bool
	// Lanes, if set, lets a subscription that is limited by its TCP window take MaxLanes further connections from this
	// budget. Each holds up to 3 MiB.
	Lanes *scheduler.Budget
	// Filter, if set, lets a Server omit the events of other accounts. It excludes AcceptsAnnouncements.
	Filter Filter
	// Params holds further query parameters.
	Params url.Values
	// OnConnect, if set, is called after the handshake. window is nil for a standard peer.
	OnConnect func(window *Window)
}

// Subscribe opens one connection and calls handle with each batch of frames
// that has arrived, until ctx is canceled, handle fails or the connection
// ends. It never returns nil. handle may keep the frames but not the slice of
// them, and applies backpressure by blocking. A frame above firehose.MaxFrameSize
// arrives truncated, and so is malformed.
func Subscribe(ctx context.Context, network *netclient.Client, request Request, handle func(frames [][]byte) error) error {
	if request.Forward != nil {
		handle = (&earlyCopyReader{forward: request.Forward, handle: handle}).handleFrames
	}
	member, _ := network.SelectMember(request.URL)
	subscription, err := connect(ctx, network, request, member)
	if err == nil && request.AcceptsProvisional {
		var stopWatching func()
		ctx, stopWatching = watchLeader(ctx, network, request.URL, member)
		defer stopWatching()
	}
	if err == nil {
		err = subscription.readFrames(ctx, handle)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if subscription == nil || subscription.failed {
		network.ReportFailure(request.URL, member)
	}
	return err
}

type subscription struct {
	conn               net.Conn
	source             *idleReader
	buffered           *bufio.Reader
	messages           *wsutil.Reader
	lookahead          bytes.Reader
	acceptsCompression bool
	hasExtensions      bool
	blocks             *BlockSwitch  // May be nil.
	filter             Filter        // May be nil.
	lanes              *laneReceiver // May be nil.
	failed             bool          // The connection, not the handler, ended the subscription.
}

func selectIdleTimeout(request Request, isReplicated, sendsKeepalives bool) time.Duration {
	switch {
	case isReplicated: // A Server that names its members sends no slow keepalives.
		return replicatedIdleTimeout
	case sendsKeepalives && request.AcceptsSlowKeepalives:
		return slowKeepaliveIdleTimeout
	case sendsKeepalives:
		return keepaliveIdleTimeout
	default:
		return standardIdleTimeout
	}
}

func isReplicated(network *netclient.Client, service string) bool {
	_, memberCount := network.SelectMember(service)
	return memberCount > 1
}

func connect(ctx context.Context, network *netclient.Client, request Request, member string) (*subscription, error) {
	dial, err := network.SelectDialer(member)
	if err != nil {
		return nil, err
	}
	header := make(http.Header)
	var refusal error
	timeout := handshakeTimeout
	if isReplicated(network, request.URL) {
		timeout, request.AcceptsSlowKeepalives = replicatedHandshakeTimeout, false
	}
	dialer := ws.Dialer{
		NetDial: dial,
		Timeout: timeout,
		Header:  ws.HandshakeHeaderHTTP{"User-Agent": {network.UserAgent()}},
		OnHeader: func(key, value []byte) error {
			header.Set(string(key), string(value))
			return nil
		},
		OnStatusError: func(_ int, _ []byte, body io.Reader) {
			if response, err := http.ReadResponse(bufio.NewReader(body), nil); err == nil {
				header, refusal = response.Header, xrpc.ReadError(response)
			}
		},
	}
	limited := &handshakeLimiter{}
	dialer.WrapConn = limited.wrap
	startedAt := time.Now()
	conn, early, _, err := dialer.Dial(ctx, formatStreamURL(member, request))
	if memberErr := network.ObserveMemberHeaders(request.URL, member, header); memberErr != nil && (err == nil || refusal != nil) {
		if refusal = memberErr; err == nil {
			_ = conn.Close()
		}
	}
	if refusal != nil {
		err = refusal
	}
	if err != nil {
		return nil, fmt.Errorf("subscribing to %s: %w", member, err)
	}
	limited.lift()
	window, handshakeTime := parseWindow(header), time.Since(startedAt)
	if request.OnConnect != nil {
		request.OnConnect(window)
	}
	s := newSubscription(activetime.WrapConn(conn), early, selectIdleTimeout(request, isReplicated(network, request.URL), window != nil))
	if s.hasExtensions = window != nil; s.hasExtensions {
		s.acceptsCompression, s.blocks, s.filter = request.AcceptsCompression, request.Blocks, request.Filter
	}
	if token := header.Get(laneTokenHeader); token != "" && request.Lanes != nil {
		s.lanes = &laneReceiver{request: request, network: network, member: member, token: token, roundTrip: handshakeTime / 2, sampledAt: time.Now()}
	}
	return s, nil
}

func formatStreamURL(member string, request Request) string {
	params := url.Values{}
	maps.Copy(params, request.Params)
	addFilterParams(params, request.Filter)
	if request.Cursor != nil {
		params.Set("cursor", strconv.FormatInt(*request.Cursor, 10))
	}
	if request.Slots != nil && *request.Slots != ids.AllSlots {
		params.Set("slots", request.Slots.String())
	}
	if request.Forward != nil {
		params.Set(provisionalParameter, earlyCopies)
	}
	if request.AcceptsCompression {
		params.Set(compressionParameter, compressionS2)
	}
	for name, isAccepted := range map[string]bool{
		announceParameter: request.AcceptsAnnouncements, provisionalParameter: request.AcceptsProvisional, slowKeepaliveParameter: request.AcceptsSlowKeepalives,
		packedParameter: request.AcceptsPackedProofs, lanesParameter: request.Lanes != nil,
	} {
		if isAccepted {
			params.Set(name, "true")
		}
	}
	return "ws" + member[len("http"):] + xrpc.PathPrefix + cmp.Or(request.NSID, NSID) + "?" + params.Encode()
}

// newSubscription takes early, the bytes that were read with the handshake, if any.
func newSubscription(conn net.Conn, early *bufio.Reader, idleTimeout time.Duration) *subscription {
	s := &subscription{conn: conn, source: &idleReader{conn: conn, timeout: idleTimeout}}
	var source io.Reader = s.source
	if early != nil {
		source = io.MultiReader(io.LimitReader(early, int64(early.Buffered())), source)
	}
	s.buffered = bufio.NewReaderSize(source, readBufferBytes)
	s.messages = &wsutil.Reader{Source: s.buffered, State: ws.StateClientSide, OnIntermediate: s.handleControlFrame}
	return s
}

func (s *subscription) readFrames(ctx context.Context, handle func([][]byte) error) error {
	ctx, cancel := context.WithCancel(ctx)
	var senders sync.WaitGroup
	senders.Go(func() { s.sendControlMessages(ctx) })
	senders.Go(func() { s.sendAccountHashes(ctx) })
	context.AfterFunc(ctx, func() { _ = s.conn.Close() })
	defer func() { cancel(); senders.Wait(); s.lanes.wait() }()

	var batch [][]byte
	var batchBytes int
	for {
		frame, err := s.readFrame()
		if frame != nil {
			batch, batchBytes = append(batch, frame), batchBytes+len(frame)
		}
		isFull := len(batch) == maxBatchFrames || batchBytes >= maxBatchBytes
		if len(batch) > 0 && (err != nil || isFull || !s.hasBufferedFrame() && !s.hasBacklog()) {
			startedAt := time.Now()
			if err := handle(batch); err != nil {
				return err
			}
			s.lanes.observeBatch(ctx, batchBytes, startedAt)
			clear(batch)
			batch, batchBytes = batch[:0], 0
		}
		if err != nil {
			s.failed = true
			return fmt.Errorf("reading the stream: %w", err)
		}
	}
}

// hasBufferedFrame reports whether the next frame can be read without waiting for the peer.
func (s *subscription) hasBufferedFrame() bool {
	if s.lanes.hasFrames() {
		return true
	}
	available, _ := s.buffered.Peek(s.buffered.Buffered())
	s.lookahead.Reset(available)
	header, err := ws.ReadHeader(&s.lookahead)
	isComplete := err == nil && header.Fin && header.Length <= int64(s.lookahead.Len())
	return isComplete && !s.lanes.isMarker(available[len(available)-s.lookahead.Len():][:header.Length])
}

// hasBacklog reports whether the buffer ends within a frame because it was full, so that the socket probably has the rest.
func (s *subscription) hasBacklog() bool { return s.source.wasFilled && s.buffered.Buffered() > 0 }

// readFrame returns the next frame of the stream, or nil after a control frame or a marker.
func (s *subscription) readFrame() (frame []byte, err error) {
	if s.lanes.hasFrames() {
		frame, err = s.lanes.readMessage()
	} else if frame, err = s.readMessage(); s.lanes.isMarker(frame) {
		return nil, s.lanes.waitForBatch(frame)
	}
	if err == nil && s.acceptsCompression {
		return decompress(frame)
	}
	return frame, err
}

// readMessage returns the next binary message of the connection, or nil after a control frame.
func (s *subscription) readMessage() ([]byte, error) {
	header, err := s.messages.NextFrame()
	switch {
	case err != nil:
		return nil, err
	case header.OpCode.IsControl():
		return nil, s.handleControlFrame(header, s.messages)
	case header.OpCode != ws.OpBinary:
		return nil, errors.New("received a text message; the stream must be binary")
	}
	var frame []byte
	if header.Fin && header.Length <= firehose.MaxFrameSize {
		frame = AllocateFrame(int(header.Length))
		_, err = io.ReadFull(s.messages, frame)
	} else {
		frame, err = io.ReadAll(io.LimitReader(s.messages, firehose.MaxFrameSize+1))
	}
	if err != nil {
		return nil, err
	}
	if len(frame) > firehose.MaxFrameSize {
		if err := s.messages.Discard(); err != nil {
			return nil, err
		}
		return bytes.Clone(frame[:oversizedPrefixBytes]), nil
	}
	return frame, nil
}

func (s *subscription) handleControlFrame(header ws.Header, payload io.Reader) error {
	_ = s.conn.SetWriteDeadline(time.Now().Add(standardIdleTimeout))
	return wsutil.ControlFrameHandler(s.conn, ws.StateClientSide)(header, payload)
}

var maskedPing = ws.MustCompileFrame(ws.MaskFrame(ws.NewPingFrame(nil)))

// sendControlMessages pings a standard peer, and tells a Server about each change of blocks.
func (s *subscription) sendControlMessages(ctx context.Context) {
	var pings <-chan time.Time
	var changed syncutil.Signal
	if !s.hasExtensions {
		pings = time.Tick(standardIdleTimeout / 3)
	}
	if s.blocks != nil {
		if changed = s.blocks.changed; !s.blocks.IsOn() {
			changed.Notify()
		}
	}
	for {
		frame := maskedPing
		select {
		case <-ctx.Done():
			return
		case <-pings:
		case <-changed:
			frame = ws.MustCompileFrame(ws.MaskFrame(ws.NewTextFrame([]byte(s.blocks.getMessage()))))
		}
		_ = s.conn.SetWriteDeadline(time.Now().Add(standardIdleTimeout))
		_, _ = s.conn.Write(frame) // A broken connection also fails the next read.
	}
}
