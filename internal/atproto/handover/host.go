package handover

import (
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Hosting is the State of an account on one host, with what its owner's requests are checked against.
type Hosting struct {
	State
	// IsStatusFrozen is set from when a client has taken the final status for a move until the next activation.
	IsStatusFrozen bool
	// Moves are those that would end this host's authority. Invariant: the State is fenced if there are any.
	Moves []Move
	Rev   ids.TID // The revision of the head, or zero for a placeholder. No transition changes it.
}

func (h Hosting) apply(event Event) (_ Hosting, err error) {
	h.State, err = Transition(h.State, event)
	return h, err
}

// Observe stops writes if the identity names another host or key.
func (h Hosting) Observe(o Observation) (Hosting, error) {
	if o.IsNamed {
		return h, nil
	}
	return h.apply(Departed{Host: h.OtherHost(), HostKey: h.OtherKey()})
}

// Retire deactivates a copy that the identity does not name. A request that is delayed until it does has no effect.
func (h Hosting) Retire(o Observation) (Hosting, error) {
	h, err := h.Observe(o)
	if err != nil || o.IsNamed {
		return h, err
	}
	return h.apply(Deactivated{})
}

// Deactivate hides the account at its owner's request.
func (h Hosting) Deactivate() (Hosting, error) {
	if h.IsStatusFrozen && !h.IsDeactivated() {
		return h, xrpc.NewError(http.StatusBadRequest, "AccountMigrated",
			"the account has moved or is moving, and would stay active at its new host; deactivate it there, or cancel the move first")
	}
	return h.apply(Deactivated{})
}

// maxPendingMoves bounds the row of an account's moves.
const maxPendingMoves = 64

// Fence stops writes for as long as move can take effect.
func (h Hosting) Fence(o Observation, move Move) (Hosting, error) {
	afterMove, err := o.simulate(move)
	if err != nil {
		return h, xrpc.NewError(http.StatusBadRequest, ErrorInvalidMove, "the directory would not accept the operation: %v", err)
	}
	// An earlier move that could nullify this one would discard the new host's writes.
	if err := h.checkNoPendingMove(afterMove); err != nil {
		return h, err
	}
	moves := slices.DeleteFunc(slices.Clone(h.Moves), func(known Move) bool { return known == move || !o.CanTakeEffect(known) })
	if len(moves) >= maxPendingMoves {
		return h, xrpc.NewError(http.StatusBadRequest, ErrorInvalidMove, "%d signed moves can still take effect, and the limit is %d; publish or cancel the last one", len(moves), maxPendingMoves)
	}
	h.Moves = append(moves, move)
	return h.apply(MoveSigned{})
}

// Precondition makes an activation safe against delayed requests. The zero value requires nothing.
type Precondition struct {
	// Operation must be the identity's operation in force.
	Operation cid.CID `json:"expectedOperation,omitzero"`
	// MinRev is the revision of the last copy.
	MinRev ids.TID `json:"minRev,omitzero"`
	// KeepDeactivated only ends the fence: a deactivated account stays so.
	KeepDeactivated bool `json:"keepDeactivated,omitempty"`
}

// Activate lets the host accept writes. namedKey is the account's key that the identity names.
func (h Hosting) Activate(o Observation, namedKey signing.PrivateKey, precondition Precondition) (Hosting, error) {
	if !o.IsNamed {
		return h, xrpc.NewError(http.StatusBadRequest, "IncompatibleDidDoc",
			"the DID document names another host or signing key; publish those of getRecommendedDidCredentials first")
	}
	if expected := precondition.Operation; expected.Defined() && (len(o.History.Operations) == 0 || expected != o.History.Head().CID) {
		return h, xrpc.NewError(http.StatusBadRequest, "InvalidSwap", "expectedOperation=%s is not the identity's latest operation", expected)
	}
	if h.IsFenced() && h.Rev < precondition.MinRev {
		return h, xrpc.NewError(http.StatusBadRequest, ErrorRepoBehind,
			"the repository has revision %s, which is below minRev=%s; import it again", h.Rev, precondition.MinRev)
	}
	if err := h.checkNoPendingMove(o); err != nil {
		return h, err
	}
	return Hosting{State: h.State, Rev: h.Rev}.apply(Activated{Key: namedKey, KeepsDeactivated: precondition.KeepDeactivated})
}

// ShouldRevoke reports whether a host that is asked to activate must first publish an operation that follows the
// head. That cancels the moves of its own key at once, and those of higher keys after plc.RecoveryWindow.
func (h Hosting) ShouldRevoke(o Observation) bool {
	return o.IsNamed && slices.ContainsFunc(h.Moves, func(move Move) bool { return move.Prev == o.History.Head().CID })
}

func (h Hosting) checkNoPendingMove(o Observation) error {
	if index := slices.IndexFunc(h.Moves, o.CanTakeEffect); index >= 0 {
		return newMoveInProgress(h.Moves[index])
	}
	return nil
}
