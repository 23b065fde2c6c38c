package state

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
)

// RequestRetention is the minimum time for which the host remembers that it has executed a request with an ID.
const RequestRetention = 2 * time.Hour

// tableRequest is keyed by the period of execution, so that one range deletion removes what has expired.
const tableRequest = 'q' // period, RequestDigest -> present and the request's generated record keys, or a RequestGap

// RequestDigest identifies a request by its ID, its account and its effect. The zero value stands for no ID.
type RequestDigest [16]byte

func buildRequestPrefix(now time.Time) []byte {
	return buildIntegerKey(tableRequest, uint64(now.Unix()/int64(RequestRetention.Seconds())), len(RequestDigest{}))
}

// BuildUnpublishedRequestsKey returns the key of the concatenated digests of the account's requests that have changed nothing
// since its last commit.
func BuildUnpublishedRequestsKey(did ids.DID) []byte {
	return append(DetailsKey(did), unpublishedRequestsSuffix...)
}

const unpublishedRequestsSuffix = "q"

// ReadUnpublishedRequests returns the row at BuildUnpublishedRequestsKey, or nil.
func (s *Store) ReadUnpublishedRequests(did ids.DID) ([]byte, error) {
	if !s.machine.requests.Load().mayHaveUnpublished(did) {
		return nil, nil
	}
	return s.ReadRow(BuildUnpublishedRequestsKey(did))
}

// MarkExecuted makes HasExecuted true for RequestRetention after now. generatedKeys are the record keys that the host has chosen.
func (c *Command) MarkExecuted(digest RequestDigest, now time.Time, generatedKeys ...ids.TID) {
	row := slices.Clip(present)
	for _, key := range generatedKeys {
		row = appendIntegers(row, int64(key))
	}
	c.Set(append(buildRequestPrefix(now), digest[:]...), row)
}

// ReadGeneratedKeys returns the keyCount keys of MarkExecuted, or nil if it has stored none.
func (s *Store) ReadGeneratedKeys(digest RequestDigest, now time.Time, keyCount int) ([]ids.TID, error) {
	row, err := findRequestRow(s.Group.Reader(), digest, now)
	if len(row) <= len(present) {
		return nil, err
	}
	reader, keys := dagcbor.NewReader(row[len(present):]), make([]ids.TID, keyCount)
	for index := range keys {
		keys[index] = ids.TID(reader.ReadInt())
	}
	return keys, errors.Join(err, reader.Finish())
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

// RequestGap stands for commits of one account that a restore has found without their request IDs.
type RequestGap struct {
	// LastRev is the last of those commits. A request that was created after End is not among them.
	LastRev, End ids.TID
}

func computeGapDigest(did ids.DID) RequestDigest {
	sum := sha256.Sum256([]byte(did))
	return RequestDigest(sum[:])
}

// MarkRequestGap makes FindRequestGap return gap for RequestRetention after gap.LastRev.
func (c *Command) MarkRequestGap(gap RequestGap) {
	digest := computeGapDigest(c.DID)
	c.Set(append(buildRequestPrefix(gap.LastRev.Time()), digest[:]...), appendIntegers(nil, int64(gap.LastRev), int64(gap.End)))
}

// FindRequestGap returns the account's latest gap, or the zero value.
func (s *Store) FindRequestGap(did ids.DID, now time.Time) (RequestGap, error) {
	filter := s.machine.requests.Load()
	if !filter.mayHaveGaps() {
		return RequestGap{}, nil
	}
	digest := computeGapDigest(did)
	if !filter.mayHaveDigest(digest) {
		return RequestGap{}, nil
	}
	row, err := findRequestRow(s.Group.Reader(), digest, now)
	if row == nil {
		return RequestGap{}, err
	}
	reader := dagcbor.NewReader(row)
	gap := RequestGap{LastRev: ids.TID(reader.ReadInt()), End: ids.TID(reader.ReadInt())}
	if now.Sub(gap.LastRev.Time()) > RequestRetention {
		return RequestGap{}, nil
	}
	return gap, reader.Finish()
}

// HasExecuted reports whether a command with MarkExecuted has been applied.
func (s *Store) HasExecuted(digest RequestDigest, now time.Time) (bool, error) {
	if !s.machine.requests.Load().mayHaveDigest(digest) {
		return false, nil
	}
	return hasExecuted(s.Group.Reader(), digest, now)
}

func hasExecuted(reader store.Iterable, digest RequestDigest, now time.Time) (bool, error) {
	row, err := findRequestRow(reader, digest, now)
	return row != nil, err
}

// findRequestRow returns the row of digest in the latest period that has one, or nil.
func findRequestRow(reader store.Iterable, digest RequestDigest, now time.Time) (row []byte, _ error) {
	const maxClockSkew = 10 * time.Minute // Of the previous leader.
	// Nearly every digest is absent. Get ignores the bloom filters of the last level, and would read a random block for each.
	iterator, err := reader.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	last := now.Add(maxClockSkew).Truncate(RequestRetention)
	// The next seek would clear an error.
	for period := now.Add(-RequestRetention).Truncate(RequestRetention); !period.After(last) && iterator.Error() == nil; period = period.Add(RequestRetention) {
		if iterator.SeekPrefixGE(append(buildRequestPrefix(period), digest[:]...)) {
			row = append([]byte{}, iterator.Value()...)
		}
	}
	return row, iterator.Close()
}

// TrimExecutedRequests must run on the leader.
func (s *Store) TrimExecutedRequests(ctx context.Context, now time.Time) error {
	return s.trimTable(ctx, buildRequestPrefix(now.Add(-RequestRetention)))
}
