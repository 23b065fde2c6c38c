package identities

import (
	"cmp"
	"net/http"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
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
	confirmation, err := s.CheckOwner(r, account, input.Token)
	if err != nil {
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
	if err := s.fenceForOperation(r, account, operation, false); err != nil {
		return err
	}
	if err := s.RedeemAlone(r, confirmation); err != nil {
		return convertErrorAfterEffect(err)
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
	if err := s.limitCaller(r, input.DID); err != nil {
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
	return s.fenceForOperation(r, account, input.Operation, input.FreezeStatus)
}

// limitCaller limits an unauthenticated caller per account, because one new host calls for all the accounts that move to it.
func (s *Service) limitCaller(r *http.Request, did ids.DID) error {
	return s.Limits.IdentityChanges.Take(ratelimit.GetClientKey(r)+string(did), 1)
}

var errOperationRequired = xrpc.InvalidRequest("operation is required, and the account must have a did:plc")

// fenceForOperation does nothing for an operation that keeps this host and its key.
func (s *Service) fenceForOperation(r *http.Request, account *state.Repo, operation *plc.Operation, freezesStatus bool) error {
	ctx := r.Context()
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
	return s.recordMove(r, o, handover.Move{Prev: operation.Prev, Signer: o.History.FindSigner(operation)}, freezesStatus)
}

func (s *Service) deactivateAccount(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input handover.DeactivationInput
	if err := readOptionalJSON(r, &input); err != nil {
		return err
	}
	if input.OnlyIfMoved {
		return s.withTicket(s.withAccountLock(s.retireAccount))(w, r, account)
	}
	_, err := s.UpdateAsOwner(r, account, func(change *commit.Change) error {
		change.IsDeactivation = true
		return cmp.Or(s.CheckNotOvertaken(r, change.Current), s.applyTransition(change, handover.Hosting.Deactivate))
	})
	return err
}

func (s *Service) retireAccount(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	o, _, err := s.observeIdentity(r.Context(), account)
	if err != nil {
		return err
	}
	if !o.IsNamed { // A return can begin before the Watcher has recorded the departure.
		if _, err := s.reconcile(r.Context(), account.DID); err != nil {
			return err
		}
	}
	_, err = s.UpdateAccount(account.DID, func(change *commit.Change) error {
		return s.applyTransition(change, func(h handover.Hosting) (handover.Hosting, error) { return h.Retire(o) })
	})
	return err
}
