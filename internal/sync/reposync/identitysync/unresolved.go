package identitysync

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
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/output"
	"mumble.social/mumble/internal/sync/reposync/peer"
	"mumble.social/mumble/internal/sync/reposync/repotable"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

const (
	// A host whose unresolved accounts exceed a limit is listed completely again instead.
	maxUnresolvedAccounts     = 64 << 10
	maxHostUnresolvedAccounts = 4096
	maxResolutionDelay        = time.Minute
)

// ErrOtherHost is the cause for a listed did:web whose document, which may come from a cache, names another host.
var ErrOtherHost = errors.New("the document names another host")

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

// unresolvedTable holds those accounts until their identity arrives, because no listing repeats them. The engine's mutex guards it.
type unresolvedTable struct {
	env        *env.Env
	peers      *peer.Table
	repos      *repotable.Table
	output     *output.Writer
	directory  *Follower
	accounts   map[ids.DID]*unresolvedAccount
	hostCounts map[repostate.HostID]int
}

// MarkStored records that the output has an identity of did.
func (t *unresolvedTable) MarkStored(did ids.DID) {
	if account := t.accounts[did]; account != nil {
		account.isStored = true
	}
}

// ListUnconfirmed yields the accounts that may exist, and are not stored.
func (t *unresolvedTable) ListUnconfirmed(yield func(ids.DID) bool) {
	for did, account := range t.accounts {
		if !account.isStored && !account.isAbsent && !yield(did) {
			return
		}
	}
}

// ListAccounts yields every account, with the host that has listed it.
func (t *unresolvedTable) ListAccounts(yield func(ids.DID, repostate.HostID) bool) {
	for did, account := range t.accounts {
		if !yield(did, account.hostID) {
			return
		}
	}
}

func (t *unresolvedTable) load() error {
	return t.env.ScanResumeState(resumestate.UnresolvedPrefix, func(name string, value []byte) error {
		hostID, err := strconv.ParseUint(string(value), 10, 64)
		did := ids.DID(name)
		if err != nil || !t.env.Slots.Contains(did.Slot()) {
			return err
		}
		head, err := t.env.LoadHead(did)
		t.accounts[did] = &unresolvedAccount{hostID: repostate.HostID(hostID), isStored: head.Exists()}
		t.hostCounts[repostate.HostID(hostID)]++
		return err
	})
}

// AddAccount stores an account of a listing no later than the cursor of span, and reports whether there is room for it.
func (t *unresolvedTable) AddAccount(did ids.DID, h *peer.Host, isStored bool, cause error, span *resumestate.Span) bool {
	if t.accounts[did] != nil {
		return true
	}
	if len(t.accounts) >= maxUnresolvedAccounts || t.hostCounts[h.ID] >= maxHostUnresolvedAccounts {
		return false
	}
	t.accounts[did] = &unresolvedAccount{hostID: h.ID, isStored: isStored, isAbsent: isIdentityAbsent(cause) || errors.Is(cause, ErrOtherHost)}
	t.hostCounts[h.ID]++
	row := repostate.ResumeStateEntry{Key: resumestate.UnresolvedPrefix + string(did), Value: strconv.AppendUint(nil, uint64(h.ID), 10)}
	t.output.FinishAfterAll(row, span.NewToken())
	return true
}

// resumeAccount replaces the entry's row, if it has one, by a repair. Its identity has just been confirmed.
func (t *unresolvedTable) resumeAccount(entry *repotable.Entry, now time.Time) {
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
	if t.peers.FindHost(entry.GetHostURL()) != nil && !entry.Head.Exists() {
		t.repos.Unconfirmed[entry.DID] = struct{}{}
	}
	entry.RequestCheck(now, true)
	if t.repos.FlushEffects(entry, now); !isRetained {
		t.removeAccount(entry.DID)
	}
}

// ForgetDeleted removes an account that the host which listed it now lists as deleted.
func (t *unresolvedTable) ForgetDeleted(did ids.DID, h *peer.Host) {
	if account := t.accounts[did]; account != nil && account.hostID == h.ID {
		t.removeAccount(did)
	}
}

func (t *unresolvedTable) removeAccount(did ids.DID) {
	hostID := t.accounts[did].hostID
	delete(t.accounts, did)
	if t.hostCounts[hostID]--; t.hostCounts[hostID] == 0 {
		delete(t.hostCounts, hostID)
	}
	t.output.QueueAfterAll(repostate.ResumeStateEntry{Key: resumestate.UnresolvedPrefix + string(did)}, nil)
}

func (t *unresolvedTable) runRetries(ctx context.Context) error {
	for {
		if err := cmp.Or(t.resolveAccounts(ctx, t.selectDue(time.Now())), syncutil.Sleep(ctx, t.env.AuditInterval, nil)); err != nil {
			return err
		}
	}
}

func (t *unresolvedTable) resolveAccounts(ctx context.Context, dids []ids.DID) error {
	defer t.directory.RetainWebDIDs(dids)()
	failures, err := t.directory.ResolveWebDIDs(ctx, dids)
	if err != nil {
		return err
	}
	t.env.WithLock(func() {
		for did, cause := range failures {
			if account := t.accounts[did]; account != nil {
				account.isAbsent = isIdentityAbsent(cause)
			}
		}
	})
	resolved := slices.DeleteFunc(dids, func(did ids.DID) bool { return failures[did] != nil })
	return t.repos.Update(resolved, func(_ int, entry *repotable.Entry, now time.Time) { t.resumeAccount(entry, now) })
}

// selectDue counts the attempts that it returns as failed.
func (t *unresolvedTable) selectDue(now time.Time) (due []ids.DID) {
	t.env.Lock()
	defer t.env.Unlock()
	for did, account := range t.accounts {
		if !now.Before(account.retryAt) && len(due) < env.MarkerPageSize {
			account.retryAt = now.Add(syncutil.ComputeRetryDelay(account.failureCount, maxResolutionDelay))
			account.failureCount++
			due = append(due, did)
		}
	}
	return due
}
