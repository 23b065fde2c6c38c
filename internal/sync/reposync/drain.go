package reposync

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

// GetPendingRev returns the highest revision in a host's answers that have not passed their barrier, or 0 if there are none.
func (e *Engine) GetPendingRev(hostURL string) (pendingRev ids.TID) {
	e.env.WithLock(func() {
		if h := e.peers.ByURL[hostURL]; h != nil {
			pendingRev = e.repairs.GetPendingRev(h)
		}
	})
	return pendingRev
}

// DrainHost returns once the first exchangeCount exchanges with a host have ended; see SourceStatus.ExchangeCount. Whatever
// the host has sent in them is then stored, or counted in GetPendingRev or, after that, in SourceStatus.PendingBytes.
// It ends no connection itself.
func (e *Engine) DrainHost(ctx context.Context, hostURL string, exchangeCount int64) error {
	var drained *peer.Host
	e.env.WithLock(func() {
		if drained = e.peers.ByURL[hostURL]; drained != nil {
			drained.Exchanges.DrainCount++
		}
	})
	if drained != nil {
		defer e.env.WithLock(func() { drained.Exchanges.DrainCount-- })
	}
	return e.env.LockAndWaitUntil(ctx, func() bool {
		if h := e.peers.ByURL[hostURL]; h != nil {
			for number := range h.Exchanges.Open {
				if number <= exchangeCount {
					return false
				}
			}
		}
		return true
	})
}

// ListHeldFrames returns copies of about maxBytes of the frames in the reorder buffers of a host's accounts, in the order of
// their DIDs and revisions. cursor is empty, or the result of the previous call, which is empty after the last frame.
// includesOrphans adds that host's repair.Orphan frames.
func (e *Engine) ListHeldFrames(hostURL, cursor string, maxBytes int, includesOrphans bool) (frames [][]byte, nextCursor string) {
	e.env.Lock()
	defer e.env.Unlock()
	held := make(map[string][]byte)
	for did, entry := range e.repos.Entries {
		for _, commit := range entry.ListBuffered() {
			if entry.Identity.Host != hostURL {
				break
			}
			if key := string(did) + " " + commit.Rev.String(); key > cursor && commit.Frame != nil {
				held[key] = commit.Frame
			}
		}
	}
	for _, orphan := range e.repairs.ListOrphans() {
		if key := string(orphan.DID) + " " + orphan.Rev.String(); includesOrphans && orphan.HostURL == hostURL && key > cursor && held[key] == nil {
			held[key] = orphan.Frame
		}
	}
	for _, key := range slices.Sorted(maps.Keys(held)) {
		if maxBytes <= 0 {
			return frames, cursor
		}
		frames, cursor, maxBytes = append(frames, bytes.Clone(held[key])), key, maxBytes-len(held[key])
	}
	return frames, ""
}

// BuildFinalResumeState returns the entries that a Sink stores after Run.
func (e *Engine) BuildFinalResumeState() repostate.ResumeState {
	e.env.Lock()
	defer e.env.Unlock()
	return e.ingest.ListReceivedSeqs()
}
