package relays

import (
	"context"
	"errors"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// Each restore starts a generation, which every later seal names. A group that finds a later one than its own at a relay
// has been replaced, and stops. Nobody else can issue a seal. See journal/former-group-after-restore.md.

var (
	// supersededKey is present once this group has seen a later generation.
	supersededKey = state.MetadataKey("superseded")
	// unannouncedKey is present from a restore until seals of its generation have been issued.
	unannouncedKey = state.MetadataKey("unannounced generation")
)

var errSuperseded = errors.New("a backup of this host has been restored elsewhere, and that has replaced this data directory; " +
	"empty it, or to read or back it up first, start it without --relay and where no client reaches it")

// checkGeneration requires the relays' seals. It makes a restored state the latest generation, and fails for any other
// that is not.
func (c *comparison) checkGeneration(ctx context.Context) error {
	own, err := c.Store.ReadGeneration()
	var command state.Command
	switch {
	case err != nil:
		return err
	case c.isRestored:
		command.Set(state.GenerationKey, c.Committer.Clock.NewRevision(max(own, c.generation)).Append(nil))
		command.Set(unannouncedKey, []byte{1})
		command.Delete(supersededKey)
		return c.Store.Execute(ctx, &command)
	case c.generation > own:
		command.Set(supersededKey, []byte{1})
		_ = c.Store.Execute(ctx, &command) // After a failure, the next leader finds the same seals.
		return errSuperseded
	}
	return nil
}

// CheckNotSuperseded returns the error that ends a member which leads a replaced group.
func (s *Service) CheckNotSuperseded() error {
	row, err := s.Store.ReadRow(supersededKey)
	if row != nil && len(s.relayURLs) > 0 {
		return errSuperseded
	}
	return err
}

const (
	generationCheckInterval = time.Second
	// sealCheckInterval bounds the work that a relay can cause with a false seq.
	sealCheckInterval = 30 * time.Second
)

// WatchGeneration runs on the leader until ctx ends, or until the group is known to be replaced. It reads the seals of a
// relay whose cursor is one that this group has not issued.
func (s *Service) WatchGeneration(ctx context.Context) error {
	ticker, checkedAt := time.NewTicker(generationCheckInterval), make(map[string]time.Time)
	defer ticker.Stop()
	for len(s.relayURLs) > 0 {
		for _, status := range s.fetchStatuses(ctx, nil) {
			if time.Since(checkedAt[status.URL]) > sealCheckInterval && !hasIssuedSeq(ctx, status.Seq, s.Store.Group.Events().LastSeq, s.Store.Group.ReadBarrier) {
				c := s.newComparison(comparisonOptions{})
				_ = c.readSeals(ctx, hostapi.NewClient(s.Network.HTTP(), status.URL)) // The seals before a failure count too.
				_, checkedAt[status.URL] = c.checkGeneration(ctx), time.Now()
			}
		}
		if err := s.CheckNotSuperseded(); err != nil {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
	}
	return nil
}

// hasIssuedSeq allows for a busy leader, which can apply an event after a follower has sent it to a relay.
func hasIssuedSeq(ctx context.Context, seq int64, getLastSeq func() int64, readBarrier func(context.Context) error) bool {
	if seq > getLastSeq() {
		_ = readBarrier(ctx) // After a failure, the seals decide.
	}
	return seq <= getLastSeq()
}

// upgradedKey is present once upgradeAccounts has finished.
var upgradedKey = state.MetadataKey("accounts of format 4")

// RenewSeals is the leader's task that issues deferred seals, announces a new generation, and brings the accounts of
// earlier formats up to date.
func (s *Service) RenewSeals(ctx context.Context) error {
	if isUnconfirmed, err := s.hasUnconfirmedRelay(); isUnconfirmed {
		return err
	}
	if err := s.issueDeferredSeals(ctx); err != nil || !s.Store.HasFormat(state.Format4) {
		return err
	}
	return errors.Join(s.announceGeneration(ctx), s.upgradeAccounts(ctx))
}

// upgradeAccounts completes the seals of earlier formats, and hides the repositories that lack commits.
func (s *Service) upgradeAccounts(ctx context.Context) error {
	if row, err := s.Store.ReadRow(upgradedKey); row != nil || err != nil {
		return err
	}
	if hasLaterSeals, err := s.checkIgnoredSeals(ctx); hasLaterSeals || err != nil {
		return err
	}
	dids, err := s.Store.ListPartlySealed()
	if err := errors.Join(err, s.hideIncompleteRepos(), s.renewSeals(ctx, dids)); err != nil {
		return err
	}
	var command state.Command
	command.Set(upgradedKey, []byte{1})
	return s.Store.Execute(ctx, &command)
}

func (s *Service) announceGeneration(ctx context.Context) error {
	if row, err := s.Store.ReadRow(unannouncedKey); row == nil {
		return err
	}
	const accountCount = 8 // A relay may have no row for some.
	accounts, err := s.Store.ListRepos("", accountCount)
	var dids []ids.DID
	for _, account := range accounts {
		dids = append(dids, account.DID)
	}
	if err := errors.Join(err, s.renewSeals(ctx, dids)); err != nil {
		return err
	}
	var command state.Command
	command.Delete(unannouncedKey)
	return s.Store.Execute(ctx, &command)
}

func (s *Service) renewSeals(ctx context.Context, dids []ids.DID) error {
	for _, did := range dids {
		_, err := s.Committer.Update(did, func(change *commit.Change) error {
			change.RenewSeal = true
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// hideIncompleteRepos covers the accounts that a restore in format 3 has only fenced.
func (s *Service) hideIncompleteRepos() error {
	dids, err := s.Store.ListIncomplete()
	for _, did := range dids {
		_, updateErr := s.Committer.Update(did, func(change *commit.Change) error {
			lacksCommits, err := s.Store.LacksCommits(change.Current)
			if err == nil && (!lacksCommits || change.Current.IsDesynchronized) {
				return errUnchanged
			}
			change.Account.IsDesynchronized, change.IsRecovery = true, true
			return err
		})
		if updateErr != errUnchanged {
			err = errors.Join(err, updateErr)
		}
	}
	return err
}
