package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	mirrorRetryDelay     = 200 * time.Millisecond
	mirrorBarrierTimeout = 2 * time.Second
)

// MirrorConfig configures a mirror. URLs are normalized.
type MirrorConfig struct {
	RelayURL  string
	PeerURLs  []string // Other mirrors of the relay.
	Retention Retention
}

// Mirror is a daemon.Service that copies its own operator's relay. It verifies
// nothing, and publishes without waiting for its disk: the relay has verified
// each event and holds it durably.
type Mirror struct {
	node     *daemon.Node
	relayURL string
	log      *eventlog.Log
	server   *stream.Server
	// window is the relay's at the start of the current connection; nil without one.
	window atomic.Pointer[stream.Window]
	lag    mirrorLag
	// maxIssuedSeq is from the last handshake of fetchRelaySeq.
	maxIssuedSeq atomic.Int64
	reusedSeqs   atomic.Pointer[[]stream.SeqRange]
}

// OpenMirror opens the mirror's log and registers its endpoints.
func OpenMirror(node *daemon.Node, config MirrorConfig) (*Mirror, error) {
	node.GuardDiskSpace()
	node.Network.Trust(config.RelayURL)
	log, err := eventlog.Open(eventlog.Options{
		FS: node.FS, Dir: node.FS.PathJoin(node.DataDir, "events"), RetentionBytes: config.Retention.Bytes, RetentionAge: config.Retention.Age, TailBytes: tailBytes,
	})
	if err != nil {
		return nil, err
	}
	warnOfShortRetention(node, config.Retention, log)
	m := &Mirror{node: node, relayURL: config.RelayURL, log: log}
	m.lag.registerMetric(node.Metrics)
	members := []string{strings.Join(append(config.PeerURLs, config.RelayURL), ",")}
	node.Router.AddResponseHeaders(func(header http.Header) { header[netclient.MembersHeader] = members })
	streamConfig := stream.Config{Log: log, Ready: m.Ready, Barrier: m.waitForRelay, GetMaxIssuedSeq: m.maxIssuedSeq.Load, ListReusedSeqs: m.listReusedSeqs, AnnouncesFrames: true, PrioritizesReplays: true}
	m.server = stream.NewServer(node, streamConfig)
	node.Router.Query(stream.NSID, m.server.Serve)
	identity.ForwardCopyRequests(node, config.RelayURL)
	node.Router.Fallback(func(w http.ResponseWriter, r *http.Request) error {
		http.Redirect(w, r, config.RelayURL+r.URL.RequestURI(), http.StatusTemporaryRedirect)
		return nil
	})
	return m, nil
}

// Run implements daemon.Service.
func (m *Mirror) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	// A failed write to the log also fails the next Sync in expireEvents, which ends Run.
	tasks.Go(func() error { return expireEvents(ctx, m.node, m.log) })
	tasks.Go(func() error { return m.probeLag(ctx) })
	tasks.Go(func() error {
		for {
			err := m.copyStream(ctx)
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(mirrorRetryDelay):
				m.node.Logger.Warn("the relay's stream ended", "relay", m.relayURL, "error", err)
			}
		}
	})
	return tasks.Wait()
}

// Ready implements daemon.Service.
func (m *Mirror) Ready() error {
	window := m.window.Load()
	if window == nil {
		return fmt.Errorf("not connected to %s", m.relayURL)
	}
	if lastSeq := m.log.LastSeq(); lastSeq < window.LastSeq {
		return fmt.Errorf("copied through seq=%d of %d", lastSeq, window.LastSeq)
	}
	return nil
}

// Close implements daemon.Service.
func (m *Mirror) Close() error { return m.log.Close() }

var errNotMumbleRelay = errors.New("the upstream does not report its stream window, so it is not a Mumble relay")

func (m *Mirror) copyStream(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer m.window.Store(nil)
	cursor := m.log.AppendedSeq()
	request := stream.Request{URL: m.relayURL, Cursor: new(cursor), OnConnect: func(window *stream.Window) {
		if err := m.adoptWindow(window); err != nil {
			fail(err)
		}
	}}
	request.AcceptsCompression, request.Forward = !netclient.IsLoopbackURL(m.relayURL), m.server.Forward
	if request.AcceptsCompression {
		request.Lanes = scheduler.NewBudget(2 * stream.MaxLanes) // One tenant gets half.
	}
	return stream.Subscribe(ctx, m.node.Network, request, func(frames [][]byte) error {
		bufferedBytes := m.log.UnsyncedBytes()
		for _, frame := range frames {
			bufferedBytes += int64(len(frame))
		}
		if err := cmp.Or(ctx.Err(), m.node.Disk.CheckBuffer(bufferedBytes)); err != nil {
			return err
		}
		defer func() { m.log.Publish(m.log.AppendedSeq()) }()
		for _, frame := range frames {
			if err := m.appendFrame(frame, cursor); err != nil {
				return err
			}
		}
		return nil
	})
}

// adoptWindow empties the log if the relay no longer has the events that
// follow it, so that subscribers get OutdatedCursor instead of a silent gap.
func (m *Mirror) adoptWindow(window *stream.Window) error {
	if window == nil {
		return errNotMumbleRelay
	}
	if window.TrimmedSeq > m.log.AppendedSeq() {
		if err := m.log.Reset(window.TrimmedSeq); err != nil {
			return err
		}
	}
	m.adoptReusedSeqs(window)
	m.window.Store(window)
	return nil
}

// appendFrame takes a frame of the subscription that began at cursor.
func (m *Mirror) appendFrame(frame []byte, cursor int64) error {
	summary, err := firehose.Peek(frame)
	if err == nil && summary.Type == firehose.TypeInfo && m.log.AppendedSeq() == cursor && isOutdatedCursor(frame) {
		// The relay has lost the log's last events, and will repeat or omit their changes. Its numbers jump after a loss, so
		// cursor+1 names no event. Trimming through it gives every subscriber the same notice.
		return m.log.Reset(cursor + 1)
	}
	if err != nil || summary.Seq == 0 {
		return nil // An #info or error frame concerns this connection only, and a malformed one would arrive again.
	}
	return m.log.Append(eventlog.Event{Seq: summary.Seq, Tag: uint16(summary.DID.Slot()), Payload: frame})
}

func isOutdatedCursor(frame []byte) bool {
	event, _ := firehose.Decode(frame)
	info, isInfo := event.(*firehose.Info)
	return isInfo && info.Name == "OutdatedCursor"
}

// waitForRelay returns once the log has every event that the relay had
// published at the call.
func (m *Mirror) waitForRelay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, mirrorBarrierTimeout)
	defer cancel()
	lastSeq, err := m.fetchRelaySeq(ctx, new(int64(firehose.MaxSeq)))
	if err != nil {
		return err
	}
	return m.log.WaitForEvent(ctx, lastSeq-1)
}

// fetchRelaySeq reads the relay's last published seq from a new handshake. Without a cursor, a member that is behind
// reports its own. A cursor above that makes it catch up with its leader first.
func (m *Mirror) fetchRelaySeq(ctx context.Context, cursor *int64) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, mirrorBarrierTimeout)
	defer cancel()
	handshakeCtx, endHandshake := context.WithCancel(ctx)
	defer endHandshake()
	var relayWindow *stream.Window
	request := stream.Request{URL: m.relayURL, Cursor: cursor, OnConnect: func(window *stream.Window) { relayWindow = window; endHandshake() }}
	if err := stream.Subscribe(handshakeCtx, m.node.Network, request, func([][]byte) error { return nil }); relayWindow == nil {
		return 0, xrpc.Unavailable("the relay did not report its position: %v", err)
	}
	m.maxIssuedSeq.Store(relayWindow.MaxIssuedSeq)
	m.adoptReusedSeqs(relayWindow)
	return relayWindow.LastSeq, nil
}
