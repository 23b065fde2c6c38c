package identities

import (
	"net/http"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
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
	owner := mutation.ByOwner(r, account).AfterAdmission()
	confirmation, err := s.CheckOwner(r, owner, input.Token)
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
	var o handover.Observation
	isMove := s.endsAuthority(account, operation)
	if isMove {
		if o, _, err = s.observeIdentity(r.Context(), account); err != nil {
			return err
		}
	}
	_, err = s.Mutate(owner, func(change *commit.Change) error {
		if err := s.Redeem(change, confirmation); err != nil || !isMove {
			return err
		}
		return s.recordMove(change, o, operation, false)
	})
	if err != nil {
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
	if !s.endsAuthority(account, input.Operation) {
		return nil
	}
	o, _, err := s.observeIdentity(r.Context(), account)
	if err != nil {
		return err
	}
	if input.Operation.CID == o.History.Head().CID {
		_, err = s.reconcile(r.Context(), account.DID)
		return err
	}
	_, err = s.Mutate(mutation.ByCaller(r, account.DID), func(change *commit.Change) error {
		return s.recordMove(change, o, input.Operation, input.FreezeStatus)
	})
	return err
}

// limitCaller limits an unauthenticated caller per account, because one new host calls for all the accounts that move to it.
func (s *Service) limitCaller(r *http.Request, did ids.DID) error {
	return s.Limits.IdentityChanges.Take(ratelimit.GetClientKey(r)+string(did), 1)
}

var errOperationRequired = xrpc.InvalidRequest("operation is required, and the account must have a did:plc")

// endsAuthority is false for an operation that keeps this host and a key of account.
func (s *Service) endsAuthority(account *state.Repo, operation *plc.Operation) bool {
	return !s.namesThisHost(operation.Data) || !findKey(account.Account, operation.Data.SigningKey()).Defined()
}

func (s *Service) deactivateAccount(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input handover.DeactivationInput
	if err := readOptionalJSON(r, &input); err != nil {
		return err
	}
	if input.OnlyIfMoved {
		return s.withTicket(s.withAccountLock(s.retireAccount))(w, r, account)
	}
	_, err := s.Mutate(mutation.ByOwner(r, account), func(change *commit.Change) error {
		change.IsDeactivation = true
		return s.applyTransition(change, handover.Hosting.Deactivate)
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
	_, err = s.Mutate(mutation.ByHost(account.DID), func(change *commit.Change) error {
		return s.applyTransition(change, func(h handover.Hosting) (handover.Hosting, error) { return h.Retire(o) })
	})
	return err
}
