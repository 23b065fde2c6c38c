package relay

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/sync/reposync"
)

// A host's stream lacks the seals from before the relay's first subscription, or before a lost cursor.
// The relay therefore also copies all of a host's seals, at once and then daily.
const (
	backfillPrefix = "b" // Followed by the host's URL. The value is the Unix time of its last backfill.
	// backfilledSuffix gives a copied seal its own row, which cannot overwrite a later one that the engine is storing.
	backfilledSuffix = " "
	backfillInterval = 24 * time.Hour
	// backfillTimeout is also the time between the starts of two attempts.
	backfillTimeout        = 5 * time.Minute
	maxConcurrentBackfills = 32
	// foreignSealAllowance, plus a host's number of accounts, bounds its seals of accounts that are not known to be its own.
	foreignSealAllowance = 1000
)

// runSealBackfills returns once ctx is canceled and its goroutines have exited.
func (r *Relay) runSealBackfills(ctx context.Context) error {
	var backfills errgroup.Group
	backfills.SetLimit(maxConcurrentBackfills)
	attemptedAt := make(map[string]time.Time)
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return backfills.Wait()
		}
		for _, source := range r.engine.ListSources() {
			if !source.Connected || time.Since(attemptedAt[source.URL]) <= backfillTimeout {
				continue
			}
			if backfills.TryGo(func() error {
				if err := r.backfillSeals(ctx, source.URL); err != nil && ctx.Err() == nil && !hostapi.IsUnsupported(err) {
					r.node.Logger.Warn("copying a host's seals failed and will be retried", "host", source.URL, "error", err)
				}
				return nil
			}) {
				attemptedAt[source.URL] = time.Now()
			}
		}
	}
}

// backfillSeals does nothing if the last backfill is recent.
func (r *Relay) backfillSeals(ctx context.Context, hostURL string) error {
	markerKey := []byte(backfillPrefix + hostURL)
	marker, _, err := store.Get(r.storage.db, markerKey)
	if completedAt, _ := binary.Varint(marker); err != nil || time.Since(time.Unix(completedAt, 0)) < backfillInterval {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backfillTimeout)
	defer cancel()
	host := hostapi.NewClient(r.node.Network.HTTP(), hostURL)
	var foreignCount int64
	for cursor := ""; ; {
		page, err := host.ListSeals(ctx, netclient.Hostname(hostURL), cursor)
		if err != nil {
			return err
		}
		if err := r.storeListedSeals(hostURL, page.Seals, &foreignCount); err != nil {
			return err
		}
		if cursor = page.Cursor; cursor == "" || len(page.Seals) == 0 {
			return r.storage.db.Set(markerKey, binary.AppendVarint(nil, time.Now().Unix()), pebble.NoSync)
		}
	}
}

func (r *Relay) storeListedSeals(hostURL string, seals []hostapi.ListedSeal, foreignCount *int64) error {
	source, _ := r.engine.GetSource(hostURL)
	batch := r.storage.db.NewBatch()
	defer batch.Close()
	hostID := reposync.NewHostID(hostURL)
	for _, listed := range seals {
		if _, err := ids.ParseDID(string(listed.DID)); err != nil || len(listed.Seal) > firehose.MaxSealSize {
			continue
		}
		head, err := r.storage.LoadHead(listed.DID)
		if err != nil {
			return err
		}
		if head.Host != hostID {
			if *foreignCount++; *foreignCount > foreignSealAllowance+source.AccountCount {
				return fmt.Errorf("%d seals are not of the host's %d known accounts", *foreignCount, source.AccountCount)
			}
		}
		key := buildSealKey(hostURL, listed.DID) + backfilledSuffix
		if err := addLaterSeal(r.storage.db, batch, key, receivedSeal{data: listed.Seal, isAdmitted: true}); err != nil {
			return err
		}
	}
	return batch.Commit(pebble.NoSync)
}
