package directory

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
)

// A directory whose state may be old, and which its archive has not completed, answers nothing until its leader has
// read every registered copy of the log to its end. That is the same after a restore, an old disk or a rebuild.
// Only a directory that merely cannot prove its disks current, as after a reboot, gives up on self-registered copies.

const (
	statePollInterval = 20 * time.Millisecond
	copyRetryDelay    = 250 * time.Millisecond
	// recoveryQuietPeriod is how long the log must not have grown before a recovery ends. In that time, the running
	// replicas that are ahead of every copy return their newest entries, and unknown relays register.
	recoveryQuietPeriod          = 2 * time.Second
	recoveryWarningInterval      = 10 * time.Second
	defaultRegisteredCopyTimeout = 30 * time.Second
	// maxRegisteredCopyReads bounds the memory of the pages from self-registered copies.
	maxRegisteredCopyReads = 64
	maxReportedCopies      = 16
	// A replica waits only briefly for a recovery, because the refusal tells it to contribute.
	maxRecoveryWait, maxReplicaRecoveryWait = 5 * time.Second, 50 * time.Millisecond
)

// recoveryProgress is the leader's record of the copies that it reads.
type recoveryProgress struct {
	mutex   sync.Mutex
	awaited map[string]string // Why each unfinished copy is, by URL.
	// isRestoring says that verified entries are being appended. That time is the directory's own, not a copy's.
	isRestoring atomic.Bool
	// keyConflict and silentRelay say why the directory generates no key, or are nil.
	keyConflict, silentRelay atomic.Pointer[string]
}

func (p *recoveryProgress) listAwaited() map[string]string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.awaited)
}

// setAwaited marks the copy at url as finished if reason is empty.
func (p *recoveryProgress) setAwaited(url, reason string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.awaited[url] = reason; reason == "" {
		delete(p.awaited, url)
	}
}

// isCurrent reports whether the group's state may be used for answers. Check it before a read barrier.
func (d *Directory) isCurrent() bool {
	return d.Continuity() == replication.StateCurrent &&
		(d.FormatVersion() < signedLogVersion || d.machine.signer.Load() != nil && !d.machine.isRebuilding.Load())
}

// waitUntilCurrent returns the error plc.ErrorRecovering after timeout.
func (d *Directory) waitUntilCurrent(ctx context.Context, timeout time.Duration) error {
	if d.isCurrent() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if d.pollUntil(ctx, d.isCurrent) != nil {
		return d.newRecoveringError()
	}
	return nil
}

func (d *Directory) newRecoveringError() error {
	headSeq, err := d.getHeadSeq()
	if err != nil {
		return err
	}
	failure := xrpc.Unavailable("the directory's state may be old; it is at seq %d, and catches up from the copies of its log", headSeq)
	failure.Name, failure.Fields = plc.ErrorRecovering, map[string]any{"seq": headSeq}
	awaited := d.recovery.listAwaited()
	if conflict := cmp.Or(d.recovery.keyConflict.Load(), d.recovery.silentRelay.Load()); conflict != nil {
		failure.Message = *conflict
	}
	for index, url := range slices.Sorted(maps.Keys(awaited)) {
		if index == maxReportedCopies {
			failure.Message += fmt.Sprintf("; and for %d more, unless --relay names the copies that count", len(awaited)-index)
			break
		}
		failure.Message += fmt.Sprintf("; waiting for %s (%.200s), unless `mumble log-copy remove` gives it up", url, awaited[url])
	}
	return failure
}

// pollUntil fails only if ctx ends.
func (d *Directory) pollUntil(ctx context.Context, condition func() bool) error {
	for {
		applied := d.machine.getAppliedChannel()
		if condition() {
			return nil
		}
		select {
		case <-applied:
		case <-time.After(statePollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// lead runs while this member is the leader. A proposal fails only once that has ended.
func (d *Directory) lead(ctx context.Context) error {
	if err := d.startTimestamps(ctx); err != nil {
		return err
	}
	if err := d.establishState(ctx); err != nil {
		return err
	}
	if err := d.runWitnesses(ctx); err != nil {
		return err
	}
	<-ctx.Done() // Submissions are accepted while ctx lasts.
	return nil
}

// establishState returns once the log has a key and is current.
func (d *Directory) establishState(ctx context.Context) error {
	if d.machine.signer.Load() == nil {
		// An unsigned log has no copies. It is signed once every member has been upgraded.
		if d.FormatVersion() < signedLogVersion {
			if err := d.ConfirmCurrent(ctx); err != nil {
				return err
			}
		}
		if err := d.pollUntil(ctx, func() bool { return d.FormatVersion() >= signedLogVersion }); err != nil {
			return err
		}
		if d.config.RebuildKey == nil {
			return d.generateKey(ctx)
		}
		if err := d.proposeUntilArchived(ctx, &command{KeySeed: d.config.RebuildKey.Seed, StartsRebuild: true}); err != nil {
			return err
		}
	}
	if d.isCurrent() {
		return nil
	}
	if d.hasWholeLog(ctx) {
		return d.ConfirmCurrent(ctx)
	}
	if err := d.catchUp(ctx); err != nil {
		return err
	}
	if err := d.propose(ctx, &command{EndsRebuild: true}); err != nil {
		return err
	}
	return d.ConfirmCurrent(ctx)
}

// hasWholeLog reports whether the archive has restored every entry that the directory ever served. Silent relays are
// not waited for. One that answers can still show that the archive itself is an old copy. After any restore to a point in
// time, the archive may lack what that has given up, because the catch-up may not have ended.
func (d *Directory) hasWholeLog(ctx context.Context) bool {
	restoration := d.GetRestoration()
	if d.Continuity() != replication.StateRestored || !restoration.IsFromArchive || d.GetPointInTimeIncarnation() != 0 || d.machine.isRebuilding.Load() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryQuietPeriod)
	defer cancel()
	return !d.hasLongerCopy(ctx)
}

// catchUp returns once every copy has been read to its end, has been removed, or has exceeded Config.RegisteredCopyTimeout.
func (d *Directory) catchUp(ctx context.Context) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	isStarted, registeredReads := make(map[string]bool), semaphore.NewWeighted(maxRegisteredCopyReads)
	hasLostState := d.Continuity() == replication.StateRestored || d.machine.isRebuilding.Load()
	var lastSeq int64
	for grownAt, warnedAt := time.Now(), time.Now(); syncutil.Sleep(ctx, statePollInterval, nil) == nil; {
		awaited := d.recovery.listAwaited() // Read first: a finished copy has registered the copies that it lists.
		urls, err := d.listCopies(math.MaxInt)
		if err != nil {
			return err
		}
		isFinished := true
		isOverdue := !hasLostState && time.Since(grownAt) > cmp.Or(d.config.RegisteredCopyTimeout, defaultRegisteredCopyTimeout)
		var skippedURLs []string
		for _, url := range urls {
			isConfigured := slices.Contains(d.config.RelayURLs, url)
			if !isStarted[url] {
				isStarted[url], awaited[url] = true, "no response yet"
				d.recovery.setAwaited(url, awaited[url])
				reads := registeredReads
				if isConfigured {
					reads = semaphore.NewWeighted(1)
				}
				readers.Go(func() { d.readCopyWithRetries(ctx, url, reads) })
			}
			if awaited[url] != "" && isOverdue && !isConfigured {
				skippedURLs = append(skippedURLs, url)
			} else if awaited[url] != "" {
				isFinished = false
			}
		}
		isRestoring := d.recovery.isRestoring.Load() // Read first: once it has ended, the log has grown.
		headSeq, err := d.getHeadSeq()
		if headSeq != lastSeq || isRestoring {
			lastSeq, grownAt = headSeq, time.Now()
		}
		if err != nil || isFinished && time.Since(grownAt) > recoveryQuietPeriod {
			if len(skippedURLs) > 0 {
				d.node.Logger.Warn("the directory answers without some registered copies; name the relays that count with --relay",
					"copyCount", len(skippedURLs), "firstCopy", skippedURLs[0])
			}
			return err
		}
		if time.Since(warnedAt) > recoveryWarningInterval {
			warnedAt = time.Now()
			d.node.Logger.Warn("the directory does not answer yet", "reason", d.newRecoveringError())
		}
	}
	return ctx.Err()
}

func (d *Directory) readCopyWithRetries(ctx context.Context, url string, reads *semaphore.Weighted) {
	read := func() error {
		if err := reads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer reads.Release(1)
		return d.readCopy(ctx, url)
	}
	for err := read(); err != nil; err = read() {
		if d.recovery.setAwaited(url, err.Error()); syncutil.Sleep(ctx, copyRetryDelay, nil) != nil {
			break
		}
	}
	d.recovery.setAwaited(url, "")
}

// readCopy restores the entries of one copy, and registers the other copies that it lists.
func (d *Directory) readCopy(ctx context.Context, url string) error {
	for {
		page, err := d.fetchCopyPage(ctx, url)
		if err != nil {
			return err
		}
		if len(page.Lines) == 0 {
			return d.registerListedCopies(ctx, url)
		}
		if err := d.restoreEntries(ctx, plc.SignedEntries{Lines: page.Lines, Checkpoint: page.Checkpoint}); err != nil {
			return err
		}
		d.recovery.setAwaited(url, fmt.Sprintf("reading up to seq %d", page.HeadSeq))
	}
}

func (d *Directory) registerListedCopies(ctx context.Context, url string) error {
	ctx, cancel := context.WithTimeout(ctx, copyPageTimeout)
	defer cancel()
	list, err := d.newCopyClient(url).FetchCopyList(ctx)
	if err != nil {
		return err
	}
	urls, _ := list.VerifyURLs(d.machine.signer.Load().Key) // A list under another key names no copy of this log.
	if len(urls) == 0 {
		return nil
	}
	return d.propose(ctx, &command{ListedCopies: urls})
}
