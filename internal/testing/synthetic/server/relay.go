package server

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/stream"
)

const reconnectDelay = 500 * time.Millisecond

// Relay merges the streams of hosts. Unlike a real relay it verifies nothing and repairs nothing, so it needs no
// state per account, and a commit that a host withholds is missing from its stream too.
type Relay struct {
	publisher
	node     *daemon.Node
	hostURLs []string
}

// OpenRelay registers the routes of a relay of the given hosts.
func OpenRelay(node *daemon.Node, hostURLs []string) (*Relay, error) {
	relay := &Relay{node: node, hostURLs: hostURLs}
	return relay, relay.openStream(node)
}

// Run implements daemon.Service.
func (r *Relay) Run(ctx context.Context) error {
	var subscriptions sync.WaitGroup
	defer subscriptions.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, hostURL := range r.hostURLs {
		subscriptions.Go(func() { r.followHost(ctx, hostURL) })
	}
	return r.publisher.Run(ctx)
}

func (r *Relay) followHost(ctx context.Context, hostURL string) {
	var cursor int64
	for ctx.Err() == nil {
		err := stream.Subscribe(ctx, r.node.Network, stream.Request{URL: hostURL, Cursor: new(cursor)}, func(frames [][]byte) error {
			last, err := firehose.Peek(frames[len(frames)-1])
			if err != nil {
				return err
			}
			cursor = last.Seq
			return r.publish(frames...)
		})
		r.node.Logger.Debug("subscription ended", "host", hostURL, "error", err)
		_ = syncutil.Sleep(ctx, reconnectDelay, nil)
	}
}
