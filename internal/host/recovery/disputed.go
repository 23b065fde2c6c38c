package recovery

import (
	"context"
	"errors"
	"fmt"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/relays"
)

// The member that outlives the disks of a majority can be a deposed leader. Raft commits the end of its log, which the others
// may have committed too, or replaced. Those events are disputed. A replaced write was never acknowledged, so it may take effect
// at any time after its request: the host keeps it, and repeats the writes that had taken its place after it.
// See journal/decisions/writes-that-a-deposed-leader-displaces.md.

const disputedReadBytes = 1 << 20

// disputedAccount has an account's disputed events.
type disputedAccount struct {
	// isPublished says of each commit whether a relay has it. parents are the commits that they follow.
	isPublished            map[cid.CID]bool
	parents                map[cid.CID]bool
	hasIdentity, hasStatus bool
	hasSync                bool
}

// needsHead reports whether subscribers can lack a head, because they had received another event under its sequence number.
func (a *disputedAccount) needsHead() bool {
	for _, isPublished := range a.isPublished {
		if !isPublished {
			return true
		}
	}
	return a.hasSync
}

// readDisputedEvents returns nothing unless a majority of the disks was lost.
func (c *comparison) readDisputedEvents() (map[ids.DID]*disputedAccount, error) {
	accounts, log := make(map[ids.DID]*disputedAccount), c.Store.Group.Events()
	undisputedSeq, isDisputed := c.Store.Group.GetUndisputedSeq()
	if !isDisputed || c.isLate() {
		return nil, nil
	}
	for cursor := log.NewCursor(max(undisputedSeq, log.TrimmedSeq())); ; {
		events, err := cursor.PollThrough(min(c.record.LastSeq, log.LastSeq()), disputedReadBytes)
		if err != nil || len(events) == 0 {
			return accounts, err
		}
		for _, event := range events {
			summary, err := firehose.Peek(event.Payload)
			if err != nil || event.Seq > c.record.LastSeq {
				continue
			}
			if accounts[summary.DID] == nil {
				accounts[summary.DID] = &disputedAccount{isPublished: make(map[cid.CID]bool), parents: make(map[cid.CID]bool)}
			}
			switch account := accounts[summary.DID]; summary.Type {
			case firehose.TypeIdentity:
				account.hasIdentity = true
			case firehose.TypeAccount:
				account.hasStatus = true
			case firehose.TypeSync:
				account.hasSync = true
			case firehose.TypeCommit:
				if checked, _, err := commit.CheckFrame(event.Payload); err == nil {
					account.isPublished[checked.CID], account.parents[checked.Commit.Prev] = false, true
				}
			}
		}
	}
}

// repeatDisplacedWrites must precede the comparison of heads, which would take those writes for lost.
func (c *comparison) repeatDisplacedWrites(ctx context.Context, statuses []relays.Status, accounts map[ids.DID]*disputedAccount) error {
	for _, status := range statuses {
		for cursor := int64(0); len(accounts) > 0; {
			previousCursor := cursor
			var failure error // Of this host.
			err := c.readBacklog(ctx, status.URL, &cursor, func() bool { return false }, func(summary firehose.Summary, frame []byte) error {
				if disputed := accounts[summary.DID]; disputed != nil {
					failure = c.repeatIfDisplaced(ctx, disputed, frame)
				}
				return failure
			})
			if failure != nil {
				return failure
			} else if errors.Is(err, errEndOfBacklog) || xrpc.HasErrorName(err, "MethodNotImplemented") {
				break
			} else if cursor == previousCursor {
				return fmt.Errorf("relay %s: reading the stream after seq=%d: %w", status.URL, cursor, err)
			}
		}
	}
	return nil
}

// repeatIfDisplaced follows the signed parents, so no relay can reorder the commits or leave one out.
func (c *comparison) repeatIfDisplaced(ctx context.Context, disputed *disputedAccount, frame []byte) error {
	checked, isCommit, err := commit.CheckFrame(frame)
	if err != nil || !isCommit {
		return nil
	}
	if _, isStored := disputed.isPublished[checked.CID]; isStored {
		disputed.isPublished[checked.CID] = true
		return nil
	}
	account := c.Store.GetRepo(checked.Commit.DID)
	displaced, err := c.Store.ReadDisplacedCommits(checked.Commit.DID)
	if err != nil || account == nil || account.IsDeleted() || account.Phase() != handover.Active || account.RevisionFloor != 0 || !checked.Commit.Prev.Defined() {
		return err
	}
	if checked.Commit.Rev <= displaced.Revs.Last || !disputed.parents[checked.Commit.Prev] && displaced.LastCID != checked.Commit.Prev.String() {
		return nil
	}
	if isOwn, err := c.isOwnCommit(ctx, account, &checked.Commit); !isOwn || err != nil {
		return err
	}
	if err := c.noteProof(ctx); err != nil {
		return err
	}
	if err := c.Committer.RepeatWrites(frame, checked); err != nil {
		return err
	}
	c.noteRecovered(account.DID, checked.Commit.Rev)
	return nil
}

// isRepeated reports whether the account has the writes of the commit at rev, under another revision.
func (c *comparison) isRepeated(did ids.DID, rev ids.TID) (bool, error) {
	displaced, err := c.Store.ReadDisplacedCommits(did)
	return displaced.Revs.First <= rev && rev <= displaced.Revs.Last, err
}

// announceDisputedEvents publishes the present state of what those events concern, under numbers that nobody has received.
func (c *comparison) announceDisputedEvents(accounts map[ids.DID]*disputedAccount) error {
	for did, disputed := range accounts {
		if c.Store.GetRepo(did) == nil || !disputed.needsHead() && !disputed.hasIdentity && !disputed.hasStatus {
			continue
		}
		_, err := c.Committer.Update(did, func(change *commit.Change) error {
			change.IsRecovery, change.AnnounceStatus = true, disputed.hasStatus
			change.AnnounceIdentity = disputed.hasIdentity && !change.Current.IsDeleted()
			change.PublishHead = disputed.needsHead() && change.Current.Status() == "" && change.Current.Commit.Defined()
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
