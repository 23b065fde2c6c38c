package viewstate

import (
	"context"
	"math"
	"time"
)

type maxFillBytesKey struct{}

// WithMaxFillBytes makes Partition.Fill return ErrResponseTooLarge instead of reading more than maxBytes of paths and
// values.
func WithMaxFillBytes(ctx context.Context, maxBytes int64) context.Context {
	return context.WithValue(ctx, maxFillBytesKey{}, maxBytes)
}

// GetMaxFillBytes returns the argument of WithMaxFillBytes, or math.MaxInt64.
func GetMaxFillBytes(ctx context.Context) int64 {
	if maxBytes, isSet := ctx.Value(maxFillBytesKey{}).(int64); isSet {
		return maxBytes
	}
	return math.MaxInt64
}

// RetainedStateInterval is the time between the states that a partition retains for WithEarliestState, while it receives such fills.
const RetainedStateInterval = 100 * time.Millisecond

type earliestStateKey struct{}

// WithEarliestState makes Partition.Fill answer from the earliest state at or after minPosition that the partition has
// retained, for a caller that has the later changes. A partition retains states of earlier such fills, or none.
func WithEarliestState(ctx context.Context) context.Context {
	return context.WithValue(ctx, earliestStateKey{}, true)
}

// PrefersEarliestState reports whether ctx is from WithEarliestState.
func PrefersEarliestState(ctx context.Context) bool { return ctx.Value(earliestStateKey{}) != nil }
