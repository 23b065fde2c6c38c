package relays

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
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
	// startedAt separates the revisions of the lost history from those that the host has issued since its start.
	startedAt time.Time
	// seals holds the latest seal of each account that does not reflect it.
	seals map[ids.DID]*state.Seal
	// missingRevs holds the highest known revision of each repository whose head is below it.
	missingRevs map[ids.DID]ids.TID
	// ownKeys and directoryKeys cache the keys that may have signed an account's missing commits.
	ownKeys, directoryKeys map[ids.DID][]signing.PublicKey
	commitCount            int
}

// relayError is a failure while one relay was read.
type relayError struct {
	url   string
	cause error
}

func (e relayError) Error() string { return fmt.Sprintf("relay %s: %v", e.url, e.cause) }

// catchUp recovers the accounts and commits that the relays have and the host lacks. It fails if any relay's answer
// is an error or incomplete.
func (s *Service) catchUp(ctx context.Context, relayURLs []string, startedAt time.Time) error {
	c := &comparison{
		Service: s, startedAt: startedAt, seals: make(map[ids.DID]*state.Seal), missingRevs: make(map[ids.DID]ids.TID),
		ownKeys: make(map[ids.DID][]signing.PublicKey), directoryKeys: make(map[ids.DID][]signing.PublicKey),
	}
	visitRelays := func(visit func(context.Context, hostapi.Client) error) error {
		for _, relayURL := range relayURLs {
			if err := visit(ctx, hostapi.NewClient(s.Network.HTTP(), relayURL)); err != nil {
				return relayError{url: relayURL, cause: err}
			}
		}
		return nil
	}
	if err := visitRelays(c.readSeals); err != nil {
		return err
	}
	if err := visitRelays(c.readHeads); err != nil {
		return err
	}
	// One relay's commits can fill the gap that precedes another's.
	for previousCount := -1; c.commitCount != previousCount; {
		previousCount = c.commitCount
		if err := visitRelays(c.replayStream); err != nil {
			return err
		}
		if err := visitRelays(c.fillGaps); err != nil {
			return err
		}
	}
	if err := c.restoreAccounts(); err != nil {
		return err
	}
	if c.commitCount > 0 || len(c.seals) > 0 {
		s.Logger.Warn("recovered what this host's state lacked from its relays", "commits", c.commitCount, "accounts", len(c.seals))
	}
	return nil
}

// lacksMethod reports whether err is a relay's response to an extension that it does not have.
func lacksMethod(err error) bool {
	refusal, ok := errors.AsType[*xrpc.Error](err)
	return ok && (refusal.Status == http.StatusNotImplemented || refusal.Status == http.StatusNotFound)
}

func (c *comparison) readSeals(ctx context.Context, relay hostapi.Client) error {
	for cursor := ""; ; {
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := relay.ListSeals(pageContext, netclient.Hostname(c.PublicURL), cursor)
		cancel()
		if cursor == "" && lacksMethod(err) {
			c.Logger.Warn("the relay keeps no seals, so it can return only commits", "relay", relay.XRPC.BaseURL)
			return nil
		}
		for index := 0; index < len(page.Seals) && err == nil; index++ {
			err = c.noteSeal(page.Seals[index])
		}
		if err != nil || page.Cursor == "" {
			return err
		}
		cursor = page.Cursor
	}
}

func (c *comparison) noteSeal(listed hostapi.ListedSeal) error {
	seal, err := c.Store.GetSecrets().DecryptSeal(listed.DID, listed.Seal)
	if err != nil {
		c.sealLogging.Do(func() { c.Logger.Warn("ignoring a seal that this host did not issue", "did", listed.DID, "error", err) })
		return nil
	}
	latest, err := c.Store.ReadSealTime(listed.DID)
	if other := c.seals[listed.DID]; other != nil {
		latest = other.IssuedAt
	}
	if seal.IssuedAt > latest {
		c.seals[listed.DID] = seal
	}
	return err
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
		c.compareHead(header.Head)
		return nil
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
		c.compareHead(hostapi.Head{DID: did, Rev: status.Rev, Status: status.Status})
	}
	return nil
}

func (c *comparison) compareHead(relayHead hostapi.Head) {
	did, expectedRev, storedRev := relayHead.DID, relayHead.Rev, ids.TID(0)
	account, seal := c.Store.GetRepo(did), c.seals[did]
	var latest *state.Account
	if account != nil {
		// An owner who imports an older export gives up the commits up to RevisionFloor on purpose.
		latest, storedRev = account.Account, max(account.Rev, account.RevisionFloor)
	}
	if seal != nil {
		latest, expectedRev = seal.Account, max(expectedRev, seal.Rev)
	}
	if latest.Status() == "" && !latest.Fenced && slices.Contains([]string{hostapi.StatusDeleted, hostapi.StatusTakendown, hostapi.StatusDeactivated}, relayHead.Status) {
		c.Logger.Warn("a relay reports a status that no seal confirms, so the account stays active", "did", did, "status", relayHead.Status)
	}
	switch {
	case latest.Deleted:
	case seal == nil && latest.OtherKey != "": // The relay's head is that of another host.
	case expectedRev > storedRev:
		c.missingRevs[did] = max(expectedRev, c.missingRevs[did])
	case account != nil && relayHead.Rev != 0:
		c.reportFork(account, relayHead.Rev)
	}
}

// reportFork logs a relay's revision that the repository's retained history has skipped.
func (s *Service) reportFork(account *state.Repo, relayRev ids.TID) {
	if _, err := s.Store.FindCommits(account.Head, relayRev, math.MaxInt); errors.Is(err, state.ErrNotInHistory) {
		s.forkCount.Inc()
		s.Logger.Error("the account was written on an old disk, and the commits that the disk lacked are lost",
			"did", account.DID, "rev", account.Rev, "relayRev", relayRev)
	}
}
