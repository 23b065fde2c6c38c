package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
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
	archive    *archive.Archive // Nil without one.
	node       *daemon.Node
	sink       *sink
	hosts      *hostTable
	identities *identity.Replica
	// startErr is why the relay may not publish yet, or nil.
	startErr atomic.Pointer[error]
	// laggingSince is when the first attempt began that has not succeeded, or nil.
	laggingSince atomic.Pointer[time.Time]

	// The remaining fields belong to the goroutine that calls start and then run.
	reservedSeq int64 // As this disk last wrote it to the record, or zero.
	isCurrent   bool  // The disk is known not to be old or empty.
	isMerged    bool  // The disk has the archive's policies.
	isReserved  bool  // This session has seen reservedSeq in the archive, which may have been replaced since an earlier one.
	admitted    admittedProgress
	// savedCursors and savedMembers are what this session has last written to the archive.
	savedCursors hostCursors
	savedMembers map[string]string
	watermarks   *archivedWatermarks // Nil until this session has read them, and after a failed write.
}

func openRecordKeeper(node *daemon.Node, sink *sink, hosts *hostTable, identities *identity.Replica, isCurrent bool) (_ *recordKeeper, err error) {
	k := &recordKeeper{archive: hosts.archive, node: node, sink: sink, hosts: hosts, identities: identities, isCurrent: isCurrent}
	if k.archive != nil {
		k.startErr.Store(new(errors.New("the relay is reading its record from the archive")))
		k.laggingSince.Store(new(time.Now()))
		sink.announced = &announcedAccounts{savedDirectorySeq: -1}
	}
	k.reservedSeq, err = sink.loadInteger(reservedSeqKey)
	_, recordError := sink.group.View([]byte(lossRecordKey), func(value []byte) error { return json.Unmarshal(value, sink.published.bindStored()) })
	return k, cmp.Or(err, recordError, sink.published.loadAnnounced(sink.storage))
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

// skipStart replaces start for a state that continues its sequence numbers. Then run brings it together with the archive.
func (k *recordKeeper) skipStart() { k.startErr.Store(nil) }

// start returns the next sequence number, once the relay may publish. clockSeq is the result of computeClockSeq.
func (k *recordKeeper) start(ctx context.Context, clockSeq int64) (nextSeq int64, err error) {
	if k.archive == nil {
		return clockSeq, k.scheduleStatusReplays(ctx)
	}
	if k.isCurrent {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, currentDiskTimeout)
		defer cancel()
	}
	nextSeq, err = k.adoptRecord(ctx, clockSeq)
	for ; errors.Is(err, archive.ErrUnavailable) && !k.isCurrent; nextSeq, err = k.adoptRecord(ctx, clockSeq) {
		k.startErr.Store(new(fmt.Errorf("the relay's disk may be old, so it waits for its record: %w", err)))
		if err := syncutil.Sleep(ctx, recordRetryDelay, nil); err != nil {
			return 0, err
		}
	}
	if errors.Is(err, archive.ErrUnavailable) {
		nextSeq, err = k.selectNextSeq(k.reservedSeq, clockSeq), nil
	}
	if err == nil {
		k.startErr.Store(nil)
	}
	return nextSeq, err
}

// selectNextSeq continues the log if no other disk has reserved numbers since this one did. Otherwise it starts above
// every reservation, and above the numbers that the relay took from its clock before it had an archive.
func (k *recordKeeper) selectNextSeq(archivedReservedSeq, clockSeq int64) int64 {
	if k.isCurrent && k.reservedSeq != 0 && k.reservedSeq == archivedReservedSeq {
		return k.sink.publisher.NextSeq()
	}
	return max(k.sink.publisher.NextSeq(), clockSeq, archivedReservedSeq+1)
}

func (k *recordKeeper) adoptRecord(ctx context.Context, clockSeq int64) (nextSeq int64, err error) {
	if err := k.mergePolicies(ctx); err != nil {
		return 0, err
	}
	if err := k.restoreHostMembers(ctx); err != nil {
		return 0, err
	}
	if k.sink.isEmpty() {
		encoded, err := k.sink.published.readLossRecord(ctx, k.archive)
		if err == nil {
			err = k.copyAnnounced(ctx)
		}
		if err == nil {
			err = k.sink.writeRow(lossRecordKey, encoded)
		}
		if err != nil {
			return 0, err
		}
	}
	if err := k.scheduleStatusReplays(ctx); err != nil {
		return 0, err
	}
	if err := k.reserveAdmitted(ctx); err != nil {
		return 0, err
	}
	err = k.reserveSeqs(ctx, func(reservedSeq int64) int64 { nextSeq = k.selectNextSeq(reservedSeq, clockSeq); return nextSeq })
	return nextSeq, err
}

func (k *recordKeeper) mergePolicies(ctx context.Context) error {
	if _, err := k.archive.ReadRecord(ctx); err != nil && !errors.Is(err, archive.ErrNotFound) {
		return err // With a wrong key, nothing may be written.
	}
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
	k.reservedSeq, k.isReserved = record.ReservedSeq, true
	return k.sink.writeRow(reservedSeqKey, binary.AppendVarint(nil, k.reservedSeq))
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
			_ = k.writeChanges(finalCtx, 0) // Without it, an empty disk republishes the last second.
			return nil
		case <-ticker.C:
		}
		k.laggingSince.CompareAndSwap(nil, new(time.Now()))
		switch err := k.writeChanges(ctx, hostReorderTime); {
		case err == nil:
			k.laggingSince.Store(nil)
		case !errors.Is(err, archive.ErrUnavailable):
			return err
		case ctx.Err() == nil:
			logging.Do(func() { k.node.Logger.Warn("the relay continues without its archive", "error", err) })
		}
	}
}

func (k *recordKeeper) writeChanges(ctx context.Context, reorderTime time.Duration) error {
	if !k.isReserved {
		record, err := k.archive.ReadRecord(ctx)
		if err != nil && !errors.Is(err, archive.ErrNotFound) {
			return err
		}
		k.isReserved = err == nil && record.ReservedSeq >= k.reservedSeq
	}
	if lastSeq := k.sink.group.GetNextSeq() - 1; !k.isReserved || k.reservedSeq-lastSeq < reservedSeqCount-reservedSeqCount/8 {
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
	// A revision is saved only after the hosts for which it proves nothing.
	if err := k.sink.published.saveThrottled(ctx, k.archive, k.listThrottledHosts()); err != nil {
		return err
	}
	if err := k.saveWatermarks(ctx, reorderTime); err != nil {
		return err
	}
	if err := k.saveAnnounced(ctx); err != nil {
		return err
	}
	if err := k.saveHostCursors(ctx); err != nil {
		return err
	}
	if err := k.saveHostMembers(ctx); err != nil {
		return err
	}
	return k.saveAdmitted(ctx)
}

func (k *recordKeeper) listThrottledHosts() (hosts []repostate.HostID) {
	for _, source := range k.hosts.engine.ListSources() {
		if source.Throttled {
			hosts = append(hosts, repostate.NewHostID(source.URL))
		}
	}
	return hosts
}
