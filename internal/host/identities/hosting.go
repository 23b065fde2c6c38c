package identities

import (
	"context"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// observeIdentity reads the directory. It also returns the account's key that the identity names together
// with this host, or the undefined key.
func (s *Service) observeIdentity(ctx context.Context, account *state.Repo) (o handover.Observation, key signing.PrivateKey, err error) {
	o.Time = s.Committer.Clock.Now()
	if !account.DID.IsPLC() {
		resolved, err := s.ResolveIdentity(ctx, account.DID)
		key = s.findNamedKey(account.Account, resolved)
		o.IsNamed = key.Defined()
		return o, key, err
	}
	if o.History, err = s.FetchHistory(ctx, account.DID); err != nil {
		return o, key, err
	}
	if data := o.History.Head().Data; s.namesThisHost(data) {
		key = findKey(account.Account, data.SigningKey())
	}
	o.IsNamed = key.Defined()
	return o, key, nil
}

func hasNoCopy(account *state.Repo) bool {
	return account.RevisionFloor == 0 && account.RecordCount == 0
}

func newHosting(account *state.Repo, details state.Details) handover.Hosting {
	hosting := handover.Hosting{State: account.State, IsStatusFrozen: details.IsStatusFrozen, Moves: details.Moves, Rev: account.Rev}
	if hasNoCopy(account) {
		hosting.Rev = 0 // This host signed the empty head itself, so its revision says nothing about a copy.
	}
	return hosting
}

// applyTransition adds a transition of package handover to change.
func (s *Service) applyTransition(change *commit.Change, transition func(handover.Hosting) (handover.Hosting, error)) error {
	details, err := s.Store.ReadDetails(change.DID)
	if err != nil {
		return err
	}
	next, err := transition(newHosting(change.Current, details))
	if err != nil {
		return err
	}
	change.Account.State = next.State
	if slices.Equal(details.Moves, next.Moves) && details.IsStatusFrozen == next.IsStatusFrozen {
		return nil
	}
	details.Moves, details.IsStatusFrozen = next.Moves, next.IsStatusFrozen
	return change.SetDetails(details)
}

// lacksCommits is Store.LacksCommits, and also true if the directory has a move to this host and nothing has been imported
// for it. A restore from before the move leaves that state unless it is from the archive.
func (s *Service) lacksCommits(account *state.Repo, o handover.Observation) (bool, error) {
	isWithoutImport := account.IsFenced() && account.RevisionFloor == 0 && account.OtherHost() != "" && account.OtherHost() != s.PublicURL
	if isWithoutImport && o.IsNamed && account.DID.IsPLC() {
		key := findKey(account.Account, o.History.Head().Data.SigningKey())
		if isRecovery := account.PendingSigningKey().Defined() && key != account.PendingSigningKey(); !isRecovery {
			return true, nil
		}
	}
	return s.Store.LacksCommits(account)
}

// recordMove makes change refuse writes for as long as operation can take effect.
func (s *Service) recordMove(change *commit.Change, o handover.Observation, operation *plc.Operation, freezesStatus bool) error {
	// The new host would take this head for the last one. An account that is taken down can do nothing about that.
	if lacksCommits, err := s.lacksCommits(change.Current, o); err != nil {
		return err
	} else if lacksCommits && !change.Current.Takendown {
		return xrpc.NewError(http.StatusBadRequest, handover.ErrorRepoBehind,
			"this host lost the last commits of %s in a restore; import a later export, or give them up with activateAccount, before the move", change.DID)
	}
	return s.applyTransition(change, func(h handover.Hosting) (handover.Hosting, error) {
		h.IsStatusFrozen = h.IsStatusFrozen || freezesStatus
		return h.Fence(o, handover.Move{Prev: operation.Prev, Signer: o.History.FindSigner(operation)})
	})
}
