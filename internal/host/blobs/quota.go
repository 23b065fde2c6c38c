package blobs

import (
	"cmp"
	"context"
	"encoding/binary"
	"net/http"

	"github.com/dustin/go-humanize"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// buildUsageKey returns the key of the total size of an account's blobs. The row is exact or absent: a deletion removes it,
// and a member of a format before state.Format5 would not maintain it.
func buildUsageKey(did ids.DID) []byte { return append(state.DetailsKey(did), "usage"...) }

func (s service) readUsage(did ids.DID) (usedBytes int64, err error) {
	row, err := s.Store.ReadRow(buildUsageKey(did))
	if row != nil || err != nil {
		usedBytes, _ = binary.Varint(row)
		return usedBytes, err
	}
	err = store.Scan(s.Store.Group.Reader(), store.PrefixBounds(state.BlobPrefix(did)), func(_, row []byte) error {
		stored, err := decodeMetadata(row)
		usedBytes += stored.size
		return err
	})
	return usedBytes, err
}

// findLargestBlob returns the highest size of an account's blobs that isSelected accepts, or -1.
func (s service) findLargestBlob(ctx context.Context, did ids.DID, isSelected func(size int64) bool) (maxSize int64, err error) {
	maxSize = -1
	err = s.RunInTurn(ctx, string(did), func(ctx context.Context) error {
		return store.Scan(s.Store.Group.Reader(), store.PrefixBounds(state.BlobPrefix(did)), func(_, row []byte) error {
			stored, err := decodeMetadata(row)
			if isSelected(stored.size) {
				maxSize = max(maxSize, stored.size)
			}
			return cmp.Or(err, backend.YieldTurn(ctx))
		})
	})
	return maxSize, err
}

func (s service) checkQuota(usedBytes, addedBytes int64) error {
	if usedBytes+addedBytes <= s.AccountStorageBytes {
		return nil
	}
	return xrpc.NewError(http.StatusForbidden, "StorageQuotaExceeded",
		"the account's blobs take %s, and this one would exceed its quota of %s; a blob stops counting within %d hours once no record refers to it",
		humanize.IBytes(uint64(usedBytes)), humanize.IBytes(uint64(s.AccountStorageBytes)), int(GracePeriod.Hours())+1)
}

// addUsage counts a new blob of the account of command, which must have no other change in flight.
func (s service) addUsage(command *state.Command, addedBytes int64) error {
	usedBytes, err := s.readUsage(command.DID)
	if err != nil {
		return err
	}
	if s.Store.HasFormat(state.Format5) {
		command.Set(buildUsageKey(command.DID), binary.AppendVarint(nil, usedBytes+addedBytes))
	}
	return s.checkQuota(usedBytes, addedBytes)
}
