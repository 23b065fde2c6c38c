package peer

import (
	"context"
	"iter"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/blocksource"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// Source is a subscription: to a relay for a view, or to a host for a relay.
type Source struct {
	URL        string
	Host       *Host                   // Nil for a relay.
	Wake       syncutil.Signal         // Ends the delay before its next connection attempt.
	Disconnect context.CancelCauseFunc // Ends the current one.
	Memory     resumestate.MemoryTenant

	Cursor resumestate.Window
	Seq    *int64 // The last event received, or nil to subscribe at the live end.
	// SubscribedSeq is the highest cursor of any subscription, which FutureCursor does not reset.
	SubscribedSeq int64
	// ResumedSeq is the stored cursor at the start, or nil if there was none or events have been lost since.
	// InitialEndSeq is the source's last event at the start, once that is known.
	ResumedSeq, InitialEndSeq *int64
	estimatedEndSeq           *int64 // Replaces InitialEndSeq for a standard relay.
	hasDiscardedReplay        bool   // This node has given up an event before the replay had ended.

	Health           Health
	Load             readerLoad
	Blocks           blocksource.Relay
	Omissions        omissionEvidence
	DelayedAt        time.Time         // When this node last kept it from delivering.
	PrefetchFailedAt time.Time         // When its referenced frames were last discarded.
	DiscardedAt      time.Time         // When this node last gave up a commit that the source had delivered or announced.
	RejectedAt       time.Time         // When this node last rejected anything from its URL.
	IdleDeadline     delivery.Deadline // Of a relay. It stops only while this node keeps the relay from delivering.
	Progress         delivery.Watermark
	Watermarks       map[repostate.HostID]*delivery.Watermark
	laggingAccounts  map[ids.DID]time.Time // When a relay last delivered a part of their backlog.

	hostURLs          map[string]bool // The hosts that a relay has accounts of.
	listingAgeSeconds int64           // How far back the relay's knowledge of hosts reaches.
	hasRequestedHosts bool
}

// NewSource returns a source that is in no table. h is nil for a relay.
func NewSource(sourceURL string, h *Host) *Source {
	src := &Source{
		URL: sourceURL, Host: h, Wake: syncutil.NewSignal(), Memory: resumestate.MemoryTenant{Name: sourceURL},
		Cursor: resumestate.Window{Key: resumestate.SourcePrefix + sourceURL}, Watermarks: make(map[repostate.HostID]*delivery.Watermark),
	}
	if h == nil {
		src.laggingAccounts = make(map[ids.DID]time.Time)
	}
	return src
}

// AddSource registers a source. For a relay, it starts reading the list of its hosts.
func (t *Table) AddSource(sourceURL string, h *Host) *Source {
	src := NewSource(sourceURL, h)
	if t.Sources[sourceURL] = src; h == nil {
		t.env.Spawn(func(ctx context.Context) error { return t.runHostDiscovery(ctx, src) })
	}
	return src
}

// hasAppliedBacklog reports whether every event between the stored cursor and the engine's start is finished.
func (src *Source) hasAppliedBacklog() bool {
	finishedSeq, _ := strconv.ParseInt(src.Cursor.Value, 10, 64) // It is empty before the first event.
	return src.ResumedSeq != nil && src.InitialEndSeq != nil && max(finishedSeq, *src.ResumedSeq) >= *src.InitialEndSeq
}

// ListStreams yields the sources that carry the commits of h. A nil h selects the relays.
func (t *Table) ListStreams(h *Host) iter.Seq[*Source] {
	return func(yield func(*Source) bool) {
		if t.env.Role.SubscribesToHosts() {
			if h != nil && h.Source != nil && !h.Policy.Banned {
				yield(h.Source)
			}
			return
		}
		for _, src := range t.Sources {
			if !yield(src) {
				return
			}
		}
	}
}
