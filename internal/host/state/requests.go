package state

import (
	"context"
	"time"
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

// MarkExecuted makes HasExecuted true for RequestRetention after now.
func (c *Command) MarkExecuted(digest RequestDigest, now time.Time) {
	c.Set(append(buildRequestPrefix(now), digest[:]...), present)
}

// HasExecuted reports whether a command with MarkExecuted has been applied.
func (s *Store) HasExecuted(digest RequestDigest, now time.Time) (bool, error) {
	const maxClockSkew = 10 * time.Minute // Of the previous leader.
	last := now.Add(maxClockSkew).Truncate(RequestRetention)
	for period := now.Add(-RequestRetention).Truncate(RequestRetention); !period.After(last); period = period.Add(RequestRetention) {
		if row, err := s.ReadRow(append(buildRequestPrefix(period), digest[:]...)); row != nil || err != nil {
			return row != nil, err
		}
	}
	return false, nil
}

// TrimExecutedRequests must run on the leader.
func (s *Store) TrimExecutedRequests(ctx context.Context, now time.Time) error {
	return s.trimTable(ctx, buildRequestPrefix(now.Add(-RequestRetention)))
}
