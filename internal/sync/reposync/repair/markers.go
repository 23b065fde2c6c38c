package repair

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// getRefillThreshold returns the number of a host's repairs below which the audit and the markers add
// more. It leaves room for those that live commits reveal.
func (p *Repairer) getRefillThreshold() int { return max(1, p.maxHostRepairs/8) }

// hasRepairCapacity reports whether the audit or the markers may add repairs for h.
func (p *Repairer) hasRepairCapacity(h *hostQueues) bool {
	unfailedCount := h.Repairs.Count - len(h.failedRepairs) // Accounts that keep failing must not keep the others out.
	return unfailedCount < p.getRefillThreshold() && h.Repairs.Count < p.maxHostRepairs && (unfailedCount == 0 || len(p.Repos.Entries) < maxEntries/2)
}

// resumeRepairs loads the host's markers from the resume state, as fast as they are worked off.
func (p *Repairer) resumeRepairs(ctx context.Context, h *hostQueues) error {
	prefix := resumestate.FormatMarkerKey(h.ID, "")
	for start := prefix; ; {
		if err := p.env.LockAndWaitUntil(ctx, func() bool { return p.hasRepairCapacity(h) }); err != nil {
			return err
		}
		markers, err := p.env.Sink.ScanResumeState(start, env.ComputePrefixEnd(prefix), env.MarkerPageSize)
		if err != nil {
			return fmt.Errorf("load the repair markers of host=%s: %w", h.URL, err)
		}
		if len(markers) == 0 {
			break
		}
		start = markers[len(markers)-1].Key + "\x00"
		dids := make([]ids.DID, len(markers))
		for i, marker := range markers {
			dids[i] = ids.DID(strings.TrimPrefix(marker.Key, prefix))
		}
		if _, err := p.Directory.ResolveWebDIDs(ctx, slices.DeleteFunc(slices.Clone(dids), p.env.HasIdentity)); err != nil {
			return err
		}
		if err := p.Repos.Update(dids, func(_ int, entry *repotable.Entry, now time.Time) { p.resumeRepair(entry, h, now) }); err != nil {
			return err
		}
		if err := syncutil.Sleep(ctx, syncutil.MinRetryDelay, nil); err != nil { // Paces the scans while memory stays full.
			return err
		}
	}
	p.env.WithLock(func() { h.Repairs.IsResuming = false })
	h.Repairs.Wake.Notify()
	return nil
}

func (p *Repairer) resumeRepair(entry *repotable.Entry, h *hostQueues, now time.Time) {
	if entry.IsMarked && entry.MarkedHost != h.ID {
		p.Output.QueueResumeState(entry, repostate.ResumeStateEntry{Key: resumestate.FormatMarkerKey(h.ID, entry.DID)})
	} else {
		entry.IsMarked, entry.MarkedHost = true, h.ID
	}
	if !entry.IsRepairRequired() {
		entry.RequestCheck(now, true)
	}
}
