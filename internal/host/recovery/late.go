package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/host/state"
)

// A relay that the operator has removed, or a view that was down, can have commits that a recovery did not find. The host
// replays such a commit if it extends the head. Otherwise it lists the commit as lost and signs above it, because a view
// never goes back to a lower revision.

const (
	// lateComparisonPeriod is how long after a recovery its missing peers are asked. It exceeds a relay's default retention.
	lateComparisonPeriod = 7 * 24 * time.Hour
	maxLateRetryDelay    = time.Minute
	// cursorGracePeriod is how long a removed relay, or the view, has to respond after a cursor from the lost history has
	// arrived. The cursor may be that peer's own, and a new signature makes its commits unrecoverable.
	cursorGracePeriod = 15 * time.Second
	lostCursorPath    = "/_host/lost-cursor"
)

// CompleteRecovery is the leader's periodic task for what a recovery has left to the time when the host serves.
func (s *Service) CompleteRecovery(ctx context.Context) error {
	s.lateMutex.Lock()
	defer s.lateMutex.Unlock()
	if err := s.repeatDiskCheck(ctx); err != nil {
		return err
	}
	stored, err := s.readRecord()
	if err != nil {
		return err
	}
	mayReturnCommits, lateErr := s.compareLatePeers(ctx, stored)
	if err := s.revokeAccess(ctx); err != nil || mayReturnCommits {
		return errors.Join(lateErr, err)
	}
	if err := s.supersedeClaims(ctx, stored); err != nil {
		return errors.Join(lateErr, err)
	}
	// A cursor that has arrived since stored was read may be that of a relay which has only now returned.
	cursor := stored.Unreturned.Cursor
	if stored, err = s.updateRecord(ctx, nil, func(r record) record {
		if r.Unreturned.contains(cursor) && !r.Unreturned.IsSeen {
			s.Logger.Error("a consumer's cursor is from events that neither this state nor a relay has, so acknowledged writes may be lost; "+
				"every repository will be signed again", "cursor", cursor, "lastKnownSeq", r.Unreturned.After)
			r.Unreturned.IsSeen = true
		}
		return r
	}); err == nil && stored.Unreturned.IsSeen {
		err = s.signAllHeads(ctx, stored)
	}
	return errors.Join(lateErr, err)
}

// compareLatePeers also reports whether a relay that is configured or responds, or a peer within cursorGracePeriod, has not been compared yet.
func (s *Service) compareLatePeers(ctx context.Context, stored record) (mayReturnCommits bool, err error) {
	age := s.Committer.Clock.Now().Sub(stored.StartedAt)
	isUrgent := stored.Unreturned.IsSeen || stored.Unreturned.contains(stored.Unreturned.Cursor) || len(stored.ClaimedRevs) > 0
	if !isUrgent {
		s.cursorSeenAt = time.Time{}
	} else if s.cursorSeenAt.IsZero() {
		s.cursorSeenAt = time.Now()
	}
	if age > lateComparisonPeriod || !isUrgent && time.Since(s.lateAttemptedAt) < min(age/60, maxLateRetryDelay) {
		return false, nil
	}
	s.lateAttemptedAt = time.Now()
	relayURLs := stored.listUncompared(joinURLs(s.relayURLs, stored.FormerRelayURLs))
	s.Network.Trust(relayURLs...) // The operator has configured each of them.
	isConfiguredRelayDown := false
	for _, status := range relays.FetchStatuses(ctx, s.Node, relayURLs, nil) {
		if status.Error != "" {
			mayReturnCommits = mayReturnCommits || time.Since(s.cursorSeenAt) < cursorGracePeriod
			isConfiguredRelayDown = isConfiguredRelayDown || slices.Contains(s.relayURLs, status.URL)
			continue
		}
		if s.lateWaiter.checkServed(status, stored.Unreturned.Before) != nil {
			mayReturnCommits = true
			continue
		}
		compareErr := s.compareLatePeer(ctx, status, func(c *comparison) error { return c.readRelays(ctx, []relays.Status{status}) })
		mayReturnCommits, err = mayReturnCommits || compareErr != nil, errors.Join(err, compareErr)
	}
	if s.viewURL != "" && !mayReturnCommits && len(stored.listUncompared([]string{s.viewURL})) > 0 {
		err = s.compareLatePeer(ctx, relays.Status{URL: s.viewURL}, func(c *comparison) error { return c.readView(ctx, s.viewURL) })
		mayReturnCommits = err != nil && len(stored.ClaimedRevs) > 0 && time.Since(s.cursorSeenAt) < cursorGracePeriod // The claims may be the view's own.
	}
	// Anyone can send a cursor or a claim, so only the operator gives up acknowledged commits, by removing their --relay.
	return mayReturnCommits || isConfiguredRelayDown && !s.hasAcknowledgedCommits(stored), err
}

func (s *Service) compareLatePeer(ctx context.Context, status relays.Status, read func(*comparison) error) error {
	stored, err := s.readRecord()
	if err != nil {
		return err
	}
	c := s.newComparison(stored)
	if err := read(c); err != nil {
		return err
	}
	// A peer can have a new commit from a follower before this member has applied it.
	if err := s.Store.Group.ReadBarrier(ctx); err != nil {
		return err
	}
	incomplete, err := c.listIncomplete(ctx)
	if err != nil {
		return err
	}
	for did, rev := range incomplete {
		if account := s.Store.GetRepo(did); !account.IsFenced() {
			c.skippedRevs[did] = rev
		} else if err := c.fenceIncompleteRepo(account, rev); err != nil {
			return err
		}
	}
	if err := errors.Join(c.supersedeLostCommits(c.skippedRevs), c.signRecoveredHeads(status.URL), c.reportRecovered(ctx)); err != nil {
		return err
	}
	_, err = s.updateRecord(ctx, nil, func(r record) record { return r.noteCompared(status.URL, status.Seq, status.SubscribedSeq) })
	return err
}

// signRecoveredHeads signs each recovered head that precedes a key rotation, which the host has already repeated.
func (c *comparison) signRecoveredHeads(peerURL string) error {
	for did := range c.recoveredDIDs {
		_, err := c.Committer.Update(did, func(change *commit.Change) error {
			current := change.Current
			head, err := repo.DecodeHead(current.Block)
			change.SignHead = err == nil && current.Phase() == handover.Active && current.RevisionFloor == 0 && head.Commit.Verify(current.SigningKey().Public()) != nil
			change.IsRecovery, change.IsProvisional = true, slices.ContainsFunc(c.listPendingRelays(), func(relayURL string) bool { return relayURL != peerURL })
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listPendingRelays returns the relays that may have commits which the host will serve without.
func (s *Service) listPendingRelays() []string {
	if check := s.diskCheck.Load(); check != nil {
		return check.pendingURLs
	}
	stored, err := s.readRecord()
	if err != nil || s.Committer.Clock.Now().Sub(stored.StartedAt) > lateComparisonPeriod {
		return nil
	}
	if stored.Phase == PhaseRecovering { // It ends only after every configured relay that it has not omitted.
		omittedURLs := *cmp.Or(s.omittedRelayURLs.Load(), new([]string))
		awaitedURLs := slices.DeleteFunc(slices.Clone(s.relayURLs), func(relayURL string) bool { return slices.Contains(omittedURLs, relayURL) })
		stored.ComparedURLs = joinURLs(stored.ComparedURLs, awaitedURLs)
	}
	return stored.listUncompared(joinURLs(s.relayURLs, stored.FormerRelayURLs))
}

// findBaseRev returns the account's last revision below limit. It returns math.MaxInt64 if the retained history does not
// reach that, or if an import since then may have given up commits on purpose.
func (c *comparison) findBaseRev(account *state.Repo, limit ids.TID) ids.TID {
	baseRev, findErr := c.Store.FindRevBefore(account.Head, limit)
	lastImport, err := c.Store.ReadLastImport(account.DID)
	if findErr != nil || err != nil || baseRev == 0 || lastImport.NextRev >= limit || account.RevisionFloor != 0 {
		return math.MaxInt64
	}
	return baseRev
}

// hasSkipped reports whether the account's history has passed rev without a commit there.
func (c *comparison) hasSkipped(account *state.Repo, rev ids.TID) bool {
	return rev < account.Rev && c.findBaseRev(account, rev+1) < rev
}

// mayBeSkipped is hasSkipped for the commits that precede a recovery and follow its result. It reads a history once for each recovery.
func (c *comparison) mayBeSkipped(account *state.Repo, rev ids.TID) bool {
	start := historyStart{account.DID, c.record.findStartAfter(rev)}
	if !c.isLate() || account.Rev < start.rev || rev >= start.rev {
		return false
	}
	if _, isKnown := c.baseRevs[start]; !isKnown {
		c.baseRevs[start] = c.findBaseRev(account, start.rev)
	}
	return rev > c.baseRevs[start]
}

// noteSkipped takes a peer's commit whose revision the account's history has skipped.
func (c *comparison) noteSkipped(ctx context.Context, account *state.Repo, signed repo.Head) error {
	if isRepeated, err := c.isRepeated(account.DID, signed.Commit.Rev); isRepeated || err != nil {
		return err
	}
	isOwn, err := c.isOwnCommit(ctx, account, &signed.Commit)
	if isOwn {
		c.skippedRevs[account.DID] = max(c.skippedRevs[account.DID], signed.Commit.Rev)
	}
	return err
}

// supersedeLostCommits takes each account's highest revision that cannot be replayed.
func (c *comparison) supersedeLostCommits(lostRevs map[ids.DID]ids.TID) error {
	for did, rev := range lostRevs {
		if c.Store.GetRepo(did).IsFenced() { // Its owner decides about those.
			continue
		}
		if err := c.signAbove(did, rev); err != nil {
			return err
		}
		c.forkCount.Inc()
		c.Logger.Error("a peer has commits of the account that do not extend its head, so they are lost", "did", did, "lostRev", rev)
	}
	return nil
}

// signAbove lists the revisions up to lostRev that follow the account's last earlier commit, and makes its head exceed them.
func (s *Service) signAbove(did ids.DID, lostRev ids.TID) error {
	return s.raiseHead(did, lostRev, true)
}

// raiseHead is signAbove if listsLoss. Otherwise only the new head's marker declares those revisions.
func (s *Service) raiseHead(did ids.DID, lostRev ids.TID, listsLoss bool) error {
	_, err := s.Committer.Update(did, func(change *commit.Change) error {
		current := change.Current
		baseRev, findErr := s.Store.FindRevBefore(current.Head, lostRev+1)
		ranges, err := s.Store.ReadLostRevs(did)
		if err := cmp.Or(findErr, err); err != nil || current.IsDeleted() {
			return err
		}
		lost := hostapi.RevRange{First: baseRev + 1, Last: lostRev}
		isNew := listsLoss && baseRev != 0 && baseRev < lostRev && !slices.Contains(ranges, lost)
		if isNew {
			change.SetLostRevs(append(ranges, lost))
		}
		// Views read the list after an empty commit. The end of a fence, an import or a rotation signs the head too.
		if current.Rev > lostRev && !isNew || current.Phase() != handover.Active || current.RevisionFloor != 0 {
			return nil
		}
		if change.SignHead, change.MinRev = true, lostRev+1; current.Status() == "" {
			return nil
		}
		details, err := s.Store.ReadDetails(did)
		return errors.Join(err, change.DeferSignature(details))
	})
	return err
}

// signAllHeads signs each head from before the recovery again. A cursor does not say which accounts have lost commits.
func (s *Service) signAllHeads(ctx context.Context, stored record) error {
	const commitsPerSecond = 500
	limiter, lostRev := rate.NewLimiter(commitsPerSecond, 1), stored.getLastLostRev()
	for accounts, err := range s.Store.IterateRepoPages(pageSize) {
		for index := 0; index < len(accounts) && err == nil; index++ {
			if account := accounts[index]; !account.IsFenced() {
				// completePointInTime has listed the accounts that had later commits.
				err = cmp.Or(limiter.Wait(ctx), s.raiseHead(account.DID, lostRev, !stored.IsPointInTime))
			}
		}
		if err != nil {
			return err
		}
	}
	_, err := s.updateRecord(ctx, nil, func(r record) record {
		r.Unreturned = seqRange{}
		return r
	})
	return err
}

// CheckCursor tells the leader of a seq from a lost history. Anyone can send one, so its only effect is harmless.
func (s *Service) CheckCursor(ctx context.Context, seq int64) {
	stored, err := s.readRecord()
	if err == nil && stored.Unreturned.contains(seq) && seq > stored.Unreturned.Cursor {
		var request *http.Request
		if request, err = http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s?seq=%d", s.PublicURL, lostCursorPath, seq), http.NoBody); err == nil {
			err = s.reportCursor(xrpc.HeaderRecorder{}, request)
		}
	}
	if err != nil {
		s.Logger.Warn("a cursor from a lost history was not recorded", "seq", seq, "error", err)
	}
}

func (s *Service) recordLostCursor(_ http.ResponseWriter, r *http.Request) error {
	seq, _ := strconv.ParseInt(r.URL.Query().Get("seq"), 10, 64) // No range contains 0.
	_, err := s.updateRecord(r.Context(), nil, func(stored record) record {
		if stored.Unreturned.contains(seq) {
			stored.Unreturned.Cursor = max(stored.Unreturned.Cursor, seq)
		}
		return stored
	})
	return err
}
