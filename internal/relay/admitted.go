package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/accountlimit"
)

// Only the relay knows which accounts of a host above its limit it has admitted. So the archive has their hashes, in one
// object for each such host, and a relay that has lost its disk admits the same ones.

const (
	// admittedRefreshInterval covers an account that has replaced a deleted one, which changes no count.
	admittedRefreshInterval = time.Hour
	// admittedScanPauseFactor bounds the share of time for the scans, because the heads have no index by host.
	admittedScanPauseFactor = 50
)

// admittedProgress says which of those objects are current. It belongs to the caller of saveAdmitted.
type admittedProgress struct {
	saved      map[repostate.HostID]admittedSave
	nextScanAt time.Time
}

type admittedSave struct {
	accountCount int64
	savedAt      time.Time
	// isRepeated marks the second scan for that count. The first can precede the storage of the last accounts.
	isRepeated bool
}

func formatAdmittedName(hostID repostate.HostID) string {
	return fmt.Sprintf("admitted-%016x", uint64(hostID))
}

// saveAdmitted sends no request unless a host is above its limit.
func (k *recordKeeper) saveAdmitted(ctx context.Context) error {
	progress, startedAt := &k.admitted, time.Now()
	if startedAt.Before(progress.nextScanAt) {
		return nil
	}
	due := make(map[repostate.HostID]admittedSave)
	for _, source := range k.hosts.engine.ListSources() {
		if !source.Throttled || !source.IsListed { // Before its listing, the archive may know more of a host than this disk.
			continue
		}
		hostID := repostate.NewHostID(source.URL)
		previous, isSaved := progress.saved[hostID]
		isUnchanged := isSaved && previous.accountCount == source.AccountCount
		if !isUnchanged || !previous.isRepeated || startedAt.Sub(previous.savedAt) > admittedRefreshInterval {
			due[hostID] = admittedSave{source.AccountCount, startedAt, isUnchanged}
		}
	}
	if len(due) == 0 {
		return nil
	}
	objects, err := k.encodeAdmitted(ctx, due)
	if progress.nextScanAt = time.Now().Add(admittedScanPauseFactor * time.Since(startedAt)); ctx.Err() != nil {
		return nil // The next session scans again.
	} else if err != nil {
		return err
	}
	if progress.saved == nil {
		progress.saved = make(map[repostate.HostID]admittedSave)
	}
	for hostID, save := range due {
		if _, err := k.archive.UpdateObject(ctx, formatAdmittedName(hostID), func([]byte) ([]byte, error) { return objects[hostID], nil }); err != nil {
			return err
		}
		progress.saved[hostID] = save
	}
	return nil
}

// encodeAdmitted omits an account that awaits its host, because it may have moved there beyond the limit.
func (k *recordKeeper) encodeAdmitted(ctx context.Context, hosts map[repostate.HostID]admittedSave) (map[repostate.HostID][]byte, error) {
	objects := make(map[repostate.HostID][]byte)
	return objects, k.sink.scanRows(store.PrefixBounds([]byte(headPrefix)), func(key, value []byte) error {
		head, _, err := repostate.DecodeHead(value)
		if _, isSelected := hosts[head.Host]; isSelected && head.Status != repostate.StatusDeleted && head.State != repostate.AwaitingHost {
			hash := accountlimit.HashAccount(ids.DID(key[len(headPrefix):]))
			objects[head.Host] = append(objects[head.Host], hash[:]...)
		}
		return errors.Join(err, ctx.Err())
	})
}

// reserveAdmitted gives the engine the archived accounts of each host that it has not listed since the loss of its disk.
func (k *recordKeeper) reserveAdmitted(ctx context.Context) error {
	isListed := make(map[repostate.HostID]bool)
	for _, source := range k.hosts.engine.ListSources() {
		isListed[repostate.NewHostID(source.URL)] = source.IsListed
	}
	for hostID := range k.sink.published.wasThrottled {
		if isListed[hostID] {
			continue
		}
		encoded, err := k.archive.ReadObject(ctx, formatAdmittedName(hostID))
		if err != nil && !errors.Is(err, archive.ErrNotFound) {
			return err
		}
		var hashes []accountlimit.AccountHash
		for chunk := range slices.Chunk(encoded, len(accountlimit.AccountHash{})) {
			var hash accountlimit.AccountHash
			copy(hash[:], chunk)
			hashes = append(hashes, hash)
		}
		k.hosts.engine.ReserveAccounts(hostID, hashes)
	}
	return nil
}
