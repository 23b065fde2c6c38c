package client

import (
	"bytes"
	"cmp"
	"encoding/base64"
)

// For each partition of a view, a position token has the tag of its feed and a big-endian offset.
const (
	positionTagBytes     = 4
	positionElementBytes = positionTagBytes + 8
)

// mergePositions returns a token that covers both, because concurrent responses arrive in any order.
// Where they cannot be compared, received applies.
func mergePositions(stored, received string) string {
	earlier, storedErr := base64.RawURLEncoding.DecodeString(stored)
	merged, receivedErr := base64.RawURLEncoding.DecodeString(received)
	if storedErr != nil || receivedErr != nil || len(earlier) != len(merged) {
		return cmp.Or(received, stored)
	}
	for start := 0; start+positionElementBytes <= len(merged); start += positionElementBytes {
		old, current := earlier[start:start+positionElementBytes], merged[start:start+positionElementBytes]
		if bytes.HasPrefix(current, old[:positionTagBytes]) && bytes.Compare(old, current) > 0 {
			copy(current, old)
		}
	}
	return base64.RawURLEncoding.EncodeToString(merged)
}
