package reposync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
)

const (
	identityPageSize = 1024
	// tickInterval paces the barriers of an idle engine, host discovery and health checks.
	tickInterval = 250 * time.Millisecond
)

// identitySource is the engine's access to the directory: an identity.Mirror, except in simulations.
type identitySource interface {
	Lookup(did ids.DID) (identity.Identity, bool)
	FormerKeys(did ids.DID) []signing.PublicKey
	ChangesSince(afterSeq int64, limit int) ([]identity.Identity, int64, error)
	ListWebIdentities(after ids.DID, limit int) ([]identity.Identity, error)
	StoreWebIdentity(resolved identity.Identity) error
	ForgetWebIdentity(did ids.DID) error
	HasRotationKey(did ids.DID, key signing.PublicKey) bool
	Seq() int64
	MayLag() bool
	LastBarrierStart() time.Time
	CountAccountsByHost() map[string]int64
	StartBarrier() barrierTicket
}

// barrierTicket is an identity.Ticket.
type barrierTicket interface {
	Wait(ctx context.Context, dids ...ids.DID) error
}

type mirrorSource struct{ *identity.Mirror }

func (m mirrorSource) StartBarrier() barrierTicket { return m.Mirror.StartBarrier() }

// directoryFollower applies identity changes, and knows how far the sink reflects them. core.mu guards it.
type directoryFollower struct {
	*core
	wake   syncutil.Signal
	cursor cursorWindow
	// Every identity change up to storedSeq is readable in the sink. It is -1 until that is known.
	storedSeq          int64
	identityTime       time.Time
	confirmedAt        time.Time // When a periodic barrier last completed, on the monotonic clock.
	hasUnfollowedHosts bool      // The host table is full.
	hasHosts           bool      // The directory's hosts have been added once.
}

// waitForBarrier waits for the barrier of ticket, however long the directory is unavailable, and
// returns those of dids for which it does not hold. It fails only if ctx is canceled.
func waitForBarrier(ctx context.Context, ticket barrierTicket, dids ...ids.DID) (unconfirmed map[ids.DID]error, err error) {
	err = ticket.Wait(ctx, dids...)
	if partial, ok := errors.AsType[*identity.UnconfirmedError](err); ok {
		return partial.Causes, ctx.Err()
	}
	return nil, err
}

// followDirectory applies the identity changes after seq, so that an idle account is withheld when
// its epoch ends too.
func (f *directoryFollower) followDirectory(ctx context.Context, seq int64) error {
	// An identity that changes twice moves to the end of the order, so the sink is consistent with
	// the directory, and the cursor advances, only after a page that is not full.
	consistentSeq := seq
	for {
		changed, nextSeq, err := f.mirror.ChangesSince(seq, identityPageSize)
		if err != nil {
			return fmt.Errorf("read identity changes after seq=%d: %w", seq, err)
		}
		if nextSeq <= consistentSeq {
			if err := syncutil.Sleep(ctx, tickInterval, f.wake); err != nil {
				return err
			}
			continue
		}
		if seq = nextSeq; len(changed) < identityPageSize {
			consistentSeq = seq
		}
		if err := f.applyIdentityChanges(ctx, changed, consistentSeq); err != nil {
			return err
		}
	}
}

func (f *directoryFollower) applyIdentityChanges(ctx context.Context, changed []identity.Identity, seq int64) error {
	dids := make([]ids.DID, len(changed))
	for i := range changed {
		dids[i] = changed[i].DID
	}
	var span *cursorSpan
	f.withLock(func() { span = f.cursor.openSpan(strconv.FormatInt(seq, 10)) })
	err := f.updateRepos(dids, func(_ int, entry *repoEntry, now time.Time) {
		if !entry.Head.Exists() && entry.Identity.Rotated && entry.GetHostURL() != "" {
			// Its host may have listed it before the directory named that host.
			entry.RequestCheck(now, false)
		}
		f.unresolved.resumeAccount(entry, now)
		f.flushEffects(entry, now)
		f.output.finishAfterOutput(entry, span.newReceipt())
	})
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.finish(receipt{span: span})
	f.queueAnchor(changed)
	const maxPagesInFlight = 8
	return f.waitUntil(ctx, func() bool { return f.cursor.spans.Len() < maxPagesInFlight })
}

// Barrier returns once every identity change that the directory acknowledged before the call is
// readable in the sink. That includes the documents of any did:web in dids.
func (e *Engine) Barrier(ctx context.Context, dids ...ids.DID) error {
	return e.directory.storeIdentities(ctx, dids...)
}

func (f *directoryFollower) storeIdentities(ctx context.Context, dids ...ids.DID) error {
	startedAt := f.wallClock()
	dids = slices.DeleteFunc(slices.Clone(dids), func(did ids.DID) bool { return !f.config.Slots.Contains(did.Slot()) })
	if err := f.mirror.StartBarrier().Wait(ctx, dids...); err != nil {
		return err
	}
	if readAt := f.wallClock().Add(-time.Since(f.mirror.LastBarrierStart())); readAt.Before(startedAt) {
		startedAt = readAt // With a standard directory, a barrier passes without a new read.
	}
	seq := f.mirror.Seq()
	f.wake.Notify()
	if err := f.lockAndWaitUntil(ctx, func() bool { return f.storedSeq >= seq }); err != nil {
		return err
	}
	unstoredCount := 0
	err := f.updateRepos(dids, func(_ int, entry *repoEntry, now time.Time) {
		f.flushEffects(entry, now)
		if entry.unackedIdentities > 0 {
			unstoredCount++
			f.output.afterStored(entry, func() { unstoredCount-- })
		}
	})
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if startedAt.After(f.identityTime) {
		f.identityTime = startedAt
	}
	return f.waitUntil(ctx, func() bool { return unstoredCount == 0 })
}

// IdentityTime returns the start of the last completed Barrier, or the zero time. The engine runs
// one every 250 ms.
func (e *Engine) IdentityTime() time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.directory.identityTime
}

// runPeriodicBarriers keeps IdentityTime recent, and starts auditing the hosts that the directory names.
func (f *directoryFollower) runPeriodicBarriers(ctx context.Context) error {
	for {
		if err := f.storeIdentities(ctx); err == nil {
			accountCounts := f.mirror.CountAccountsByHost()
			f.withLock(func() {
				now := time.Now()
				if f.ingestion.isSuspended(now) {
					f.ingestion.noteLocalDelay(now)
				}
				f.confirmedAt = now
				f.hosts.updateHosts(accountCounts)
			})
		}
		f.withLock(f.notifyProgress) // Repairs also end without a request, when their commits arrive.
		if err := syncutil.Sleep(ctx, tickInterval, nil); err != nil {
			return err
		}
	}
}

// initializeDirectoryCursor runs before any input is read, and returns the directory cursor.
func (f *directoryFollower) initializeDirectoryCursor(ctx context.Context) (int64, error) {
	stored, err := f.loadSeq(directoryCursorKey)
	if err != nil {
		return 0, err
	}
	// The sink may be ahead of the mirror, for example on a new leader. If it still is after a
	// barrier, the directory has lost entries, and nothing may be applied.
	for {
		if _, err := waitForBarrier(ctx, f.mirror.StartBarrier()); err != nil {
			return 0, err
		}
		if stored == nil || *stored <= f.mirror.Seq() {
			break
		}
		f.logger.Error("the directory is behind the stored state; no input is applied", "directorySeq", f.mirror.Seq(), "storedSeq", *stored)
		if err := syncutil.Sleep(ctx, time.Second, nil); err != nil {
			return 0, err
		}
	}
	if stored != nil {
		if *stored, err = f.findResumeSeq(*stored); err != nil {
			return 0, err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if stored != nil {
		f.storedSeq = *stored
		f.notifyProgress()
		return *stored, nil
	}
	// A sink without the cursor has no heads, so earlier identity changes concern nothing. The first
	// audit of each host finds every account.
	seq := f.mirror.Seq()
	f.finish(receipt{span: f.cursor.openSpan(strconv.FormatInt(seq, 10))})
	return seq, nil
}
