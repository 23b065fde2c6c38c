package identities

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/directoryclient"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/identity"
)

func newHandleNotFound(status int, handle string) error {
	return xrpc.NewError(status, "HandleNotFound", "Unable to resolve handle %.300q", handle)
}

// findHandle returns the DID of the account with a handle, or "". The answer about a .test handle
// is authoritative, so the host gives none outside its own domain.
func (s *Service) findHandle(text string) (ids.DID, error) {
	handle, err := identity.NormalizeHandle(text)
	if err != nil || identity.IsTestHandle(handle) && !strings.HasSuffix(handle, s.HandleDomain) {
		return "", nil // No account has an invalid handle.
	}
	did, err := s.Store.ReadRow(state.HandleKey(handle))
	return ids.DID(did), err
}

func (s *Service) serveHandleDID(w http.ResponseWriter, r *http.Request) error {
	handle := (&url.URL{Host: r.Host}).Hostname()
	did, err := s.findHandle(handle)
	if err != nil {
		return err
	}
	if did == "" {
		return newHandleNotFound(http.StatusNotFound, handle)
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	_, _ = io.WriteString(w, string(did)) // A failure means that the client has disconnected.
	return nil
}

func (s *Service) resolveHandles(w http.ResponseWriter, r *http.Request) error {
	var input identity.ResolveHandlesInput
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	if len(input.Handles) > identity.MaxHandlesPerRequest {
		return xrpc.InvalidRequest("handles has %d items; the limit is %d", len(input.Handles), identity.MaxHandlesPerRequest)
	}
	output := identity.ResolveHandlesOutput{DIDs: make([]ids.DID, len(input.Handles))}
	for index, handle := range input.Handles {
		if err := clientlimit.TakeTurn(r.Context(), scheduler.Delivery); err != nil {
			return err
		}
		var err error
		if output.DIDs[index], err = s.findHandle(handle); err != nil {
			return err
		}
	}
	return xrpc.WriteJSON(w, output)
}

type resolvedHandle struct {
	DID ids.DID `json:"did"`
}

func (s *Service) resolveHandle(w http.ResponseWriter, r *http.Request) error {
	handle, err := identity.NormalizeHandle(r.URL.Query().Get("handle"))
	if err != nil {
		return xrpc.InvalidRequest("handle: %v", err)
	}
	did, err := s.findHandle(handle)
	if err == nil && did == "" && !strings.HasSuffix(handle, s.HandleDomain) {
		did, err = s.resolveOtherHandle(r.Context(), handle)
	}
	if err != nil {
		return err
	}
	if did == "" {
		return newHandleNotFound(http.StatusBadRequest, handle)
	}
	return xrpc.WriteJSON(w, resolvedHandle{did})
}

// resolveOtherHandle asks the view, which has verified the handles of the whole network, or else DNS and HTTPS.
func (s *Service) resolveOtherHandle(ctx context.Context, handle string) (ids.DID, error) {
	ctx, cancel := context.WithTimeout(ctx, directoryclient.Timeout)
	defer cancel()
	var resolved resolvedHandle
	var err error
	if s.viewURL != "" {
		view := xrpc.Client{HTTP: s.Network.HTTP(), BaseURL: s.viewURL}
		err = view.Query(ctx, "com.atproto.identity.resolveHandle", url.Values{"handle": {handle}}, &resolved)
	} else if !identity.IsTestHandle(handle) {
		resolved.DID, err = s.Resolver.ResolveHandle(ctx, handle, "")
	}
	if err != nil && !errors.Is(err, identity.ErrHandleNotFound) && !xrpc.HasErrorName(err, "HandleNotFound", "InvalidRequest") {
		return "", xrpc.Unavailable("resolving the handle %s: %v", handle, err)
	}
	return resolved.DID, nil
}

// updateHandle stores the handle as requested, publishes it, and then makes it the account's. After a failure between
// these steps, reconcile finishes it once the directory has it.
func (s *Service) updateHandle(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct{ Handle string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	return s.changeHandle(r, account, input.Handle)
}

func (s *Service) updateHandleAsAdministrator(w http.ResponseWriter, r *http.Request) error {
	var input struct{ DID, Handle string }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	account, err := s.Store.FindExistingRepo(input.DID)
	if err != nil {
		return err
	}
	return s.withTicket(s.trackOperation(s.withAccountLock(func(_ http.ResponseWriter, r *http.Request, current *state.Repo) error {
		return s.changeHandle(r, current, input.Handle)
	})))(w, r, account)
}

func (s *Service) changeHandle(r *http.Request, account *state.Repo, text string) error {
	resolved, err := s.ResolveIdentity(r.Context(), account.DID)
	if err != nil {
		return err
	}
	handle, release, err := s.ReserveHandle(r.Context(), text, resolved)
	if err != nil {
		return err
	}
	defer release()
	owner := mutation.ByOwner(r, account).AfterAdmission()
	audited := newHandleEntry(account.DID, handle)
	unconfirmed, err := s.readRequestedHandles(account.DID)
	if err != nil {
		return err
	}
	// Only an operation cancels one that is delayed. The document of an account that is moving here gets its handle from
	// the operation that moves it.
	if (resolved.Handle != handle || len(unconfirmed) > 0) && resolved.Host == s.PublicURL {
		err := s.updateDocument(r.Context(), account.DID, owner, func(change *commit.Change, data plc.Data) (plc.Data, error) {
			requested, err := s.readRequestedHandles(change.DID)
			requested = append(requested[max(0, len(requested)-maxRequestedHandles+1):], handle)
			change.Set(buildRequestedHandlesKey(change.DID), []byte(strings.Join(requested, " ")))
			return data.WithHandle(handle), cmp.Or(err, s.Admin.DeferEntry(r, change.Command, audited))
		})
		if err != nil {
			return err
		}
		_, err = s.Mutate(mutation.ByHost(account.DID), func(change *commit.Change) error {
			change.Delete(buildRequestedHandlesKey(change.DID)) // No earlier operation can follow this one.
			return s.setPublishedHandle(change, handle)
		})
		return convertErrorAfterEffect(err)
	}
	_, err = s.Mutate(owner, func(change *commit.Change) error {
		administration.Record(r, change.Command, audited)
		return setHandle(change, handle)
	})
	return err
}

func setHandle(change *commit.Change, handle string) error {
	change.Account.Handle, change.AnnounceIdentity = handle, true
	return nil
}

func newHandleEntry(did ids.DID, handle string) administration.Entry {
	return administration.Entry{Action: "update-handle", Subject: string(did), Detail: handle}
}

// setPublishedHandle also adds the change to the audit log, if an operator has requested it.
func (s *Service) setPublishedHandle(change *commit.Change, handle string) error {
	return cmp.Or(setHandle(change, handle), s.Admin.RecordDeferredEntry(change.Command, newHandleEntry(change.DID, handle)))
}

const maxRequestedHandles = 16

// buildRequestedHandlesKey returns the key of the handles that the host has verified and signed, and that the directory
// has not confirmed.
func buildRequestedHandlesKey(did ids.DID) []byte { return append(state.DetailsKey(did), 'H') }

func (s *Service) readRequestedHandles(did ids.DID) ([]string, error) {
	row, err := s.Store.ReadRow(buildRequestedHandlesKey(did))
	return strings.Fields(string(row)), err
}

// completeHandleChange gives the account the published handle if that was requested here. If another account has taken
// it meanwhile, it publishes the stored one again. It returns the new state.
func (s *Service) completeHandleChange(ctx context.Context, did ids.DID, published string) (*state.Repo, error) {
	account := s.Store.GetRepo(did)
	requested, err := s.readRequestedHandles(did)
	if err != nil || account.Handle == published || !slices.Contains(requested, published) {
		return account, err
	}
	holder, err := s.Store.ReadRow(state.HandleKey(published))
	if err != nil {
		return nil, err
	}
	if holder == nil {
		return s.Mutate(mutation.ByHost(did), func(change *commit.Change) error {
			if change.Current.Handle != account.Handle {
				return state.ErrConflict
			}
			return s.setPublishedHandle(change, published)
		})
	}
	return account, s.updateDocument(ctx, did, mutation.ByHost(did), func(change *commit.Change, data plc.Data) (plc.Data, error) {
		return data.WithHandle(change.Current.Handle), nil
	})
}

// adoptPublishedHandle gives an account the handle that its identity names, if updateHandle would. isSettled is false
// while that handle is taken.
func (s *Service) adoptPublishedHandle(ctx context.Context, did ids.DID) (isSettled bool, err error) {
	releaseAccount, err := s.Locks.Acquire(ctx, string(did))
	if err != nil {
		return false, err
	}
	defer releaseAccount()
	account := s.Store.GetRepo(did)
	if account.IsDeleted() || account.OtherHost() != "" {
		return true, nil
	}
	resolved, err := s.ResolveIdentity(ctx, did)
	if err != nil || resolved.Host != s.PublicURL || resolved.Handle == account.Handle {
		return true, err
	}
	handle, release, err := s.ReserveHandle(ctx, resolved.Handle, resolved)
	if err != nil { // Another domain's failure must not stop the recovery.
		s.Logger.Warn("the account cannot take the handle that its identity names", "did", did, "error", err)
		return !xrpc.HasErrorName(err, "HandleNotAvailable"), nil
	}
	defer release()
	_, err = s.Mutate(mutation.ByHost(did), func(change *commit.Change) error {
		change.IsRecovery = true
		return setHandle(change, handle)
	})
	return true, err
}

// releaseHandleInCycle clears the handle of one of dids if they contain a cycle, in which each identity names the stored
// handle of the next account. adoptPublishedHandle can then settle all of that cycle.
func (s *Service) releaseHandleInCycle(ctx context.Context, dids map[ids.DID]struct{}) (isReleased bool, _ error) {
	holders := make(map[ids.DID]ids.DID)
	for did := range dids {
		resolved, err := s.ResolveIdentity(ctx, did)
		if err != nil && xrpc.ToError(err).Status >= http.StatusInternalServerError {
			return false, err
		}
		if err == nil && resolved.Host == s.PublicURL {
			if holders[did], err = s.findHandle(resolved.Handle); err != nil {
				return false, err
			}
		}
	}
	for did := range holders {
		for range len(holders) { // A path of this length has ended, or is inside a cycle.
			did = holders[did]
		}
		if did != "" && holders[did] != "" && holders[did] != did {
			_, err := s.Mutate(mutation.ByHost(did), func(change *commit.Change) error {
				change.Account.Handle, change.IsRecovery = "", true
				return nil
			})
			return err == nil, err
		}
	}
	return false, nil
}
