package identities

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

// AbandonedMoveRetention is how long an account that has begun to move here is kept without a change, a sign-in or a refresh.
const AbandonedMoveRetention = 30 * 24 * time.Hour

// EraseDepartedAccounts deletes each account that has moved away, once the move can no longer be nullified, and
// each whose move to this host was abandoned. The current host must show a revision that is at least this host's.
// It must run on the leader.
func (s *Service) EraseDepartedAccounts(ctx context.Context, now time.Time) (lastError error) {
	const pageSize = 1000
	for after := ""; ctx.Err() == nil; {
		page, err := s.Store.ListRepos(after, pageSize)
		if err != nil || len(page) == 0 {
			return cmp.Or(err, lastError)
		}
		for _, account := range page {
			if after = string(account.DID); account.IsFenced() {
				lastError = cmp.Or(s.eraseIfDeparted(ctx, account.DID, now), lastError)
			}
		}
	}
	return ctx.Err()
}

func (s *Service) eraseIfDeparted(ctx context.Context, did ids.DID, now time.Time) error {
	release, err := s.Locks.Acquire(ctx, string(did))
	if err != nil {
		return err
	}
	defer release()
	account := s.Store.GetRepo(did)
	isErasable := s.isPLCCopyErasable
	if !did.IsPLC() {
		isErasable = s.isWebCopyErasable
	}
	if mayErase, err := isErasable(ctx, account, now); err != nil || !mayErase {
		return err
	}
	_, err = s.Mutate(mutation.ByHost(account.DID), func(change *commit.Change) error {
		if change.Current.Version != account.Version || change.Current.Commit != account.Commit {
			return state.ErrConflict
		}
		return s.DeleteAccount(change)
	})
	return err
}

func (s *Service) isPLCCopyErasable(ctx context.Context, account *state.Repo, now time.Time) (bool, error) {
	history, err := s.FetchHistory(ctx, account.DID)
	if err != nil {
		return false, err
	}
	ancestors := history.ListAncestors()
	// Only this host can sign with its keys, whatever URL the identity has for it.
	index := slices.IndexFunc(ancestors, func(accepted plc.AcceptedOperation) bool {
		return s.namesThisHost(accepted.Data) || findKey(account.Account, accepted.Data.SigningKey()).Defined()
	})
	if index == 0 || index > 0 && now.Sub(ancestors[index-1].CreatedAt) <= plc.RecoveryWindow+handover.MaxClockSkew {
		return false, nil
	}
	isExpired, err := s.hasExpired(account, index > 0, now)
	if head := ancestors[0]; isExpired && !head.IsTombstone() && account.RecordCount > 0 {
		err = s.confirmNewerCopy(ctx, account, head.Data.Host())
	}
	return isExpired, err
}

// isWebCopyErasable dates the move by the account's last change, which is at least that of recordDeparture. No change of a did:web is final,
// so the copy is kept for AbandonedMoveRetention.
func (s *Service) isWebCopyErasable(ctx context.Context, account *state.Repo, now time.Time) (bool, error) {
	changedAt, err := s.Store.ReadChangeTime(account.DID)
	if err != nil || changedAt == 0 || now.Sub(changedAt.Time()) <= AbandonedMoveRetention || account.OtherHost() == "" || account.OtherHost() == s.PublicURL {
		return false, err
	}
	if isExpired, err := s.hasExpired(account, account.HasDeparted(), now); !isExpired {
		return false, err
	}
	resolved, err := s.ResolveIdentity(ctx, account.DID)
	if err != nil || resolved.Host != account.OtherHost() || findKey(account.Account, resolved.SigningKey.DIDKey()).Defined() {
		return false, err
	}
	if s.hasPlaceholderHead(account) {
		return true, nil
	}
	return true, s.confirmNewerCopy(ctx, account, resolved.Host)
}

// hasExpired reports whether nobody is moving the account here. wasHosted means that its identity once named this host.
func (s *Service) hasExpired(account *state.Repo, wasHosted bool, now time.Time) (bool, error) {
	changedAt, err := s.Store.ReadChangeTime(account.DID)
	if err != nil {
		return false, err
	}
	if isArriving := !wasHosted || account.RevisionFloor != 0 || s.hasPlaceholderHead(account); isArriving {
		isRecent := func(session state.Session) bool {
			return now.Sub(time.Unix(session.RefreshedAt, 0)) <= AbandonedMoveRetention
		}
		isKnown := changedAt != 0 || len(account.Sessions) > 0 // Format 2 has no change times.
		return isKnown && now.Sub(changedAt.Time()) > AbandonedMoveRetention && !slices.ContainsFunc(account.Sessions, isRecent), nil
	}
	// A return starts with a sign-in. A refresh says nothing, since apps keep their old sessions.
	return !slices.ContainsFunc(account.Sessions, func(session state.Session) bool {
		return session.RefreshCount == 0 && session.RefreshedAt > changedAt.Time().Unix() && now.Sub(time.Unix(session.RefreshedAt, 0)) <= returnTimeout
	}), nil
}

// returnTimeout is how long after a sign-in a departed account is kept, for its import.
const returnTimeout = 24 * time.Hour

func (s *Service) confirmNewerCopy(ctx context.Context, account *state.Repo, host string) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("keeping %s, whose new host %.200q shows no newer copy: %w", account.DID, host, err)
		}
	}()
	hostURL, err := netclient.NormalizeURL(host)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, directoryclient.Timeout)
	defer cancel()
	client := hostapi.NewClient(s.Network.HTTP(), hostURL)
	status, err := client.GetRepoStatus(ctx, account.DID)
	// An outdated did:web document can name a former host, which has erased its own copy.
	if err != nil || status.Status == hostapi.StatusDeleted && account.DID.IsPLC() {
		return err
	}
	if !status.Active || status.Rev < account.Rev {
		return fmt.Errorf("it has status %.40q and revision %s, expected at least %s", status.Status, status.Rev, account.Rev)
	}
	var description struct{ Collections []string }
	err = client.XRPC.Query(ctx, "com.atproto.repo.describeRepo", url.Values{"repo": {string(account.DID)}}, &description)
	if err == nil && len(description.Collections) == 0 {
		err = fmt.Errorf("its repository is empty, and this host's has %d records", account.RecordCount)
	}
	return err
}
