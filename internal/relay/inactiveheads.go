package relay

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync"
)

// A new head of an account that stays inactive has no event but a seal. See journal/inactive-import-is-not-copied.md.

func mayHaveHiddenHead(head reposync.Head) bool {
	return head.Exists() && !head.Active() && head.Status != reposync.StatusDeleted
}

// addInactiveGaps opens a gap for each inactive account that has had a seal since the last call, and adds it to update.
func (s *storage) addInactiveGaps(update *pebble.Batch) (err error) {
	q := s.gaps
	q.mutex.Lock()
	sealed := q.uncheckedSeals
	q.mutex.Unlock()
	for _, seal := range sealed {
		head, loadErr := s.LoadHead(seal.did)
		q.mutex.Lock()
		if open, isOpen := q.gaps[seal.did]; isOpen && !open.head.Active() && open.head.Host == seal.host {
			_, isSealed := q.sealed[seal.did]
			if q.setGap(seal.did, open); isSealed { // A copy in progress may precede the seal.
				q.sealed[seal.did] = struct{}{}
			}
		} else if !isOpen && mayHaveHiddenHead(head) && head.Host == seal.host {
			q.setGap(seal.did, gap{head: head})
			q.sealed[seal.did] = struct{}{}
			err = errors.Join(err, update.Set([]byte(gapPrefix+seal.did), []byte(sealOnlyGap), nil))
		}
		q.uncheckedSeals, err = q.uncheckedSeals[1:], errors.Join(err, loadErr)
		q.mutex.Unlock()
	}
	return err
}

// findHiddenHeads returns those of the gaps without an export whose host has an inactive head that the relay lacks.
func (r *Relay) findHiddenHeads(ctx context.Context, host hostapi.Client, gaps map[ids.DID]gap) (map[ids.DID]bool, error) {
	var dids []ids.DID
	for did, open := range gaps {
		if !open.hasExport() && mayHaveHiddenHead(open.head) {
			dids = append(dids, did)
		}
	}
	if len(dids) == 0 {
		return nil, nil
	}
	heads, err := host.GetHeads(ctx, dids)
	hidden := make(map[ids.DID]bool)
	for _, head := range heads {
		if open, isOpen := gaps[head.DID]; isOpen && !head.Active && head.Rev > open.head.Rev {
			export, _, findErr := r.storage.recovery.findData(hostapi.RecoveryRange{DID: head.DID})
			hidden[head.DID], err = export.Rev != head.Rev, errors.Join(err, findErr)
		}
	}
	return hidden, err
}
