package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/relays"
	"mumble.social/mumble/internal/host/state"
)

const (
	pageSize = hostapi.MaxBatchSize
	// pageTimeout bounds one request for heads.
	pageTimeout = time.Minute
)

// comparison is one pass that brings the repositories up to the copies of some relays and a view. It trusts none of them.
// Its memory is proportional to the accounts that differ. It is not safe for concurrent use.
type comparison struct {
	*Service
	record record
	// missing holds the repositories whose head is below a revision that a peer reports.
	missing map[ids.DID]missingRevs
	// skippedRevs holds each repository's highest revision that its history has skipped.
	skippedRevs map[ids.DID]ids.TID
	// baseRevs caches the last revision before a recovery of each repository that has been written since.
	baseRevs map[historyStart]ids.TID
	// minRevs holds, for some repositories, the lowest revision that the current pass of replayStreams applies.
	minRevs map[ids.DID]ids.TID
	// firstLackedRevs holds the first argument of checkArchiveAge before each start of the host. It may be nil.
	firstLackedRevs map[ids.TID]ids.TID
	// heldFrames accumulates the results of readHeldCommits.
	heldFrames [][]byte
	// directoryKeys caches fetchDirectoryKeys.
	directoryKeys map[ids.DID][]signing.PublicKey
	recoveredDIDs map[ids.DID]struct{}
	commitCount   int
}

// historyStart is the lowest revision that a repository can have received after a recovery.
type historyStart struct {
	did ids.DID
	rev ids.TID
}

type missingRevs struct {
	// claimed says what to look for. Only proven, which this host has signed, is certain to exist. unsigned is the claim
	// of a peer that returns no signed head.
	claimed, proven, unsigned ids.TID
}

func (s *Service) newComparison(stored record) *comparison {
	return &comparison{
		Service: s, record: stored, missing: make(map[ids.DID]missingRevs), skippedRevs: make(map[ids.DID]ids.TID),
		directoryKeys: make(map[ids.DID][]signing.PublicKey), baseRevs: make(map[historyStart]ids.TID), recoveredDIDs: make(map[ids.DID]struct{}),
	}
}

func (c *comparison) isLate() bool { return c.record.Phase == PhaseServing }

// getStoredRev includes the commits up to RevisionFloor, which an owner who imports an older export gives up on purpose.
func getStoredRev(account *state.Repo) ids.TID { return max(account.Rev, account.RevisionFloor) }

// noteMissing ignores a nil account, and a rev that the account has reached.
func (c *comparison) noteMissing(account *state.Repo, rev ids.TID, isProven bool) {
	if account == nil || account.IsDeleted() || rev <= getStoredRev(account) || c.record.isGivenUp(rev) {
		return
	}
	revs := c.missing[account.DID]
	if revs.claimed = max(revs.claimed, rev); isProven {
		revs.proven = max(revs.proven, rev)
	}
	c.missing[account.DID] = revs
}

func (c *comparison) noteRecovered(did ids.DID, rev ids.TID) {
	c.recoveredDIDs[did] = struct{}{}
	if c.commitCount++; rev >= c.missing[did].claimed {
		delete(c.missing, did)
	}
}

// readRelays recovers the commits that the relays retain. It fails if any relay's answer is an error or incomplete.
func (c *comparison) readRelays(ctx context.Context, statuses []relays.Status) error {
	if err := c.recreateLostAccounts(ctx, statuses); err != nil {
		return err
	}
	var reports []statusReport
	for _, status := range statuses {
		relay := hostapi.NewClient(c.Network.HTTP(), status.URL)
		if err := c.readHeldCommits(ctx, relay); err != nil {
			return fmt.Errorf("relay %s: %w", status.URL, err)
		}
		for accounts, err := range c.Store.IterateRepoPages(pageSize) {
			var heads []hostapi.SignedHead
			if err == nil {
				heads, err = fetchRelayHeads(ctx, relay, listDIDs(accounts))
			}
			for index := 0; index < len(heads) && err == nil; index++ {
				err = c.compareHead(ctx, accounts[index], heads[index])
				if hasOtherStatus(heads[index].Head, accounts[index]) {
					reports = append(reports, statusReport{head: heads[index].Head, relaySeq: status.GetReceivedSeq()})
				}
			}
			if err != nil {
				return fmt.Errorf("relay %s: %w", status.URL, err)
			}
		}
	}
	if err := c.reconcileStatuses(ctx, reports); err != nil { // It precedes the replay, which publishes only active accounts' commits.
		return err
	}
	return c.replayStreams(ctx, statuses)
}

func listDIDs(accounts []*state.Repo) (dids []ids.DID) {
	for _, account := range accounts {
		dids = append(dids, account.DID)
	}
	return dids
}

// fetchRelayHeads returns one head for each of dids. Those of a standard relay have no Block.
func fetchRelayHeads(ctx context.Context, relay hostapi.Client, dids []ids.DID) (heads []hostapi.SignedHead, err error) {
	var batch hostapi.CommitBatch
	for _, did := range dids {
		batch.Repos = append(batch.Repos, hostapi.CommitRange{DID: did, HeadOnly: true})
	}
	pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	err = relay.GetCommits(pageContext, batch, func(header hostapi.SectionHeader, _ *hostapi.SectionReader) error {
		heads = append(heads, header.SignedHead)
		return nil
	})
	if !hostapi.IsUnsupported(err) {
		return heads, err
	}
	for _, did := range dids {
		requestContext, cancel := context.WithTimeout(ctx, pageTimeout)
		status, err := relay.GetRepoStatus(requestContext, did)
		if cancel(); err != nil && !xrpc.HasErrorName(err, "RepoNotFound") {
			return nil, err
		}
		heads = append(heads, hostapi.SignedHead{Head: hostapi.Head{DID: did, Rev: status.Rev, Status: status.Status}})
	}
	return heads, nil
}

// compareHead notes whether a peer's head is one that account lacks.
func (c *comparison) compareHead(ctx context.Context, account *state.Repo, peerHead hostapi.SignedHead) error {
	signed, decodeErr := repo.DecodeHead(peerHead.Block)
	if peerHead.Rev <= getStoredRev(account) {
		if decodeErr != nil || !c.hasSkipped(account, signed.Commit.Rev) {
			return nil
		}
		return c.noteSkipped(ctx, account, signed)
	}
	if decodeErr == nil {
		if isOwn, err := c.isOwnCommit(ctx, account, &signed.Commit); isOwn || err != nil {
			c.noteMissing(account, signed.Commit.Rev, isOwn)
			return err
		}
	}
	// The head is another host's, but commits of this one precede it unless the state has seen the account leave.
	if account.OtherKey() != "" && account.OtherHost() != c.PublicURL || c.record.isGivenUp(peerHead.Rev) {
		return nil
	}
	c.noteMissing(account, peerHead.Rev, false)
	if revs := c.missing[account.DID]; len(peerHead.Block) == 0 {
		revs.unsigned = max(revs.unsigned, peerHead.Rev)
		c.missing[account.DID] = revs
	}
	return nil
}

// listIncomplete returns the revision that each repository is known to lack. An unsigned claim counts only if the state is
// known to be old, because a relay could otherwise stop any account.
func (c *comparison) listIncomplete(ctx context.Context) (map[ids.DID]ids.TID, error) {
	incomplete := make(map[ids.DID]ids.TID)
	for did, revs := range c.missing {
		if revs.unsigned > revs.proven && c.record.Cause.isKnownOld() && revs.unsigned.Time().Before(c.record.StartedAt.Add(commit.MaxClockLead)) {
			if isHosted, err := c.isHostedHere(ctx, did); err != nil {
				return nil, fmt.Errorf("resolving %s, of which a peer reports revision %s: %w", did, revs.unsigned, err)
			} else if isHosted {
				revs.proven = revs.unsigned
			}
		}
		if revs.proven > getStoredRev(c.Store.GetRepo(did)) {
			incomplete[did] = revs.proven
		} else {
			c.Logger.Warn("a peer claims a revision that no commit of this host proves", "did", did, "rev", revs.claimed)
		}
	}
	return incomplete, nil
}

// isHostedHere reports whether a peer's head of did can be this host's, and not that of another host or of an identity that has ended.
func (c *comparison) isHostedHere(ctx context.Context, did ids.DID) (bool, error) {
	resolved, err := c.ResolveIdentity(ctx, did)
	if err != nil && did.IsPLC() && !xrpc.HasErrorName(err, "UnresolvableDid") {
		return false, err
	}
	return err == nil && !resolved.Tombstoned && resolved.Host == c.PublicURL, ctx.Err()
}

// fenceIncompleteRepos keeps each repository whose later commits are lost from forking. Its owner can import an export
// that has them, or give them up, and then activate the account.
func (c *comparison) fenceIncompleteRepos(ctx context.Context) error {
	incomplete, err := c.listIncomplete(ctx)
	for accounts, listErr := range c.Store.IterateRepoPages(pageSize) {
		err = cmp.Or(err, listErr)
		for index := 0; index < len(accounts) && err == nil; index++ {
			account := accounts[index]
			if account.Commit.Defined() && incomplete[account.DID] == 0 {
				continue
			}
			err = c.fenceIncompleteRepo(account, incomplete[account.DID])
		}
	}
	return errors.Join(err, c.supersedeLostCommits(c.skippedRevs), c.reportRecovered(ctx))
}

func (c *comparison) fenceIncompleteRepo(account *state.Repo, missingRev ids.TID) error {
	c.Logger.Error("no peer supplied the account's last commits; it is hidden, and refuses writes, until it is activated",
		"did", account.DID, "rev", account.Rev, "missingRev", missingRev)
	_, err := c.Committer.Update(account.DID, func(change *commit.Change) error {
		if change.IsRecovery = true; missingRev != 0 {
			c.markRequestGap(change, missingRev) // The owner's export has no request IDs either.
		}
		if change.SignHead = !change.Current.Commit.Defined(); change.SignHead { // Views must not take an empty repository for the lost one.
			return cmp.Or(change.Account.Apply(handover.Deactivated{}), change.FenceIncomplete(change.Current.Commit))
		}
		return change.FenceIncomplete(change.Current.Commit)
	})
	return err
}

// reportRecovered also names the accounts whose recovered records refer to blobs that the state lacks.
func (c *comparison) reportRecovered(ctx context.Context) error {
	if c.commitCount > 0 {
		c.Logger.Warn("recovered the commits that this host's state lacked", "commits", c.commitCount, "accounts", len(c.recoveredDIDs))
	}
	for did := range c.recoveredDIDs {
		if c.record.Cause == CauseArchive {
			break
		}
		referencedCount, uploadedCount, err := blobs.CountBlobs(ctx, c.Store.Group.Reader(), c.Store.GetRepo(did))
		if err != nil {
			return err
		}
		if uploadedCount < referencedCount {
			c.Logger.Error("the account's records refer to blobs that this host lacks; its owner finds them with listMissingBlobs, and can upload them again",
				"did", did, "blobs", referencedCount-uploadedCount)
		}
	}
	return nil
}
