package relays

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

// pageTimeout bounds one request for seals or heads.
const pageTimeout = time.Minute

// comparison is one pass that brings the state up to the copies of some relays. It can be repeated after a failure
// at any point. Its memory is proportional to the accounts that differ.
type comparison struct {
	*Service
	comparisonOptions
	// seals holds the latest seal of each account that does not reflect it.
	seals map[ids.DID]*state.Seal
	// concurrentSeals holds those that were merged into seals. None reflects another.
	concurrentSeals map[ids.DID][]*state.Seal
	// supersededDeletions holds those of seals that delete an account with a later commit.
	supersededDeletions map[ids.DID]*state.Seal
	// identityChecks is empty unless isLate.
	identityChecks map[ids.DID]identityCheck
	returns        map[returnKey]bool
	// listedSeals holds, by relay, the time of each seal that it has listed. A relay that keeps none is absent.
	listedSeals map[string]map[ids.DID]ids.TID
	// generation is the highest one in any seal.
	generation ids.TID
	// missingRevs holds the highest revision that is claimed for each repository whose head is below it. It says what to
	// look for. Only provenRevs, which come from a seal or a signed commit, can fence an account.
	missingRevs, provenRevs   map[ids.DID]ids.TID
	recoveredDIDs, forkedDIDs map[ids.DID]struct{}
	// unsignedRevs holds those of the claims in missingRevs that came without a signed commit. See acceptUnsignedRevs.
	unsignedRevs map[ids.DID]ids.TID
	// skippedRevs holds the highest hostapi.SectionHeader.SkippedRev of each repository whose head was below it. Any host can
	// make a relay skip a frame, so these do not cause a read of the stream.
	skippedRevs map[ids.DID]ids.TID
	// ownKeys and directoryKeys cache the keys that may have signed an account's missing commits.
	ownKeys, directoryKeys map[ids.DID][]signing.PublicKey
	// storedRevs holds the revision before this pass of each repository that has been in missingRevs.
	storedRevs      map[ids.DID]ids.TID
	skippedRequests map[commitKey][]state.Row
	ancestry        ancestry
	commitCount     int
	// hasRollbackProof means that this pass has stored rollbackProofKey.
	hasRollbackProof bool
}

type comparisonOptions struct {
	// startedAt separates the revisions of the lost history from those that the host has issued since its start.
	startedAt time.Time
	// unconfirmedSince is the earliest start without one of the compared relays. Later commits may be unaware of its seals.
	unconfirmedSince time.Time
	// isRestored makes this state supersede every other generation.
	isRestored bool
	// isLate means that the host already serves, and follows the directory.
	isLate bool
	// requiresEverySeal fails for a relay that reports a change of status without its seal.
	requiresEverySeal bool
}

func (s *Service) newComparison(options comparisonOptions) *comparison {
	return &comparison{
		Service: s, comparisonOptions: options, seals: make(map[ids.DID]*state.Seal), listedSeals: make(map[string]map[ids.DID]ids.TID),
		missingRevs: make(map[ids.DID]ids.TID), provenRevs: make(map[ids.DID]ids.TID), skippedRevs: make(map[ids.DID]ids.TID),
		recoveredDIDs: make(map[ids.DID]struct{}), forkedDIDs: make(map[ids.DID]struct{}), unsignedRevs: make(map[ids.DID]ids.TID),
		ownKeys: make(map[ids.DID][]signing.PublicKey), directoryKeys: make(map[ids.DID][]signing.PublicKey), ancestry: newAncestry(),
		storedRevs: make(map[ids.DID]ids.TID), skippedRequests: make(map[commitKey][]state.Row), identityChecks: make(map[ids.DID]identityCheck),
		returns: make(map[returnKey]bool), concurrentSeals: make(map[ids.DID][]*state.Seal),
	}
}

// relayError is a failure while one relay was read.
type relayError struct {
	url   string
	cause error
}

func (e relayError) Error() string { return fmt.Sprintf("relay %s: %v", e.url, e.cause) }

// catchUp recovers the accounts and commits that the relays have and the host lacks. It fails if any relay's answer
// is an error or incomplete.
func (c *comparison) catchUp(ctx context.Context, relayURLs []string) error {
	visitRelays := func(visit func(context.Context, hostapi.Client) error) error {
		for _, relayURL := range relayURLs {
			if err := visit(ctx, hostapi.NewClient(c.Network.HTTP(), relayURL)); err != nil {
				return relayError{url: relayURL, cause: err}
			}
		}
		return nil
	}
	if err := visitRelays(c.readSeals); err != nil {
		return err
	}
	if err := c.checkGeneration(ctx); err != nil {
		return err
	}
	if len(c.seals) > 0 {
		if err := c.recordRollbackProof(ctx); err != nil {
			return err
		}
	}
	if err := c.extractSupersededDeletions(ctx); err != nil {
		return err
	}
	if err := visitRelays(c.readHeads); err != nil {
		return err
	}
	// One relay's commits can fill the gap that precedes another's.
	for previousCount := -1; c.ancestry.proveAncestors() || c.commitCount != previousCount; {
		previousCount = c.commitCount
		if err := visitRelays(c.replayStream); err != nil {
			return err
		}
		if err := visitRelays(c.fillGaps); err != nil {
			return err
		}
	}
	if err := c.storeSkippedRequests(ctx); err != nil {
		return err
	}
	for did, rev := range c.missingRevs {
		if rev > c.provenRevs[did] {
			c.Logger.Warn("a relay claims a revision that neither a seal nor a commit of this host proves", "did", did, "relayRev", rev)
		}
	}
	if err := c.acceptUnsignedRevs(ctx); err != nil {
		return err
	}
	for did := range c.provenRevs { // An earlier recovery has dealt with these.
		if account := c.Store.GetRepo(did); account != nil && account.IsDesynchronized && c.seals[did] == nil && c.commitCount == 0 {
			delete(c.provenRevs, did)
		}
	}
	maps.Copy(c.seals, c.supersededDeletions)
	if c.commitCount == 0 && len(c.seals) == 0 && len(c.provenRevs) == 0 {
		return nil
	}
	if err := c.checkReturns(ctx); err != nil {
		return err
	}
	if c.isLate {
		if err := c.checkIdentities(ctx); err != nil {
			return err
		}
	}
	if !c.isRestored { // A restore revokes them in any case.
		if err := c.RevokeRestoredCredentials(ctx); err != nil {
			return err
		}
	}
	if err := c.restoreAccounts(); err != nil {
		return err
	}
	c.Logger.Warn("recovered what this host's state lacked from its relays", "commits", c.commitCount, "accounts", len(c.seals))
	return c.reportMissingBlobs()
}

// lacksMethod reports whether err is a relay's response to an extension that it does not have.
func lacksMethod(err error) bool {
	refusal, ok := errors.AsType[*xrpc.Error](err)
	return ok && (refusal.Status == http.StatusNotImplemented || refusal.Status == http.StatusNotFound)
}

func (c *comparison) readSeals(ctx context.Context, relay hostapi.Client) error {
	listedSeals := make(map[ids.DID]ids.TID)
	for cursor := ""; ; {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := relay.ListSeals(pageContext, netclient.Hostname(c.PublicURL), cursor)
		cancel()
		if cursor == "" && lacksMethod(err) {
			c.Logger.Warn("the relay keeps no seals, so it can return only commits", "relay", relay.XRPC.BaseURL)
			return nil
		}
		c.listedSeals[relay.XRPC.BaseURL] = listedSeals
		for index := 0; index < len(page.Seals) && err == nil; index++ {
			err = c.noteSeal(ctx, page.Seals[index], listedSeals)
		}
		if err != nil || page.Cursor == "" {
			return err
		}
		cursor = page.Cursor
	}
}

func (c *comparison) noteSeal(ctx context.Context, listed hostapi.ListedSeal, listedSeals map[ids.DID]ids.TID) error {
	seal, err := c.Store.GetSecrets().DecryptSeal(listed.DID, listed.Seal)
	if err != nil {
		c.sealLogging.Do(func() { c.Logger.Warn("ignoring a seal that this host did not issue", "did", listed.DID, "error", err) })
		return nil
	}
	if listedSeals[listed.DID] = max(listedSeals[listed.DID], seal.IssuedAt); seal.Extension != nil {
		c.generation = max(c.generation, seal.Extension.Generation)
	}
	stored, err := c.Store.ReadSeal(&state.Account{DID: listed.DID})
	if err != nil || stored.Reflects(seal) {
		return err
	}
	// The commits of an account that stays deleted must not be recovered. The merge of a small seal could reflect the stored
	// one without its preferences.
	if account := c.Store.GetRepo(listed.DID); account != nil && (account.Deleted || seal.LacksPreferences()) && stored.IsInterim() {
		if stored, err = c.Store.ReadSeal(account.Account); err == nil {
			err = c.mergeSeal(ctx, listed.DID, stored)
		}
	}
	return errors.Join(err, c.mergeSeal(ctx, listed.DID, seal))
}

// mergeSeal repeats the merge without the seals that seal reflects, because the merge of a small seal reflects its full form.
func (c *comparison) mergeSeal(ctx context.Context, did ids.DID, seal *state.Seal) (err error) {
	if slices.ContainsFunc(c.concurrentSeals[did], func(other *state.Seal) bool { return other.Reflects(seal) }) {
		return nil
	}
	seals := append(slices.DeleteFunc(c.concurrentSeals[did], seal.Reflects), seal)
	c.concurrentSeals[did], c.seals[did] = seals, seals[0]
	for index := 1; index < len(seals) && err == nil; index++ {
		c.seals[did], err = state.CombineSeals(seals[index], c.seals[did], c.newReturnCheck(ctx))
	}
	return err
}

func (c *comparison) getLatestSealTime(did ids.DID) (ids.TID, error) {
	if seal := c.seals[did]; seal != nil {
		return seal.IssuedAt, nil
	}
	return c.Store.ReadSealTime(did)
}

// readHeads compares the relay's head of every account that is stored or sealed.
func (c *comparison) readHeads(ctx context.Context, relay hostapi.Client) error {
	for dids := range slices.Chunk(slices.Collect(maps.Keys(c.seals)), hostapi.MaxBatchSize) {
		if err := c.compareHeads(ctx, relay, dids); err != nil {
			return err
		}
	}
	for after := ""; ; {
		accounts, err := c.Store.ListRepos(after, hostapi.MaxBatchSize)
		if err != nil || len(accounts) == 0 {
			return err
		}
		var dids []ids.DID
		for _, account := range accounts {
			if after = string(account.DID); c.seals[account.DID] == nil {
				dids = append(dids, account.DID)
			}
		}
		if err := c.compareHeads(ctx, relay, dids); err != nil {
			return err
		}
	}
}

func (c *comparison) compareHeads(ctx context.Context, relay hostapi.Client, dids []ids.DID) error {
	var batch hostapi.CommitBatch
	for _, did := range dids {
		batch.Repos = append(batch.Repos, hostapi.CommitRange{DID: did, HeadOnly: true})
	}
	pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	err := relay.GetCommits(pageContext, batch, func(header hostapi.SectionHeader, _ *hostapi.SectionReader) error {
		return c.compareHead(ctx, relay.XRPC.BaseURL, header)
	})
	if !hostapi.IsUnsupported(err) {
		return err
	}
	for _, did := range dids {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		status, err := relay.GetRepoStatus(pageContext, did)
		cancel()
		if err != nil && !xrpc.HasErrorName(err, "RepoNotFound") {
			return err
		}
		var header hostapi.SectionHeader
		header.Head = hostapi.Head{DID: did, Rev: status.Rev, Status: status.Status}
		if err := c.compareHead(ctx, relay.XRPC.BaseURL, header); err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) compareHead(ctx context.Context, relayURL string, relayHead hostapi.SectionHeader) error {
	did, expectedRev, storedRev := relayHead.DID, relayHead.Rev, ids.TID(0)
	account, seal := c.Store.GetRepo(did), c.seals[did]
	var latest *state.Account
	if account != nil {
		// An owner who imports an older export gives up the commits up to RevisionFloor on purpose.
		latest, storedRev = account.Account, max(account.Rev, account.RevisionFloor)
	}
	if seal != nil && account != nil {
		stored, err := c.Store.ReadSeal(account.Account)
		if err != nil {
			return err
		}
		if stored.WasCreatedAfter(seal) { // The commits of the replaced account must not be recovered.
			seal = nil
		}
	}
	if seal != nil {
		latest, expectedRev = seal.Account, max(expectedRev, seal.Rev)
	}
	if err := c.checkStatus(ctx, relayURL, latest, relayHead, storedRev); err != nil {
		return err
	}
	// After a move, the relay's head is that of another host. A late relay is also asked for an account whose key is lost.
	if latest.Deleted || seal == nil && latest.OtherKey != "" && !(c.isLate && latest.OtherHost == c.PublicURL) && !c.hasUncomparedDeparture(latest) {
		return nil
	}
	if relayHead.SkippedRev > storedRev {
		c.skippedRevs[did], c.storedRevs[did] = max(relayHead.SkippedRev, c.skippedRevs[did]), storedRev
	}
	switch {
	case expectedRev > storedRev:
		c.missingRevs[did], c.storedRevs[did] = max(expectedRev, c.missingRevs[did]), storedRev
		if seal != nil && seal.Rev > storedRev {
			c.provenRevs[did] = max(seal.Rev, c.provenRevs[did])
		}
		if len(relayHead.Block) == 0 && relayHead.Rev > storedRev {
			c.unsignedRevs[did] = max(relayHead.Rev, c.unsignedRevs[did])
		}
		if head, err := repo.DecodeHead(relayHead.Block); err == nil && head.Commit.Rev > storedRev {
			return c.noteProof(ctx, latest, head)
		}
	case account != nil && relayHead.Rev != 0:
		c.reportFork(account, relayHead.Rev)
	}
	return nil
}

// checkStatus detects a relay that has lost or withholds the seal of a deactivation, takedown or deletion. That seal also
// has the account's later passwords.
func (c *comparison) checkStatus(ctx context.Context, relayURL string, latest *state.Account, relayHead hostapi.SectionHeader, storedRev ids.TID) error {
	isInactive := slices.Contains([]string{hostapi.StatusDeleted, hostapi.StatusTakendown, hostapi.StatusDeactivated}, relayHead.Status)
	if !isInactive || latest.Status() != "" || latest.Fenced {
		return nil
	}
	sealedAt, err := c.getLatestSealTime(latest.DID)
	// The relay has not confirmed the activation yet. The small form of a seal directly precedes it.
	if relayHead.SealedAt != 0 && relayHead.SealedAt <= sealedAt+1 {
		return err
	}
	listedSeals, keepsSeals := c.listedSeals[relayURL]
	isBehind := listedSeals[latest.DID] < sealedAt || relayHead.Rev != 0 && relayHead.Rev < storedRev
	if err == nil && c.requiresEverySeal && keepsSeals && !isBehind {
		if isHosted, err := c.isHostedHere(ctx, latest.DID); !isHosted {
			return err
		}
		return fmt.Errorf("%w: %s is %s", errMissingSeal, latest.DID, relayHead.Status)
	}
	c.Logger.Warn("a relay reports a status that no seal confirms, so the account stays active", "did", latest.DID, "status", relayHead.Status)
	return err
}

var errMissingSeal = errors.New("it reports a status whose seal no relay has returned, so the account's last changes would be lost")
