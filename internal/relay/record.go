package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/store"
)

const (
	// reservedSeqCount lasts for twelve days at 8,000 events a second.
	reservedSeqCount = 1 << 33
	// currentDiskTimeout is how long a relay whose disk is known to be current waits for its archive.
	currentDiskTimeout  = 2 * time.Second
	recordRetryDelay    = 250 * time.Millisecond
	recordWriteInterval = time.Second
)

// recordKeeper keeps in the archive what a relay cannot recompute from its hosts: its reserved sequence numbers, its
// operator's policies, and how far it has published. Without an archive it does nothing.
type recordKeeper struct {
	archive *archive.Archive // Nil without one.
	node    *daemon.Node
	storage *storage
	hosts   *hostTable
	// startErr is why the relay may not publish yet, or nil.
	startErr atomic.Pointer[error]
	// laggingSince is when the first attempt began that has not succeeded, or nil.
	laggingSince atomic.Pointer[time.Time]

	// The remaining fields belong to the goroutine that calls start and then run.
	reservedSeq int64 // As this disk last wrote it to the record, or zero.
	isMerged    bool  // The disk has the archive's policies.
}

func openRecordKeeper(node *daemon.Node, storage *storage, hosts *hostTable) (*recordKeeper, error) {
	k := &recordKeeper{archive: hosts.archive, node: node, storage: storage, hosts: hosts}
	if k.archive != nil {
		k.startErr.Store(new(errors.New("the relay is reading its record from the archive")))
		k.laggingSince.Store(new(time.Now()))
		promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mumble_archive_lag_seconds", Help: "How long the relay has tried to bring its archive up to date.",
		}, k.measureLagSeconds)
	}
	_, err := store.View(storage.db, []byte(reservedSeqKey), func(value []byte) error {
		k.reservedSeq, _ = binary.Varint(value)
		return nil
	})
	return k, err
}

func (k *recordKeeper) measureLagSeconds() float64 {
	if since := k.laggingSince.Load(); since != nil {
		return time.Since(*since).Seconds()
	}
	return 0
}

// checkStarted fails while the relay's policies and sequence numbers may be those of an old or empty disk.
func (k *recordKeeper) checkStarted() error {
	if err := k.startErr.Load(); err != nil {
		return *err
	}
	return nil
}

// start returns once the relay may publish. It must precede the first Submit.
func (k *recordKeeper) start(ctx context.Context) error {
	if k.archive == nil {
		return nil
	}
	if k.storage.isCurrent {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, currentDiskTimeout)
		defer cancel()
	}
	err := k.adoptRecord(ctx)
	for ; errors.Is(err, archive.ErrUnavailable) && !k.storage.isCurrent; err = k.adoptRecord(ctx) {
		k.startErr.Store(new(fmt.Errorf("the relay's disk may be old, so it waits for its record: %w", err)))
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(recordRetryDelay):
		}
	}
	if errors.Is(err, archive.ErrUnavailable) {
		err = k.storage.setNextSeq(k.selectNextSeq(k.reservedSeq))
	}
	if err == nil {
		k.startErr.Store(nil)
	}
	return err
}

// selectNextSeq continues the log if no other disk has reserved numbers since this one did. Otherwise it starts above
// every reservation, and above the numbers that the relay took from its clock before it had an archive.
func (k *recordKeeper) selectNextSeq(archivedReservedSeq int64) int64 {
	if k.storage.isCurrent && k.reservedSeq != 0 && k.reservedSeq == archivedReservedSeq {
		return k.storage.log.LastSeq() + 1
	}
	return max(k.storage.nextSeq, archivedReservedSeq+1)
}

func (k *recordKeeper) adoptRecord(ctx context.Context) error {
	if _, err := k.archive.ReadRecord(ctx); err != nil && !errors.Is(err, archive.ErrNotFound) {
		return err // With a wrong key, nothing may be written.
	}
	if err := k.mergePolicies(ctx); err != nil {
		return err
	}
	if err := k.storage.published.load(ctx, k.archive, k.storage.wasEmpty); err != nil {
		return err
	}
	var nextSeq int64
	if err := k.reserveSeqs(ctx, func(reservedSeq int64) int64 { nextSeq = k.selectNextSeq(reservedSeq); return nextSeq }); err != nil {
		return err
	}
	return k.storage.setNextSeq(nextSeq)
}

func (k *recordKeeper) mergePolicies(ctx context.Context) error {
	err := k.hosts.mergePolicies(ctx)
	k.isMerged = err == nil
	return err
}

// reserveSeqs extends the reservation beyond the number that selectFirst returns for the archived one.
func (k *recordKeeper) reserveSeqs(ctx context.Context, selectFirst func(reservedSeq int64) int64) error {
	record, err := k.archive.UpdateRecord(ctx, func(record *archive.Record) error {
		record.ServiceID = cmp.Or(record.ServiceID, rand.Text())
		record.ReservedSeq = max(record.ReservedSeq, selectFirst(record.ReservedSeq)+reservedSeqCount)
		return nil
	})
	if err != nil {
		return err
	}
	k.reservedSeq = record.ReservedSeq
	return k.storage.db.Set([]byte(reservedSeqKey), binary.AppendVarint(nil, k.reservedSeq), pebble.Sync)
}

// run keeps the archive current until ctx ends. An idle relay writes nothing.
func (k *recordKeeper) run(ctx context.Context) error {
	if k.archive == nil {
		return nil
	}
	ticker, logging := time.NewTicker(recordWriteInterval), rate.Sometimes{Interval: time.Minute}
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			finalCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), currentDiskTimeout)
			defer cancel()
			_ = k.writeChanges(finalCtx) // Without it, an empty disk republishes the last second.
			return nil
		case <-ticker.C:
		}
		k.laggingSince.CompareAndSwap(nil, new(time.Now()))
		switch err := k.writeChanges(ctx); {
		case err == nil:
			k.laggingSince.Store(nil)
		case !errors.Is(err, archive.ErrUnavailable):
			return err
		case ctx.Err() == nil:
			logging.Do(func() { k.node.Logger.Warn("the relay continues without its archive", "error", err) })
		}
	}
}

func (k *recordKeeper) writeChanges(ctx context.Context) error {
	if lastSeq := k.storage.log.LastSeq(); k.reservedSeq-lastSeq < reservedSeqCount-reservedSeqCount/8 {
		if err := k.reserveSeqs(ctx, func(int64) int64 { return lastSeq }); err != nil {
			return err
		}
	}
	if err := k.hosts.writeUnarchivedPolicies(ctx); err != nil {
		return err
	}
	if !k.isMerged {
		if err := k.mergePolicies(ctx); err != nil {
			return err
		}
	}
	return k.storage.published.save(ctx, k.archive)
}
