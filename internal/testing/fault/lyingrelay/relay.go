// Package lyingrelay is a test tool that republishes a relay's stream under its own sequence numbers. It withholds
// the commits that carry a mark, and on request replays, reorders, alters and invents events.
//
// It runs as a node of its own, between a relay and that relay's mirrors and views. One goroutine copies the stream,
// and one more each forwarded host. A Relay is safe for concurrent use.
package lyingrelay

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
	"mumble.social/mumble/internal/testing/fault/httpproxy"
)

const (
	reconnectDelay    = 50 * time.Millisecond
	retentionInterval = time.Second
	tailBytes         = 64 << 20
)

// Config configures a Relay.
type Config struct {
	RelayURL       string // Normalized.
	RetentionBytes int64
	RetentionAge   time.Duration
}

// Relay is a daemon.Service.
type Relay struct {
	node      *daemon.Node
	relayURL  string
	log       *eventlog.Log
	server    *stream.Server
	connected atomic.Bool
	// forwardings hands each new forwarding to Run, which owns its goroutine.
	forwardings chan *forwarding

	liesMutex sync.Mutex // Serializes requests for lies, so that a prolonged one does not end its successor.

	mutex      sync.Mutex // Serializes publication, and protects the fields below.
	random     *rand.Rand
	seqSamples []seqSample
	liar       *Liar

	withheld withheldEvents
}

// Open opens the log and registers the endpoints. The relay publishes nothing until Run is called.
func Open(node *daemon.Node, config Config) (*Relay, error) {
	log, err := eventlog.Open(eventlog.Options{
		FS: node.FS, Dir: node.FS.PathJoin(node.DataDir, "events"),
		RetentionBytes: config.RetentionBytes, RetentionAge: config.RetentionAge, TailBytes: tailBytes,
	})
	if err != nil {
		return nil, err
	}
	r := &Relay{
		node: node, relayURL: config.RelayURL, log: log, forwardings: make(chan *forwarding), random: rand.New(rand.NewPCG(0, 0)),
		withheld: withheldEvents{damaged: map[ids.DID]bool{}, forwardings: map[ids.DID]*forwarding{}},
	}
	r.server = stream.NewServer(node, stream.Config{Log: log, Ready: r.Ready, AnnouncesFrames: true})
	node.Router.Query(stream.NSID, r.server.Serve)
	upstream := httpproxy.NewOpaque(config.RelayURL, node.Network)
	node.Router.Fallback(func(w http.ResponseWriter, request *http.Request) error {
		upstream.ServeHTTP(w, request)
		return nil
	})
	r.registerControls()
	return r, nil
}

// Ready implements daemon.Service. It makes an outage of the real relay visible to subscribers.
func (r *Relay) Ready() error {
	if !r.connected.Load() {
		return errors.New("the upstream relay is not connected")
	}
	return nil
}

// Close implements daemon.Service.
func (r *Relay) Close() error { return r.log.Close() }

// Run implements daemon.Service. It returns an error only if the log cannot be written.
func (r *Relay) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.copyStream(ctx) })
	tasks.Go(func() (err error) {
		for err == nil && syncutil.Sleep(ctx, retentionInterval, nil) == nil {
			err = r.log.Sync()
		}
		return err
	})
	for {
		select {
		case started := <-r.forwardings:
			tasks.Go(func() error { r.forwardEvents(ctx, started); return nil })
		case <-ctx.Done():
			return tasks.Wait()
		}
	}
}

func (r *Relay) copyStream(ctx context.Context) (logErr error) {
	for cursor := int64(0); logErr == nil && syncutil.Sleep(ctx, reconnectDelay, nil) == nil; {
		request := stream.Request{URL: r.relayURL, Cursor: new(cursor), OnConnect: func(*stream.Window) { r.connected.Store(true) }}
		request.Forward = r.forwardProvisional
		// The upstream relay is expected to fail, so every disconnection is retried.
		_ = stream.Subscribe(ctx, r.node.Network, request, func(frames [][]byte) error {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			var output [][]byte
			for _, frame := range frames {
				summary, _ := firehose.Peek(frame) // The real relay has verified it.
				if summary.Type == firehose.TypeError {
					cursor = 0 // After FutureCursor, start again.
				}
				cursor = max(cursor, summary.Seq)
				if summary.Seq > 0 && !r.withheld.withholdEvent(summary, frame) {
					output = r.liar.appendFrames(output, frame, r.random)
				}
			}
			logErr = r.publish(output)
			return logErr
		})
		r.connected.Store(false)
	}
	return logErr
}

// forwardProvisional passes on the commits that are not withheld, unless the stream is being rewritten.
func (r *Relay) forwardProvisional(commits []stream.ProvisionalCommit) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.liar == nil {
		r.server.Forward(slices.DeleteFunc(commits, func(commit stream.ProvisionalCommit) bool { return isMarked(commit.Frame) }))
	}
}

// publish renumbers frames and appends them to the log. The caller holds the mutex.
func (r *Relay) publish(frames [][]byte) error {
	seq := r.log.AppendedSeq()
	r.addSeqSample(seq)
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

// setLiar makes liar rewrite the stream from now on. nil ends the lies, and discards events that were held back.
func (r *Relay) setLiar(liar *Liar) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.liar = liar
}
