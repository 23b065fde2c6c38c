package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/host/transfer"
)

// exportTimeout bounds the request for one repository, which may be as large as an import.
const exportTimeout = time.Hour

// getViewTimeout returns how long a recovery waits for a view that fails. The wait has a limit, unlike that for a relay,
// because the view may itself be waiting for this host.
func (c *comparison) getViewTimeout() time.Duration {
	for _, revs := range c.missing {
		if revs.proven != 0 {
			return time.Minute
		}
	}
	if c.record.Cause.isKnownOld() {
		return 5 * time.Second
	}
	return 0
}

// readView imports the view's export of each repository that the relays have not brought up to the view's head.
func (c *comparison) readView(ctx context.Context, viewURL string) (lastError error) {
	view := hostapi.NewClient(c.Network.HTTP(), viewURL)
	for accounts, err := range c.Store.IterateRepoPages(pageSize) {
		var heads []hostapi.SignedHead
		if err == nil {
			pageContext, cancel := context.WithTimeout(ctx, pageTimeout)
			heads, err = view.GetHeads(pageContext, listDIDs(accounts))
			cancel()
		}
		if hostapi.IsUnsupported(err) {
			return nil
		} else if err != nil {
			return err
		}
		for index, head := range heads {
			head.Status = cmp.Or(head.StoredStatus, head.Status) // Only this host could confirm it.
			lastError = cmp.Or(errors.Join(c.readViewRepo(ctx, view, accounts[index], head), c.readViewStatus(ctx, head)), lastError)
		}
	}
	return lastError
}

// isHiddenByHost reports whether a view's head has an inactive status that account lacks, and that is not the view's own.
func isHiddenByHost(head hostapi.SignedHead, account *state.Repo) bool {
	return isInactive(head.Head) && !head.IsActiveOnHost && hasOtherStatus(head.Head, account) && !account.IsDeleted()
}

// readViewStatus applies an inactive status that no import has dated. It counts only if the state can lack one. A relay that
// reports the account as active does not refute it, because that relay can be behind the view.
func (c *comparison) readViewStatus(ctx context.Context, head hostapi.SignedHead) error {
	if !c.record.acceptsStatus(0) {
		return nil
	}
	account := c.Store.GetRepo(head.DID)
	if account == nil || !isHiddenByHost(head, account) || head.Rev < account.Rev && head.Status != hostapi.StatusDeleted {
		return nil
	}
	return c.hideAccount(ctx, "view", head.Head)
}

func (c *comparison) readViewRepo(ctx context.Context, view hostapi.Client, account *state.Repo, head hostapi.SignedHead) error {
	if err := c.compareHead(ctx, account, head); err != nil || head.Rev <= getStoredRev(account) {
		return err
	}
	if c.isCurrentHistory(account.Rev) { // An import would drop the commits since the recovery.
		return nil
	}
	mayBeOwn, err := c.mayBeOwnHead(ctx, account, head)
	if !mayBeOwn || err != nil {
		return err
	}
	if account.SigningKey().Defined() { // Only the account itself gets a copy that is unconfirmed, inactive or taken down.
		now := c.Committer.Clock.Now()
		claims := servicetoken.Claims{Issuer: account.DID, Audience: string(account.DID), Method: "com.atproto.sync.getRepo", IssuedAt: now.Unix(), ExpiresAt: now.Add(time.Minute).Unix()}
		if view.XRPC.Token, err = servicetoken.Sign(claims, account.SigningKey()); err != nil {
			return err
		}
	}
	err = c.importExport(ctx, view, account, head)
	if errors.Is(err, commit.ErrNotReplayable) || err != nil && xrpc.ToError(err).Status == http.StatusBadRequest {
		c.Logger.Warn("the view has no usable export of the account", "did", account.DID, "error", err)
		return nil
	}
	return err
}

// mayBeOwnHead reports whether the export of a head that compareHead has taken is worth a request. A view omits the Block of an
// account that this host has hidden. importExport verifies that one too, but notes no proof, so the state must be known to be old.
func (c *comparison) mayBeOwnHead(ctx context.Context, account *state.Repo, head hostapi.SignedHead) (bool, error) {
	if signed, err := repo.DecodeHead(head.Block); err == nil {
		return c.isOwnCommit(ctx, account, &signed.Commit)
	}
	isHidden := !head.Active && head.Status != hostapi.StatusDesynchronized
	return isHidden && c.record.Cause.isKnownOld() && c.missing[account.DID].unsigned >= head.Rev, nil
}

// importExport replaces the repository if a key that isOwnCommit has tried has signed the export, and the account is still
// at its head. An inactive status of the view's head is later than the state too, unless a still later commit exists.
func (c *comparison) importExport(ctx context.Context, view hostapi.Client, account *state.Repo, head hostapi.SignedHead) error {
	var rev ids.TID
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	export, err := view.GetRepo(ctx, account.DID)
	if err != nil {
		return err
	}
	defer export.Close()
	err = transfer.RestoreArchive(ctx, c.Backend, account.DID, export, func(change *commit.Change, checked repo.Checked) error {
		keys := append(listHeldKeys(account), c.directoryKeys[account.DID]...)
		if !isSignedByAny(&checked.Commit, keys) {
			return fmt.Errorf("%w: this host has not signed the export's head", commit.ErrNotReplayable)
		}
		if rev = checked.Commit.Rev; change.Current.Commit != account.Commit {
			return fmt.Errorf("the head of %s has changed during its export", account.DID)
		}
		c.markRequestGap(change, rev)
		change.PublishHead = change.Current.Status() == ""
		if err := acceptOwnCommit(change, checked); err != nil || !isHiddenByHost(head, change.Current) || max(rev, c.missing[account.DID].proven) > head.Rev {
			return err
		}
		change.Account, change.PublishHead = cmp.Or(change.Account, change.Current.Clone()), false
		return applyReportedStatus(change.Account, head.Head)
	})
	if err == nil {
		c.noteRecovered(account.DID, rev)
	}
	return err
}

// markRequestGap takes the last commit whose request IDs are lost. The time until the recovery covers a client's clock lead.
func (c *comparison) markRequestGap(change *commit.Change, lastRev ids.TID) {
	change.MarkRequestGap(state.RequestGap{LastRev: lastRev, End: max(lastRev, ids.NewTID(c.record.StartedAt, 0))})
}
