// Package server serves a dataset over the real protocols, as hosts, relays and a directory that store almost
// nothing. It implements the methods that a view calls, and no others.
//
// Each type is a daemon.Service, and is safe for concurrent use.
package server

import (
	"context"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/sync/stream"
)

const (
	retentionBytes = 4 << 30
	tailBytes      = 64 << 20
	syncInterval   = 50 * time.Millisecond
)

// passive is the daemon.Service of a node that only answers requests.
type passive struct{}

func (passive) Run(ctx context.Context) error { <-ctx.Done(); return nil }
func (passive) Ready() error                  { return nil }
func (passive) Close() error                  { return nil }

// publisher serves subscribeRepos. It publishes events before they are durable, because a synthetic node is never restarted.
type publisher struct {
	passive
	log          *eventlog.Log
	publishMutex sync.Mutex // Makes the order of appends that of the sequence numbers.
}

func (p *publisher) openStream(node *daemon.Node) (err error) {
	p.log, err = eventlog.Open(eventlog.Options{
		FS: node.FS, Dir: node.FS.PathJoin(node.DataDir, "events"), RetentionBytes: retentionBytes, TailBytes: tailBytes,
	})
	if err == nil {
		node.Router.Query(stream.NSID, stream.NewServer(node, stream.Config{Log: p.log}).Serve)
	}
	return err
}

// publish gives each frame the next sequence number.
func (p *publisher) publish(frames ...[]byte) error {
	p.publishMutex.Lock()
	defer p.publishMutex.Unlock()
	seq := p.log.AppendedSeq()
	events := make([]eventlog.Event, len(frames))
	for index, frame := range frames {
		summary, err := firehose.Peek(frame)
		if err != nil {
			return err
		}
		seq++
		events[index] = eventlog.Event{Seq: seq, Tag: uint16(summary.DID.Slot())}
		if events[index].Payload, err = firehose.AppendWithSeq(nil, frame, seq); err != nil {
			return err
		}
	}
	if err := p.log.Append(events...); err != nil {
		return err
	}
	p.log.Publish(seq)
	return nil
}

// Run implements daemon.Service. It syncs the log, so that publish never has to.
func (p *publisher) Run(ctx context.Context) error {
	for syncutil.Sleep(ctx, syncInterval, nil) == nil {
		if err := p.log.Sync(); err != nil {
			return err
		}
	}
	return nil
}

// Close implements daemon.Service.
func (p *publisher) Close() error { return p.log.Close() }
