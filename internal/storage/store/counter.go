package store

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// AppendCounter appends the encoding of a counter's value, or of a delta to pass to Merge. Merge adds the delta
// without reading the key. An absent key counts as zero, and a sum of zero stays stored until it is deleted.
func AppendCounter(buffer []byte, count int64) []byte {
	return binary.AppendVarint(buffer, count)
}

// ParseCounter decodes a value written by AppendCounter or produced by merging such values.
func ParseCounter(value []byte) (int64, error) {
	count, length := binary.Varint(value)
	if length <= 0 || length != len(value) {
		return 0, fmt.Errorf("invalid counter value %x", value)
	}
	return count, nil
}

var counterMerger = &pebble.Merger{
	Name: "mumble.counter",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		sum := new(counterSum)
		return sum, sum.MergeNewer(value)
	},
}

// counterSum implements pebble.ValueMerger. It must not implement pebble.DeletableValueMerger to drop zeros: Pebble
// v2.1.7 panics in a compaction that drops a merge over a tombstone or a value.
type counterSum int64

func (s *counterSum) MergeNewer(value []byte) error {
	delta, err := ParseCounter(value)
	*s += counterSum(delta)
	return err
}

func (s *counterSum) MergeOlder(value []byte) error {
	return s.MergeNewer(value)
}

func (s *counterSum) Finish(bool) ([]byte, io.Closer, error) {
	return AppendCounter(nil, int64(*s)), nil, nil
}
