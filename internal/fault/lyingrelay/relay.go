// Package lyingrelay is a test tool that republishes a relay's stream under its own sequence numbers, and on request
// withholds, replays, reorders, alters and invents events. A Relay is safe for concurrent use.
package lyingrelay

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/daemon"
	"mumble.social/mumble/internal/eventlog"
	"mumble.social/mumble/internal/firehose"
	"mumble.social/mumble/internal/ids"
	"mumble.social/mumble/internal/netclient"
	"mumble.social/mumble/internal/stream"
	"mumble.social/mumble/internal/xrpc"
)

const (
	reconnectDelay = 50 * time.Millisecond
	markInterval   = 100 * time.Millisecond
	// replayBatchBytes is the size of the runs of events within which a replay is shuffled.
	replayBatchBytes = 256 << 10
)

// Config configures a Relay.
type Config struct {
	UpstreamURL string
	Log         eventlog.Options
	Seed        uint64
	// Fallback serves every request other than subscribeRepos.
	Fallback http.Handler
	// Withhold selects the upstream events that are never published. It is called concurrently with other relays'.
	Withhold func(summary firehose.Summary, frame []byte) bool
}

// Relay is a lying relay.
type Relay struct {
	http.Handler
	config    Config
	log       *eventlog.Log
	server    *stream.Server
	network   *netclient.Client
	connected atomic.Bool

	mutex  sync.Mutex // Serializes publication, and protects the fields below.
	random *rand.Rand
	marks  []mark
	liar   *Liar
}

// mark is the last sequence number that had been published at a time.
type mark struct {
	time time.Time
	seq  int64
}

// Open returns a Relay that publishes nothing until Run is called.
func Open(config Config) (*Relay, error) {
	log, err := eventlog.Open(config.Log)
	if err != nil {
		return nil, err
	}
	r := &Relay{config: config, log: log, network: netclient.NewUnguarded(), random: rand.New(rand.NewPCG(config.Seed, 0))}
	node := &daemon.Node{Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), Now: time.Now}
	r.server = stream.NewServer(node, stream.Config{Log: log, Ready: r.checkUpstream})
	router := xrpc.NewRouter(node.Logger)
	router.Query(stream.NSID, r.server.Serve)
	mux := http.NewServeMux()
	mux.Handle("/xrpc/"+stream.NSID, router)
	mux.Handle("/", config.Fallback)
	r.Handler = mux
	return r, nil
}

// checkUpstream makes an outage of the real relay visible to subscribers.
func (r *Relay) checkUpstream() error {
	if !r.connected.Load() {
		return errors.New("the upstream relay is not connected")
	}
	return nil
}

// Close releases the log, after Run has returned.
func (r *Relay) Close() error {
	r.network.Close()
	return r.log.Close()
}

// SubscriberCount returns the number of open subscriptions.
func (r *Relay) SubscriberCount() int { return len(r.server.ListSubscribers()) }

// Run republishes the upstream relay until ctx ends. It returns an error only if the log cannot be written.
func (r *Relay) Run(ctx context.Context) (logErr error) {
	cursor := int64(0)
	for ctx.Err() == nil && logErr == nil {
		request := stream.Request{URL: r.config.UpstreamURL, Cursor: new(cursor), OnConnect: func(*stream.Window) { r.connected.Store(true) }}
		// The upstream relay is expected to fail, so every disconnection is retried.
		_ = stream.Subscribe(ctx, r.network, request, func(frames [][]byte) error {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			var output [][]byte
			for _, frame := range frames {
				summary, _ := firehose.Peek(frame) // The real relay has verified it.
				if summary.Type == firehose.TypeError {
					cursor = 0 // After FutureCursor, start again.
				}
				cursor = max(cursor, summary.Seq)
				if summary.Seq > 0 && !r.config.Withhold(summary, frame) {
					output = r.liar.appendFrames(output, frame, r.random)
				}
			}
			logErr = r.publish(output)
			return logErr
		})
		r.connected.Store(false)
		time.Sleep(reconnectDelay)
	}
	return logErr
}

// publish renumbers frames and appends them to the log. The caller holds the mutex.
func (r *Relay) publish(frames [][]byte) error {
	seq := r.log.AppendedSeq()
	if len(r.marks) == 0 || time.Since(r.marks[len(r.marks)-1].time) > markInterval {
		r.marks = append(r.marks, mark{time.Now(), seq})
	}
	for _, frame := range frames {
		seq++
		summary, _ := firehose.Peek(frame) // AppendWithSeq reports a malformed frame.
		renumbered, err := firehose.AppendWithSeq(nil, frame, seq)
		if err != nil {
			return err
		}
		if err := r.log.Append(eventlog.Event{Seq: seq, Tag: uint16(summary.DID.Slot()), Payload: renumbered}); err != nil {
			return err
		}
	}
	r.log.Publish(seq)
	return nil
}

// ApplyRetention removes expired events. It waits for the disk, so it is called apart from publication.
func (r *Relay) ApplyRetention() error { return r.log.Sync() }

// Replay publishes again, renumbered and locally shuffled, every event of the last age, as fast as it can. New
// events wait until it is done. It returns the number of events.
func (r *Relay) Replay(ctx context.Context, age time.Duration) (eventCount int, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	since, lastSeq := time.Now().Add(-age), r.log.LastSeq()
	index := sort.Search(len(r.marks), func(index int) bool { return r.marks[index].time.After(since) })
	if index == len(r.marks) {
		return 0, nil
	}
	for cursor := r.log.NewCursor(r.marks[index].seq); cursor.Seq() < lastSeq && ctx.Err() == nil; {
		events, err := cursor.Next(ctx, replayBatchBytes)
		if err != nil {
			return eventCount, err
		}
		var frames [][]byte
		for _, position := range r.random.Perm(len(events)) {
			if events[position].Seq <= lastSeq {
				frames = append(frames, events[position].Payload)
			}
		}
		if err := r.publish(frames); err != nil {
			return eventCount, err
		}
		eventCount += len(frames)
	}
	return eventCount, ctx.Err()
}

// SetLiar makes liar rewrite the stream from now on. nil ends the lies, and discards events that were held back.
func (r *Relay) SetLiar(liar *Liar) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.liar = liar
}

// Forward publishes one account's events straight from a host, unverified, until ctx ends. It returns their number.
func (r *Relay) Forward(ctx context.Context, hostURL string, did ids.DID) (eventCount int) {
	for ctx.Err() == nil {
		// The count tells the caller whether forwarding worked.
		_ = stream.Subscribe(ctx, r.network, stream.Request{URL: hostURL}, func(frames [][]byte) error {
			var selected [][]byte
			for _, frame := range frames {
				if summary, _ := firehose.Peek(frame); summary.DID == did {
					selected = append(selected, frame)
				}
			}
			r.mutex.Lock()
			defer r.mutex.Unlock()
			eventCount += len(selected)
			return r.publish(selected)
		})
		time.Sleep(reconnectDelay)
	}
	return eventCount
}
