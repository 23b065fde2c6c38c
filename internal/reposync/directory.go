package reposync

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"mumble.social/mumble/internal/identity"
	"mumble.social/mumble/internal/ids"
)

const (
	identityPageSize = 1024
	// tickInterval paces the barriers of an idle engine, host discovery and health checks.
	tickInterval         = 250 * time.Millisecond
	maxBarrierRetryDelay = time.Second
)

// directoryState says how far the sink reflects the directory.
type directoryState struct {
	cursor cursorWindow
	// Every identity change up to storedSeq is readable in the sink. It is -1 until that is known.
	storedSeq    int64
	identityTime time.Time
	hasHosts bool // The directory's hosts have been added once.
}

// waitForBarrier waits for a barrier that covers did:plc identities, however long the directory is
// unavailable. It fails only if ctx is canceled.
func (e *Engine) waitForBarrier(ctx context.Context, ticket identity.Ticket, dids ...ids.DID) error {
	for failureCount := 0; ; failureCount++ {
		err := ticket.Wait(ctx, dids...)
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		e.logger.Warn("identity barrier failed; no input is applied until it passes", "error", err)
		if err := sleep(ctx, computeRetryDelay(failureCount, maxBarrierRetryDelay), nil); err != nil {
			return err
		}
		ticket = e.mirror.StartBarrier()
	}
}

// followDirectory applies identity changes to repositories that have no other input, so that an
// idle account is withheld when its epoch ends.
func (e *Engine) followDirectory(ctx context.Context, seq int64) error {
	for {
		mirrorSeq := e.mirror.Seq()
		if mirrorSeq <= seq {
			if err := sleep(ctx, tickInterval, e.directoryWake); err != nil {
				return err
			}
			continue
		}
		changed, err := e.mirror.ChangesSince(seq, identityPageSize)
		if err != nil {
			return fmt.Errorf("read identity changes after seq=%d: %w", seq, err)
		}
		if len(changed) < identityPageSize {
			seq = mirrorSeq
		}
		if len(changed) > 0 {
			seq = max(seq, changed[len(changed)-1].Seq)
		}
		if err := e.applyIdentityChanges(ctx, changed, seq); err != nil {
			return err
		}
	}
}

func (e *Engine) applyIdentityChanges(ctx context.Context, changed []identity.Identity, seq int64) error {
	dids := make([]ids.DID, len(changed))
	for i := range changed {
		dids[i] = changed[i].DID
	}
	var span *cursorSpan
	e.withLock(func() { span = e.directory.cursor.openSpan(strconv.FormatInt(seq, 10)) })
	err := e.updateRepos(dids, func(_ int, entry *repoEntry, now time.Time) {
		if !entry.head.Exists() && entry.identity.Rotated && getHostURL(&entry.identity) != "" {
			// Its host may have listed it before the directory named that host.
			entry.requestCheck(now, false)
		}
		e.flushEffects(entry, now)
		e.finishAfterOutput(entry, span.newReceipt())
	})
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.finish(receipt{span: span})
	const maxPagesInFlight = 8
	return e.waitUntil(ctx, func() bool { return e.directory.cursor.spans.len() < maxPagesInFlight })
}

// Barrier returns once every identity change that the directory acknowledged before the call is
// readable in the sink. That includes the documents of any did:web in dids.
func (e *Engine) Barrier(ctx context.Context, dids ...ids.DID) error {
	startedAt := e.wallClock()
	dids = slices.DeleteFunc(slices.Clone(dids), func(did ids.DID) bool { return !e.config.Slots.Contains(did.Slot()) })
	if err := e.mirror.StartBarrier().Wait(ctx, dids...); err != nil {
		return err
	}
	seq := e.mirror.Seq()
	e.directoryWake.notify()
	if err := e.lockAndWaitUntil(ctx, func() bool { return e.directory.storedSeq >= seq }); err != nil {
		return err
	}
	unstoredCount := 0
	err := e.updateRepos(dids, func(_ int, entry *repoEntry, now time.Time) {
		e.flushEffects(entry, now)
		if entry.unackedIdentities > 0 {
			unstoredCount++
			e.afterStored(entry, func() { unstoredCount-- })
		}
	})
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if startedAt.After(e.directory.identityTime) {
		e.directory.identityTime = startedAt
	}
	return e.waitUntil(ctx, func() bool { return unstoredCount == 0 })
}

// IdentityTime returns the start of the last completed Barrier, or the zero time. The engine runs
// one every 250 ms.
func (e *Engine) IdentityTime() time.Time {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.directory.identityTime
}

// runPeriodicBarriers keeps IdentityTime recent, and starts auditing the hosts that the directory names.
func (e *Engine) runPeriodicBarriers(ctx context.Context) error {
	for {
		if err := e.Barrier(ctx); err == nil && e.recordSink != nil {
			hostURLs := e.mirror.Hosts()
			e.withLock(func() {
				for _, hostURL := range hostURLs {
					e.findHost(hostURL)
				}
				e.directory.hasHosts = true
			})
		}
		if err := sleep(ctx, tickInterval, nil); err != nil {
			return err
		}
	}
}

// initializeDirectoryCursor runs before any input is read. A sink without the cursor has no heads,
// so earlier identity changes concern nothing, and the first audit of each host finds every account.
func (e *Engine) initializeDirectoryCursor() (int64, error) {
	stored, err := e.loadSeq(directoryCursorKey)
	if err != nil {
		return 0, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if stored != nil {
		e.directory.storedSeq = *stored
		e.notifyProgress()
		return *stored, nil
	}
	seq := e.mirror.Seq()
	e.finish(receipt{span: e.directory.cursor.openSpan(strconv.FormatInt(seq, 10))})
	return seq, nil
}
