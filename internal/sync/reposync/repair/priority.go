package repair

import (
	"context"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/repotable"
)

// priority is a class of repairs. Each has its own queues at a host, so a backlog of one class does not delay another.
// See journal/decisions/repair-priorities.md.
type priority uint8

const (
	priorityUrgent   priority = iota // The account is hidden until its new host answers, or a reader waits for it.
	priorityStatus                   // The stored status may be wrong, as after a takedown or a deletion.
	priorityRepair                   // The account is stored, or a stream has delivered commits of it.
	priorityBackfill                 // Only a listing or a hint has named the account.
	priorityCount
)

func getPriority(entry *repotable.Entry) priority {
	switch {
	case entry.IsPrioritized || entry.Head.State == repostate.AwaitingHost:
		return priorityUrgent
	case entry.IsStatusSuspected():
		return priorityStatus
	case entry.Head.Exists() || len(entry.ListBuffered()) > 0:
		return priorityRepair
	default:
		return priorityBackfill
	}
}

func (p *Repairer) runPrioritizer(ctx context.Context) error {
	for {
		var dids []ids.DID
		select {
		case did := <-p.prioritized:
			dids = append(dids, did)
		case <-ctx.Done():
			return ctx.Err()
		}
		for range len(p.prioritized) {
			dids = append(dids, <-p.prioritized)
		}
		err := p.Repos.Update(dids, func(_ int, entry *repotable.Entry, now time.Time) {
			if h := p.Peers.ByURL[entry.GetHostURL()]; h != nil && p.isQuotaReserved(h, now) {
				return
			}
			if !entry.IsRepairActive() && !p.Backlog.HasFrames(entry) && !p.Peers.IsCatchingUp(now) {
				entry.ObserveRevHint(entry.Head.Rev+1, now)
			}
			entry.IsPrioritized = true
		})
		if err != nil {
			return err
		}
	}
}
