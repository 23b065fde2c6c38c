package relays

import (
	"context"

	"mumble.social/mumble/internal/atproto/hostapi"
)

// hasLaterContents is the disk check for a relay that reports no InitialSeq, and whose cursor can therefore precede the
// events that it has stored. See journal/stored-cursor-hides-later-events.md.
func (s *Service) hasLaterContents(ctx context.Context, relayURL string) (bool, error) {
	// An unconfirmed relay will be compared in any case. HasSecrets also loads the key of the seals.
	if row, err := s.Store.ReadRow(getUnconfirmedKey(relayURL)); row != nil || err != nil || !s.Store.HasSecrets() {
		return false, err
	}
	relay, c := hostapi.NewClient(s.Network.HTTP(), relayURL), s.newComparison(comparisonOptions{})
	if err := c.readSeals(ctx, relay); err != nil {
		return false, err
	}
	if len(c.seals) == 0 {
		return s.hasLaterHead(ctx, relay)
	}
	generation, err := s.Store.ReadGeneration()
	return err == nil && c.generation <= generation, err // As in checkIgnoredSeals.
}

// hasLaterHead reports whether relay has a later revision of an account whose commits this host signs. It fails for a
// standard relay, which would need a request for each account at each restart.
func (s *Service) hasLaterHead(ctx context.Context, relay hostapi.Client) (isLater bool, _ error) {
	for after := ""; ; {
		accounts, err := s.Store.ListRepos(after, hostapi.MaxBatchSize)
		if err != nil || len(accounts) == 0 {
			return false, err
		}
		var batch hostapi.CommitBatch
		for _, account := range accounts {
			after, batch.Repos = string(account.DID), append(batch.Repos, hostapi.CommitRange{DID: account.DID, HeadOnly: true})
		}
		pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
		err = relay.GetCommits(pageContext, batch, func(header hostapi.SectionHeader, _ *hostapi.SectionReader) error {
			account := s.Store.GetRepo(header.DID) // It may have been written since the listing.
			isHosted := account != nil && !account.Deleted && !account.Fenced && account.OtherKey == ""
			isLater = isLater || isHosted && header.Rev > max(account.Rev, account.RevisionFloor)
			return nil
		})
		if cancel(); isLater || err != nil {
			return isLater, err
		}
	}
}
