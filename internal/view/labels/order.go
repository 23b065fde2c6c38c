package labels

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// Of two labels with the same creation time, a table keeps the later one in the stream. A partition knows no stream, and orders
// takedowns only by their times. So a takedown is forwarded with an order time: its creation time or, if that would not
// follow the rows that it supersedes, one microsecond after those. Nodes that read the same stream derive the same times.

// orderPrefix and the key of a takedown are the key of its order time, if that differs from its creation time.
const orderPrefix = "o"

func formatOrderKey(key []byte) []byte { return slices.Concat([]byte(orderPrefix), key) }

func loadOrderTime(reader store.Getter, key []byte, stored label) (orderTime int64, err error) {
	orderTime = stored.getTime("cts")
	_, err = store.View(reader, formatOrderKey(key), func(value []byte) error {
		orderTime = int64(binary.BigEndian.Uint64(value))
		return nil
	})
	return orderTime, err
}

// computeOrderTime returns the order time of a takedown that is about to be stored among the rows of valueKey.
func computeOrderTime(reader *pebble.Batch, valueKey []byte, received label) (orderTime int64, err error) {
	createdAt, version := received.getTime("cts"), received.getVersion()
	orderTime = createdAt
	err = store.Scan(reader, getVersionBounds(valueKey), func(key, value []byte) error {
		stored := label{value}
		if storedVersion := stored.getVersion(); stored.getTime("cts") > createdAt || version != "" && storedVersion != "" && storedVersion != version {
			return nil
		}
		storedTime, err := loadOrderTime(reader, key, stored)
		if isRepeated := bytes.Equal(stored.encodeUnsigned(), received.encodeUnsigned()); !isRepeated {
			storedTime++
		}
		orderTime = max(orderTime, storedTime)
		return err
	})
	return orderTime, err
}
