package reposync

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/repostate"
)

const (
	// A host whose unresolved accounts exceed a limit is listed completely again instead.
	maxUnresolvedAccounts     = 64 << 10
	maxHostUnresolvedAccounts = 4096
	maxResolutionDelay        = time.Minute
)

// errOtherHost is the cause for a listed did:web whose document, which may come from a cache, names another host.
var errOtherHost = errors.New("the document names another host")

// unresolvedAccount is an account that a host has listed while its identity was unavailable: its did:web document
// could not be fetched, or the directory did not have its sign-up yet.
type unresolvedAccount struct {
	hostID       repostate.HostID
	isStored     bool
	isAbsent     bool             // The last attempt showed that it has no document, or one that names another host.
	otherHostID  repostate.HostID // The last other host that was asked for it.
	failureCount int
	retryAt      time.Time
}

// unresolvedTable holds those accounts until their identity arrives, because no listing repeats them. core.mu guards it.
type unresolvedTable struct {
	*core
	accounts   map[ids.DID]*unresolvedAccount
	hostCounts map[repostate.HostID]int
}

func (t *unresolvedTable) load() error {
	return t.scanCheckpoint(unresolvedPrefix, func(name string, value []byte) error {
		hostID, err := strconv.ParseUint(string(value), 10, 64)
		did := ids.DID(name)
		if err != nil || !t.config.Slots.Contains(did.Slot()) {
			return err
		}
		head, err := t.loadHead(did)
		t.accounts[did] = &unresolvedAccount{hostID: repostate.HostID(hostID), isStored: head.Exists()}
		t.hostCounts[repostate.HostID(hostID)]++
		return err
	})
}

// addAccount stores an account of a listing no later than the cursor of span, and reports whether there is room for it.
func (t *unresolvedTable) addAccount(did ids.DID, h *host, isStored bool, cause error, span *cursorSpan) bool {
	if t.accounts[did] != nil {
		return true
	}
	if len(t.accounts) >= maxUnresolvedAccounts || t.hostCounts[h.id] >= maxHostUnresolvedAccounts {
		return false
	}
	t.accounts[did] = &unresolvedAccount{hostID: h.id, isStored: isStored, isAbsent: isIdentityAbsent(cause) || errors.Is(cause, errOtherHost)}
	t.hostCounts[h.id]++
	row := repostate.CheckpointEntry{Key: unresolvedPrefix + string(did), Value: strconv.AppendUint(nil, uint64(h.id), 10)}
	t.output.queueOutput(&outputItem{entry: &repoEntry{}, checkpoint: row, receipt: span.newReceipt()}, true)
	return true
}

// resumeAccount replaces the entry's row, if it has one, by a repair. Its identity has just been confirmed.
func (t *unresolvedTable) resumeAccount(entry *repoEntry, now time.Time) {
	account, hostID := t.accounts[entry.DID], repostate.NewHostID(entry.Identity.Host)
	if account == nil {
		return
	}
	// Only the document of a stored did:web is fetched periodically.
	isRetained := !entry.DID.IsPLC() && !entry.Head.Exists() && hostID != account.hostID
	if isRetained {
		if account.isAbsent = true; account.otherHostID == hostID {
			return
		}
		account.otherHostID = hostID
	}
	if t.hosts.findHost(entry.GetHostURL()) != nil && !entry.Head.Exists() {
		t.readiness.accounts[entry.DID] = struct{}{}
	}
	entry.RequestCheck(now, true)
	if t.flushEffects(entry, now); !isRetained {
		t.removeAccount(entry.DID)
	}
}

// forgetDeleted removes an account that the host which listed it now lists as deleted.
func (t *unresolvedTable) forgetDeleted(did ids.DID, h *host) {
	if account := t.accounts[did]; account != nil && account.hostID == h.id {
		t.removeAccount(did)
	}
}

func (t *unresolvedTable) removeAccount(did ids.DID) {
	hostID := t.accounts[did].hostID
	delete(t.accounts, did)
	if t.hostCounts[hostID]--; t.hostCounts[hostID] == 0 {
		delete(t.hostCounts, hostID)
	}
	t.output.queueAfterAll(repostate.CheckpointEntry{Key: unresolvedPrefix + string(did)}, nil)
}

func (t *unresolvedTable) runRetries(ctx context.Context) error {
	for {
		due := t.selectDue(time.Now())
		failures, err := t.directory.resolveWebDIDs(ctx, due)
		if err != nil {
			return err
		}
		t.withLock(func() {
			for did, cause := range failures {
				if account := t.accounts[did]; account != nil {
					account.isAbsent = isIdentityAbsent(cause)
				}
			}
		})
		resolved := slices.DeleteFunc(due, func(did ids.DID) bool { return failures[did] != nil })
		err = t.updateRepos(resolved, func(_ int, entry *repoEntry, now time.Time) { t.resumeAccount(entry, now) })
		if err := cmp.Or(err, syncutil.Sleep(ctx, t.config.AuditInterval, nil)); err != nil {
			return err
		}
	}
}

// selectDue counts the attempts that it returns as failed.
func (t *unresolvedTable) selectDue(now time.Time) (due []ids.DID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for did, account := range t.accounts {
		if !now.Before(account.retryAt) && len(due) < markerPageSize {
			account.retryAt = now.Add(syncutil.ComputeRetryDelay(account.failureCount, maxResolutionDelay))
			account.failureCount++
			due = append(due, did)
		}
	}
	return due
}
