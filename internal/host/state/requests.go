package state

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
)

// RequestRetention is the minimum time for which the host remembers that it has executed a request with an ID.
const RequestRetention = 2 * time.Hour

// tableRequest is keyed by the period of execution, so that one range deletion removes what has expired.
const tableRequest = 'q' // period, RequestDigest -> nothing

// RequestDigest identifies a request by its ID, its account and its effect. The zero value stands for no ID.
type RequestDigest [16]byte

func buildRequestPrefix(now time.Time) []byte {
	return buildIntegerKey(tableRequest, uint64(now.Unix()/int64(RequestRetention.Seconds())), len(RequestDigest{}))
}

// BuildUnpublishedRequestsKey returns the key of the concatenated digests of the account's requests that have changed nothing
// since its last commit.
func BuildUnpublishedRequestsKey(did ids.DID) []byte { return append(DetailsKey(did), 'q') }

// MarkExecuted makes HasExecuted true for RequestRetention after now.
func (c *Command) MarkExecuted(digest RequestDigest, now time.Time) {
	c.Set(append(buildRequestPrefix(now), digest[:]...), present)
}

// MarkAllExecuted is MarkExecuted for concatenated digests from a relay. It ignores an invalid length.
func (c *Command) MarkAllExecuted(digests []byte, now time.Time) {
	const digestBytes = len(RequestDigest{})
	if len(digests)%digestBytes == 0 {
		for digest := range slices.Chunk(digests, digestBytes) {
			c.MarkExecuted(RequestDigest(digest), now)
		}
	}
}

// HasExecuted reports whether a command with MarkExecuted has been applied.
func (s *Store) HasExecuted(digest RequestDigest, now time.Time) (bool, error) {
	return hasExecuted(s.Group.Reader(), digest, now)
}

func hasExecuted(reader store.Iterable, digest RequestDigest, now time.Time) (isExecuted bool, _ error) {
	const maxClockSkew = 10 * time.Minute // Of the previous leader.
	// Nearly every digest is absent. Get ignores the bloom filters of the last level, and would read a random block for each.
	iterator, err := reader.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return false, err
	}
	last := now.Add(maxClockSkew).Truncate(RequestRetention)
	for period := now.Add(-RequestRetention).Truncate(RequestRetention); !period.After(last); period = period.Add(RequestRetention) {
		// The next seek would clear an error.
		if isExecuted = iterator.SeekPrefixGE(append(buildRequestPrefix(period), digest[:]...)); isExecuted || iterator.Error() != nil {
			break
		}
	}
	return isExecuted, iterator.Close()
}

// TrimExecutedRequests must run on the leader.
func (s *Store) TrimExecutedRequests(ctx context.Context, now time.Time) error {
	return s.trimTable(ctx, buildRequestPrefix(now.Add(-RequestRetention)))
}
