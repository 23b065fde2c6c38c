package dataset

import (
	"fmt"
	"math/rand/v2"

	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// maxFollowedDivisor bounds a reader's follows by a part of all accounts, so that drawing distinct ones stays cheap.
const maxFollowedDivisor = 4

// Readers describes the accounts that read. They are scattered over all ranks of popularity.
type Readers struct {
	Count   int                   `yaml:"count"`
	Follows workload.Distribution `yaml:"follows"`
	// MassFollowers of the Count readers have exactly MassFollows follows.
	MassFollowers int `yaml:"massFollowers"`
	MassFollows   int `yaml:"massFollows"`
}

func (r Readers) validate(accountCount int) error {
	if err := r.Follows.Validate(); err != nil {
		return fmt.Errorf("readers.follows: %w", err)
	}
	switch limit := accountCount / maxFollowedDivisor; {
	case r.Count < 0 || r.Count >= accountCount:
		return fmt.Errorf("readers.count is %d, expected 0 to %d", r.Count, accountCount-1)
	case r.Count > 0 && r.Follows == workload.Distribution{}:
		return fmt.Errorf("readers.follows is required with readers.count=%d", r.Count)
	case max(r.Follows.Mean, r.Follows.Min, r.Follows.Max) > float64(limit):
		return fmt.Errorf("readers.follows is %+v, expected no mean, min or max above %d", r.Follows, limit)
	case r.MassFollowers < 0 || r.MassFollowers > max(0, r.Count-1):
		return fmt.Errorf("readers.massFollowers is %d, expected 0 to %d", r.MassFollowers, max(0, r.Count-1))
	case r.MassFollowers > 0 && (r.MassFollows < 1 || r.MassFollows > limit):
		return fmt.Errorf("readers.massFollows is %d, expected 1 to %d", r.MassFollows, limit)
	}
	return nil
}

// getReaderIndex maps the accounts after MostFollowed one-to-one to the indexes below Accounts-1. The lowest are the
// readers. The offset keeps index 0 from the most popular account, whose frequent commits would each rebuild a large tree.
func (d *Dataset) getReaderIndex(account Account) int {
	const prime = 1_000_000_007 // Above MaxAccounts, and not that of Permute, which selects the followers of MostFollowed.
	return (int(account) + d.Accounts/2) * prime % (d.Accounts - 1)
}

// ListReaders returns the Readers.Count readers, starting with the mass followers.
func (d *Dataset) ListReaders() []Account {
	readers := make([]Account, d.Readers.Count)
	for account := MostFollowed + 1; int(account) < d.Accounts; account++ {
		if index := d.getReaderIndex(account); index < len(readers) {
			readers[index] = account
		}
	}
	return readers
}

func (d *Dataset) drawFollowCount(account Account, random *rand.Rand) int {
	switch index := d.getReaderIndex(account); {
	case account == MostFollowed || index >= d.Readers.Count:
		return min(1+int(random.ExpFloat64()*(float64(d.MeanFollows)-0.5)), maxFollows)
	case index < d.Readers.MassFollowers:
		return d.Readers.MassFollows
	}
	return max(1, d.Readers.Follows.SampleInt(random, d.Accounts/maxFollowedDivisor))
}
