// Package identitysync gives identity changes to the stored repositories, also to idle ones: those in the directory's log,
// those of did:web documents, and the identities that were unavailable when a host listed their accounts.
package identitysync

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// Follower applies identity changes, and knows how far the sink has them. The engine's mutex guards it.
type Follower struct {
	env        *env.Env
	peers      *peer.Table
	repos      *repotable.Table
	output     *output.Writer
	Unresolved *unresolvedTable
	retained   retainedDIDs

	wake   syncutil.Signal
	cursor resumestate.Window
	// Every identity change up to storedSeq is readable in the sink. It is -1 until that is known.
	storedSeq    int64
	identityTime time.Time
	predecessor  *Predecessor // May be nil.
}

// NewFollower loads the unresolved accounts from the resume state.
func NewFollower(environment *env.Env, peers *peer.Table, repos *repotable.Table, writer *output.Writer) (*Follower, error) {
	f := &Follower{env: environment, peers: peers, repos: repos, output: writer, wake: syncutil.NewSignal(), storedSeq: -1}
	f.retained.counts = make(map[ids.DID]int)
	f.cursor = resumestate.Window{Key: resumestate.DirectoryCursorKey, OnStored: func(value string) {
		seq, _ := strconv.ParseInt(value, 10, 64) // Only this package writes it.
		f.storedSeq = max(f.storedSeq, seq)
	}}
	f.Unresolved = &unresolvedTable{
		env: environment, peers: peers, repos: repos, output: writer, directory: f,
		accounts: make(map[ids.DID]*unresolvedAccount), hostCounts: make(map[repostate.HostID]int),
	}
	return f, f.Unresolved.load()
}

// Start waits until the directory is at or beyond the sink, and then spawns the follower's tasks. No input may be read before.
func (f *Follower) Start(ctx context.Context) error {
	if err := f.restoreWebIdentities(); err != nil {
		return err
	}
	seq, err := f.initializeDirectoryCursor(ctx)
	if err != nil {
		return err
	}
	f.env.WithLock(func() {
		f.env.Spawn(func(ctx context.Context) error { return f.followDirectory(ctx, seq) })
		f.env.Spawn(f.runPeriodicBarriers)
		f.env.Spawn(f.runWebChecks)
		f.env.Spawn(f.Unresolved.runRetries)
	})
	return nil
}

// GetIdentityTime returns the start of the last completed StoreIdentities. The engine's mutex is held.
func (f *Follower) GetIdentityTime() time.Time { return f.identityTime }

// followDirectory applies the identity changes after seq, so that an idle account is withheld when
// its epoch ends too.
func (f *Follower) followDirectory(ctx context.Context, seq int64) error {
	// An identity that changes twice moves to the end of the order, so the sink is consistent with
	// the directory, and the cursor advances, only after a page that is not full.
	consistentSeq := seq
	for {
		changed, nextSeq, err := f.env.Identities.ChangesSince(seq, env.IdentityPageSize)
		if err != nil {
			return fmt.Errorf("read identity changes after seq=%d: %w", seq, err)
		}
		if nextSeq <= consistentSeq {
			if err := syncutil.Sleep(ctx, env.TickInterval, f.wake); err != nil {
				return err
			}
			continue
		}
		if seq = nextSeq; len(changed) < env.IdentityPageSize {
			consistentSeq = seq
		}
		if err := f.applyIdentityChanges(ctx, changed, consistentSeq); err != nil {
			return err
		}
	}
}

func (f *Follower) applyIdentityChanges(ctx context.Context, changed []identity.Identity, seq int64) error {
	dids := make([]ids.DID, len(changed))
	for i := range changed {
		dids[i] = changed[i].DID
	}
	var span *resumestate.Span
	f.env.WithLock(func() { span = f.cursor.OpenSpan(strconv.FormatInt(seq, 10)) })
	hasFormerHost := f.findFormerHosts(changed)
	err := f.repos.Update(dids, func(index int, entry *repotable.Entry, now time.Time) {
		f.queueMissedIdentity(entry, hasFormerHost[index])
		if !entry.Head.Exists() && entry.Identity.Rotated && entry.GetHostURL() != "" && f.env.Selection.Contains(entry.DID) {
			// Its host may have listed it before the directory named that host.
			entry.RequestCheck(now, false)
		}
		f.Unresolved.resumeAccount(entry, now)
		f.repos.FlushEffects(entry, now)
		f.output.FinishAfterOutput(entry, span.NewToken())
	})
	if err != nil {
		return err
	}
	f.env.Lock()
	defer f.env.Unlock()
	f.output.Finish(resumestate.Token{Span: span})
	f.queueAnchor(changed)
	const maxPagesInFlight = 8
	return f.env.WaitUntil(ctx, func() bool { return f.cursor.Spans.Len() < maxPagesInFlight })
}

// StoreIdentities returns once every identity change that the directory acknowledged before the call is readable in the
// sink. That includes the documents of any did:web in dids.
func (f *Follower) StoreIdentities(ctx context.Context, dids ...ids.DID) error {
	startedAt := f.env.WallClock()
	dids = slices.DeleteFunc(slices.Clone(dids), func(did ids.DID) bool { return !f.env.Slots.Contains(did.Slot()) })
	if err := f.env.Identities.StartBarrier().Wait(ctx, dids...); err != nil {
		return err
	}
	if readAt := f.env.WallClock().Add(-time.Since(f.env.Identities.LastBarrierStart())); readAt.Before(startedAt) {
		startedAt = readAt // With a standard directory, a barrier passes without a new read.
	}
	seq := f.env.Identities.Seq()
	f.wake.Notify()
	if err := f.env.LockAndWaitUntil(ctx, func() bool { return f.storedSeq >= seq }); err != nil {
		return err
	}
	unstoredCount := 0
	err := f.repos.Update(dids, func(_ int, entry *repotable.Entry, now time.Time) {
		f.repos.FlushEffects(entry, now)
		if entry.UnackedIdentities > 0 {
			unstoredCount++
			f.output.AfterStored(entry, func() { unstoredCount-- })
		}
	})
	if err != nil {
		return err
	}
	f.env.Lock()
	defer f.env.Unlock()
	if startedAt.After(f.identityTime) {
		f.identityTime = startedAt
	}
	return f.env.WaitUntil(ctx, func() bool { return unstoredCount == 0 })
}

// runPeriodicBarriers keeps IdentityTime recent, and starts auditing the hosts that the directory names.
func (f *Follower) runPeriodicBarriers(ctx context.Context) error {
	for {
		if err := f.StoreIdentities(ctx); err == nil {
			accountCounts := f.env.Identities.CountAccountsByHost()
			f.env.WithLock(func() {
				now := time.Now()
				if f.peers.IsSuspended(now) {
					f.peers.RecordLocalDelay(now)
				}
				f.peers.ConfirmedAt = now
				f.peers.UpdateHosts(accountCounts)
			})
		}
		f.env.WithLock(f.env.NotifyProgress) // Repairs also end without a request, when their commits arrive.
		if err := syncutil.Sleep(ctx, env.TickInterval, nil); err != nil {
			return err
		}
	}
}

// initializeDirectoryCursor runs before any input is read, and returns the directory cursor.
func (f *Follower) initializeDirectoryCursor(ctx context.Context) (int64, error) {
	stored, err := f.env.LoadSeq(resumestate.DirectoryCursorKey)
	if err != nil {
		return 0, err
	}
	// The sink may be ahead of the directory replica, for example on a new leader. If it still is after a
	// barrier, the directory has lost entries, and nothing may be applied.
	for {
		if _, err := env.WaitForBarrier(ctx, f.env.Identities.StartBarrier()); err != nil {
			return 0, err
		}
		if stored == nil || *stored <= f.env.Identities.Seq() {
			break
		}
		f.env.Logger.Error("the directory is behind the stored state; no input is applied", "directorySeq", f.env.Identities.Seq(), "storedSeq", *stored)
		if err := syncutil.Sleep(ctx, time.Second, nil); err != nil {
			return 0, err
		}
	}
	if stored != nil {
		if *stored, err = f.findResumeSeq(*stored); err != nil {
			return 0, err
		}
	}
	f.env.Lock()
	defer f.env.Unlock()
	if stored != nil {
		f.storedSeq = *stored
		f.env.NotifyProgress()
		return *stored, nil
	}
	// A sink without the cursor has no heads, so earlier identity changes concern only the subscribers of a
	// predecessor. The first audit of each host finds every account.
	seq := f.env.Identities.Seq()
	if f.predecessor != nil {
		seq = min(seq, f.predecessor.DirectorySeq)
	}
	f.output.Finish(resumestate.Token{Span: f.cursor.OpenSpan(strconv.FormatInt(seq, 10))})
	return seq, nil
}
