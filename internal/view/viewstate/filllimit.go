package viewstate

import (
	"context"
	"math"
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
