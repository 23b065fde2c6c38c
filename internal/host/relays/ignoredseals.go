package relays

import (
	"context"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/state"
)

// ignoredSealsKey is present once checkIgnoredSeals has found any.
var ignoredSealsKey = state.MetadataKey("ignored seals")

// checkIgnoredSeals begins a recovery if a relay has seals that this state lacks, because an earlier release has restored it
// and could not read them. See journal/rollback-of-an-upgrade-ignores-seals.md.
func (s *Service) checkIgnoredSeals(ctx context.Context) (hasFound bool, _ error) {
	if row, err := s.Store.ReadRow(ignoredSealsKey); row != nil || err != nil || s.Store.CountRepos() == 0 {
		return false, err
	}
	c := s.newComparison(comparisonOptions{})
	for _, status := range s.fetchStatuses(ctx, nil) {
		if status.Error == "" { // A silent relay must not delay the seals of every upgrade.
			_ = c.readSeals(ctx, hostapi.NewClient(s.Network.HTTP(), status.URL)) // The seals before a failure count too.
		}
	}
	generation, err := s.Store.ReadGeneration()
	if err != nil || len(c.seals) == 0 || c.generation > generation { // A comparison would take a later generation for a successor.
		return false, err
	}
	s.Logger.Warn("a relay has seals that this host lacked before its upgrade, and will be compared with it", "accounts", len(c.seals))
	var command state.Command
	command.Set(ignoredSealsKey, []byte{1})
	return true, s.beginLateRecovery(ctx, &command, s.Committer.Clock.Now())
}
