package lyingrelay

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/stream"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

const (
	// maxListedRepositories bounds Status.Damaged. Commits of further repositories are still withheld.
	maxListedRepositories = 2_000_000
	maxForwardings        = 256
)

// forwarding is an account whose events on a stale host are published unverified, and whose #identity events are not.
type forwarding struct {
	ForwardRequest
	connected                         chan struct{} // Closed after the first handshake with the host.
	forwardedCount, droppedIdentities atomic.Int64
}

// withheldEvents decides which upstream events are never published, and counts them.
type withheldEvents struct {
	mutex       sync.Mutex // Protects the fields below.
	damaged     map[ids.DID]bool
	forwardings map[ids.DID]*forwarding
}

// isMarked reports whether the record key of a commit's first operation says to withhold it, which lets every relay
// drop the same commits without being told about them.
func isMarked(frame []byte) bool {
	event, _ := firehose.Decode(frame) // The real relay has verified it.
	commit, isCommit := event.(*firehose.Commit)
	if !isCommit || len(commit.Ops) == 0 {
		return false
	}
	key, isValid := population.ParsePath(commit.Ops[0].Path)
	return isValid && key.IsWithheld(commit.Ops[0].Action == firehose.ActionDelete)
}

// withholdEvent reports whether an event is dropped.
func (w *withheldEvents) withholdEvent(summary firehose.Summary, frame []byte) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if moved := w.forwardings[summary.DID]; moved != nil && summary.Type == firehose.TypeIdentity {
		moved.droppedIdentities.Add(1)
		return true
	}
	if !isMarked(frame) {
		return false
	}
	if len(w.damaged) < maxListedRepositories {
		w.damaged[ids.DID([]byte(summary.DID))] = true // The copy releases the frame.
	}
	return true
}

func (w *withheldEvents) addForwarding(request ForwardRequest) (*forwarding, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.forwardings[request.DID] != nil || len(w.forwardings) == maxForwardings {
		return nil, xrpc.InvalidRequest("did=%s is forwarded already, or %d others are", request.DID, maxForwardings)
	}
	w.forwardings[request.DID] = &forwarding{ForwardRequest: request, connected: make(chan struct{})}
	return w.forwardings[request.DID], nil
}

func (w *withheldEvents) getStatus() Status {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	status := Status{Damaged: slices.Collect(maps.Keys(w.damaged)), Forwarded: map[ids.DID]ForwardCounts{}}
	for did, moved := range w.forwardings {
		status.Forwarded[did] = ForwardCounts{Events: moved.forwardedCount.Load(), DroppedIdentities: moved.droppedIdentities.Load()}
	}
	return status
}

// forwardEvents publishes one account's events straight from a host until ctx ends.
func (r *Relay) forwardEvents(ctx context.Context, moved *forwarding) {
	reportConnection := sync.OnceFunc(func() { close(moved.connected) })
	slot := int(moved.DID.Slot())
	request := stream.Request{URL: moved.HostURL, Slots: &ids.SlotRange{First: slot, Last: slot}, OnConnect: func(*stream.Window) { reportConnection() }}
	for syncutil.Sleep(ctx, reconnectDelay, nil) == nil {
		// The count tells the load generator whether forwarding worked.
		_ = stream.Subscribe(ctx, r.node.Network, request, func(frames [][]byte) error {
			selected := slices.DeleteFunc(slices.Clone(frames), func(frame []byte) bool {
				summary, _ := firehose.Peek(frame)
				return summary.DID != moved.DID
			})
			r.mutex.Lock()
			defer r.mutex.Unlock()
			moved.forwardedCount.Add(int64(len(selected)))
			return r.publish(selected)
		})
	}
}
