package identities

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/ratelimit"
)

// signPLCOperation durably fences the account before it releases an operation that would end this
// host's authority, because the holder can publish it at any time.
func (s *Service) signPLCOperation(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct {
		plc.Data
		Token string `json:"token"`
	}
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if err := s.ConfirmOwner(r, account, input.Token); err != nil {
		return err
	}
	last, err := s.FetchLastOperation(r.Context(), account.DID)
	if err != nil {
		return err
	}
	operation, err := s.signUpdate(account.DID, last, mergeData(last.Data, input.Data))
	if err != nil {
		return err
	}
	if err := s.fenceForOperation(r.Context(), account, operation); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]any{"operation": operation})
}

// mergeData returns current with the fields that are present in changes replaced.
func mergeData(current, changes plc.Data) plc.Data {
	if changes.RotationKeys != nil {
		current.RotationKeys = changes.RotationKeys
	}
	if changes.VerificationMethods != nil {
		current.VerificationMethods = changes.VerificationMethods
	}
	if changes.AlsoKnownAs != nil {
		current.AlsoKnownAs = changes.AlsoKnownAs
	}
	if changes.Services != nil {
		current.Services = changes.Services
	}
	return current
}

func (s *Service) fenceAccount(_ http.ResponseWriter, r *http.Request) error {
	var input handover.FenceInput
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.Operation == nil || !input.DID.IsPLC() {
		return errOperationRequired
	}
	// The limit is per account too, because one new host calls for all the accounts that move to it.
	if err := s.Limits.IdentityChanges.Take(ratelimit.GetClientKey(r)+string(input.DID), 1); err != nil {
		return err
	}
	release, err := s.Locks.Acquire(r.Context(), string(input.DID))
	if err != nil {
		return err
	}
	defer release()
	account, err := s.Store.FindRepo(string(input.DID))
	if err != nil {
		return err
	}
	return s.fenceForOperation(r.Context(), account, input.Operation)
}

var errOperationRequired = xrpc.InvalidRequest("operation is required, and the account must have a did:plc")

// fenceForOperation does nothing for an operation that keeps this host and its key.
func (s *Service) fenceForOperation(ctx context.Context, account *state.Repo, operation *plc.Operation) error {
	if s.namesThisHost(operation.Data) && findKey(account.Account, operation.Data.SigningKey()).Defined() {
		return nil
	}
	o, _, err := s.observeIdentity(ctx, account)
	if err != nil {
		return err
	}
	if operation.CID == o.History.Head().CID {
		_, err := s.reconcile(ctx, account.DID)
		return err
	}
	return s.recordMove(o, handover.Move{Prev: operation.Prev, Signer: o.History.FindSigner(operation)})
}

func (s *Service) deactivateAccount(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input handover.DeactivationInput
	if err := readOptionalJSON(r, &input); err != nil {
		return err
	}
	if input.OnlyIfMoved {
		return s.withAccountLock(s.retireAccount)(w, r, account)
	}
	_, err := s.UpdateAccount(account.DID, func(change *commit.Change) error {
		change.Account.Deactivated = true
		return nil
	})
	return err
}

func (s *Service) retireAccount(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	o, _, err := s.observeIdentity(r.Context(), account)
	if err != nil {
		return err
	}
	_, err = s.UpdateAccount(account.DID, func(change *commit.Change) error {
		return s.applyTransition(change, func(h handover.Hosting) (handover.Hosting, error) { return h.Retire(o), nil })
	})
	return err
}

// AbandonedMoveRetention is how long an account that has begun to move here is kept without a sign-in or a refresh.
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
			if after = string(account.DID); account.Fenced && account.DID.IsPLC() {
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
	o, _, err := s.observeIdentity(ctx, account)
	if err != nil {
		return err
	}
	ancestors := o.History.ListAncestors()
	index := slices.IndexFunc(ancestors, func(accepted plc.AcceptedOperation) bool { return s.namesThisHost(accepted.Data) })
	if index == 0 || index > 0 && now.Sub(ancestors[index-1].CreatedAt) <= plc.RecoveryWindow+handover.MaxClockSkew {
		return nil
	}
	isRecent := func(session state.Session) bool {
		return now.Sub(time.Unix(session.RefreshedAt, 0)) <= AbandonedMoveRetention
	}
	if isArriving := index < 0 || account.RevisionFloor != 0; isArriving && slices.ContainsFunc(account.Sessions, isRecent) {
		return nil
	}
	if head := ancestors[0]; !head.IsTombstone() && account.RecordCount > 0 {
		if err := s.confirmNewerCopy(ctx, account, head.Data.Host()); err != nil {
			return fmt.Errorf("keeping %s, whose new host %.200q shows no newer copy: %w", account.DID, head.Data.Host(), err)
		}
	}
	_, err = s.UpdateAccount(account.DID, func(change *commit.Change) error {
		if change.Current.Version != account.Version {
			return state.ErrConflict
		}
		backend.EraseAccount(change)
		return nil
	})
	return err
}

func (s *Service) confirmNewerCopy(ctx context.Context, account *state.Repo, host string) error {
	hostURL, err := netclient.NormalizeURL(host)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backend.DirectoryTimeout)
	defer cancel()
	client := hostapi.NewClient(s.Network.HTTP(), hostURL)
	status, err := client.GetRepoStatus(ctx, account.DID)
	if err != nil || status.Status == hostapi.StatusDeleted {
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
