// Package stream carries com.atproto.sync.subscribeRepos over WebSocket: a
// server that publishes an event log, and a client that reads frames in batches.
//
// Each subscriber is a cursor into the log with a small write buffer, so a slow
// one costs constant memory and delays no other. A Server is safe for concurrent use.
package stream

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
)

const (
	// NSID is the method that a Server implements.
	NSID = "com.atproto.sync.subscribeRepos"
	// MaxSubscribers is the number of simultaneous subscriptions of one client. A Server has twice as many,
	// and no client gets more than remain free.
	MaxSubscribers = 1024
)

// Config configures a Server. Only Log is required.
type Config struct {
	// Log holds one frame per event, tagged with its repository's slot.
	Log *eventlog.Log
	// Ready refuses and ends subscriptions while it fails, so that subscribers
	// of a member that is cut off move to another.
	Ready func() error
	// Barrier returns once Log has every event that the service has published
	// anywhere. It runs before a cursor is judged to be in the future.
	Barrier func(context.Context) error
	// GetMaxIssuedSeq returns the highest sequence number that a later copy of Log may have had.
	// A cursor between the end of Log and it is outdated, not in the future.
	GetMaxIssuedSeq func() int64
	// ListReusedSeqs returns the numbers under which the service may have published other events than those of Log.
	ListReusedSeqs func() ([]SeqRange, error)
	// AnnouncesFrames lets subscribers ask for bulk and late commits separately. NewServer then routes MethodGetFrames.
	AnnouncesFrames bool
	// PrioritizesReplays runs replays as deliveries instead of background work. It is for a node that no writer waits for.
	PrioritizesReplays bool
	// ExtractFrame returns the frame, with which an event's payload ends. Default: the whole payload.
	ExtractFrame func(payload []byte) []byte
}

// Subscriber describes one open subscription.
type Subscriber struct {
	Address   string `json:"address"`
	UserAgent string `json:"userAgent,omitempty"`
	Slots     string `json:"slots"`
	Cursor    int64  `json:"cursor"` // The last sequence number written to the connection.
	Lag       int64  `json:"lag"`    // The log's last sequence number minus Cursor.
}

// Server publishes one event log.
type Server struct {
	config      Config
	node        *daemon.Node
	shares      *scheduler.Budget
	memory      *scheduler.Budget   // For the batches that exceed a session's own buffer.
	diskReads   *semaphore.Weighted // Of the sessions that are behind and have none of memory.
	provisional provisionalQueue
	frames      frameCache
	sentFrames  prometheus.Counter
	sentBytes   prometheus.Counter

	mutex    sync.Mutex
	sessions map[*session]struct{}
	lanes    map[string]*laneSender // By token.
}

// NewServer returns a server and registers its metrics. The caller routes NSID to Serve.
func NewServer(node *daemon.Node, config Config) *Server {
	if config.Ready == nil {
		config.Ready = func() error { return nil }
	}
	if config.ExtractFrame == nil {
		config.ExtractFrame = func(payload []byte) []byte { return payload }
	}
	metrics := promauto.With(node.Metrics)
	s := &Server{
		config: config, node: node, shares: scheduler.NewBudget(2 * MaxSubscribers), sessions: make(map[*session]struct{}), lanes: make(map[string]*laneSender),
		memory: node.Memory.NewShare(), diskReads: semaphore.NewWeighted(maxUnreservedReads),
		sentFrames: metrics.NewCounter(prometheus.CounterOpts{Name: "mumble_stream_sent_frames_total", Help: "Frames written to subscribers."}),
		sentBytes:  metrics.NewCounter(prometheus.CounterOpts{Name: "mumble_stream_sent_bytes_total", Help: "Bytes of those frames."}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "mumble_stream_subscribers", Help: "Open subscriptions."},
		func() float64 { return float64(len(s.ListSubscribers())) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "mumble_stream_last_seq", Help: "Newest published sequence number."},
		func() float64 { return float64(config.Log.LastSeq()) })
	if config.AnnouncesFrames {
		node.Router.Procedure(MethodGetFrames, s.serveFrames)
	}
	return s
}

// ListSubscribers returns the open subscriptions, ordered by address.
func (s *Server) ListSubscribers() []Subscriber {
	s.mutex.Lock()
	sessions := slices.Collect(maps.Keys(s.sessions))
	s.mutex.Unlock()
	subscribers := make([]Subscriber, len(sessions))
	for index, session := range sessions {
		cursor := session.sentSeq.Load()
		subscribers[index] = Subscriber{session.address, session.userAgent, session.slots.String(), cursor, max(0, s.config.Log.LastSeq()-cursor)}
	}
	slices.SortFunc(subscribers, func(a, b Subscriber) int { return cmp.Compare(a.Address, b.Address) })
	return subscribers
}

// Serve handles one subscription until it ends.
func (s *Server) Serve(w http.ResponseWriter, r *http.Request) error {
	if r.URL.Query().Has(laneTokenParameter) {
		return s.serveLane(w, r)
	}
	session, err := s.parseRequest(r, w.Header().Get(netclient.MembersHeader) != "")
	if err != nil {
		return err
	}
	release, err := s.admitClient(r, session.requestedSeq)
	if err != nil {
		return err
	}
	defer release()
	ctx, endRun := context.WithCancel(r.Context())
	defer endRun()
	if r.URL.Query().Get(lanesParameter) == "true" {
		session.lanes = session.newLaneSender(ctx, endRun)
		w.Header().Set(laneTokenHeader, session.lanes.token)
	}
	s.addSession(session)
	defer s.removeSession(session)

	// The position is fixed before the handshake, so that a subscriber without
	// a cursor receives every event published after it has connected.
	window := Window{TrimmedSeq: s.config.Log.TrimmedSeq(), LastSeq: s.config.Log.LastSeq()}
	w.Header().Set(windowHeader, window.String())
	if s.config.GetMaxIssuedSeq != nil {
		if seq := s.config.GetMaxIssuedSeq(); seq > window.LastSeq {
			window.MaxIssuedSeq = seq
			w.Header().Set(maxIssuedHeader, strconv.FormatInt(seq, 10))
		}
	}
	if s.config.ListReusedSeqs != nil {
		if window.ReusedSeqs, err = s.config.ListReusedSeqs(); err != nil {
			return err
		} else if len(window.ReusedSeqs) > 0 {
			w.Header().Set(reusedHeader, formatSeqRanges(window.ReusedSeqs))
		}
	}
	conn, _, _, err := ws.HTTPUpgrader{Header: w.Header()}.Upgrade(r, w)
	if err == nil {
		selectCubic(conn)
		session.run(ctx, conn, window)
	}
	if conn != nil {
		_ = conn.Close()
	}
	return nil // The upgrader has answered a malformed handshake itself.
}

// admitClient checks that the log can be compared with seq, and takes one of the client's requests.
func (s *Server) admitClient(r *http.Request, seq int64) (release func(), err error) {
	if err := s.config.Ready(); err != nil {
		return nil, xrpc.Unavailable("the stream is not ready: %v", err)
	}
	if s.config.Barrier != nil && seq > s.config.Log.LastSeq() {
		if err := s.config.Barrier(r.Context()); err != nil {
			return nil, xrpc.Unavailable("cannot tell whether cursor=%d is in the future: %v", seq, err)
		}
	}
	client := ratelimit.GetClientKey(r)
	if !s.shares.TryAcquire(client, 1) {
		return nil, xrpc.Unavailable("this client has its share of the node's %d subscriptions", s.shares.Capacity())
	}
	return func() { s.shares.Release(client, 1) }, nil
}

func (s *Server) parseRequest(r *http.Request, isReplicated bool) (*session, error) {
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return nil, xrpc.NewError(http.StatusUpgradeRequired, "UpgradeRequired", "%s is a WebSocket endpoint", NSID)
	}
	query := r.URL.Query()
	result := &session{server: s, address: r.RemoteAddr, client: ratelimit.GetClientKey(r), userAgent: r.UserAgent(), slots: ids.AllSlots}
	result.isCompressed = query.Get(compressionParameter) == compressionS2
	var err error
	if result.requestedSeq, err = xrpc.ParseInteger("cursor", query.Get("cursor"), noCursor, 0, firehose.MaxSeq); err != nil {
		return nil, err
	}
	if result.filter, err = parseFilter(query, s.memory, result.client); err != nil {
		return nil, err
	}
	mayAnnounce := s.config.AnnouncesFrames && result.filter == nil
	result.isAnnouncing = mayAnnounce && query.Get(announceParameter) == "true"
	result.acceptsEarlyCopies = mayAnnounce && !result.isAnnouncing && query.Get(provisionalParameter) == earlyCopies
	result.acceptsProvisional = result.acceptsEarlyCopies || result.isAnnouncing && query.Get(provisionalParameter) == "true"
	result.acceptsPackedProofs = result.isAnnouncing && query.Get(packedParameter) == "true"
	if query.Get(slowKeepaliveParameter) == "true" && !isReplicated {
		result.keepaliveInterval = slowKeepaliveInterval
	}
	if text := query.Get("slots"); text != "" {
		if result.slots, err = ids.ParseSlotRange(text); err != nil {
			return nil, xrpc.InvalidRequest("slots: %v", err)
		}
	}
	return result, nil
}

func (s *Server) addSession(session *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[session] = struct{}{}; session.lanes != nil {
		s.lanes[session.lanes.token] = session.lanes
	}
}

func (s *Server) removeSession(session *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.sessions, session); session.lanes != nil {
		delete(s.lanes, session.lanes.token)
	}
}
