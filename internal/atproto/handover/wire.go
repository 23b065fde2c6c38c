package handover

import (
	"context"
	"errors"
	"net/http"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// MethodFenceAccount is the procedure of Hosting.Fence. It takes no token, because whoever has the operation could publish it.
const MethodFenceAccount = "social.mumble.server.fenceAccount"

// FenceInput is the input of MethodFenceAccount.
type FenceInput struct {
	DID       ids.DID        `json:"did"`
	Operation *plc.Operation `json:"operation"`
	// FreezeStatus sets Hosting.IsStatusFrozen, so that the status which the client reads next is final. Standard tools
	// deactivate the account during a move, so the new host does not set it.
	FreezeStatus bool `json:"freezeStatus,omitempty"`
}

// ExpectedVersionHeader makes importRepo, putPreferences or signPlcOperation fail with InvalidSwap unless it equals the
// migrationVersion of checkAccountStatus. Each such request and each activation advances that, so a delayed one has no effect.
// A write of records is checked too, and does not advance it.
const ExpectedVersionHeader = "Mumble-Expected-Version"

// PreferencesTimeHeader is the RFC 3339 time at which the input of putPreferences was downloaded from another host. The
// default is the present. checkAccountStatus returns it as preferencesTime.
const PreferencesTimeHeader = "Mumble-Preferences-Time"

// DeactivationInput extends the input of com.atproto.server.deactivateAccount.
type DeactivationInput struct {
	// OnlyIfMoved selects Hosting.Retire.
	OnlyIfMoved bool `json:"onlyIfMoved,omitempty"`
}

// Names of the errors of a Hosting.
const (
	ErrorInvalidMove    = "InvalidMove"
	ErrorMoveInProgress = "MoveInProgress"
	ErrorRepoBehind     = "RepoBehind"
)

// RequestFence tells a host of a signed move. isFenced is false, without an error, if the host lacks the method.
func RequestFence(ctx context.Context, host xrpc.Client, input FenceInput) (isFenced bool, err error) {
	err = host.Procedure(ctx, MethodFenceAccount, input, nil)
	if hostapi.IsUnsupported(err) && !xrpc.HasErrorName(err, ErrorInvalidMove, ErrorMoveInProgress) {
		return false, nil
	}
	return err == nil, err
}

func newMoveInProgress(move Move) error {
	err := xrpc.NewError(http.StatusBadRequest, ErrorMoveInProgress,
		"a move that %s signed with prev=%s can still take effect; complete it, or cancel it with `mumble account migrate --abort`; "+
			"without that key, it expires 72 hours after the first call of activateAccount", move.Signer, move.Prev)
	err.Fields = map[string]any{"prev": move.Prev.String(), "signer": move.Signer}
	return err
}

// FindPendingMove returns the move that an ErrorMoveInProgress names.
func FindPendingMove(err error) (move Move, found bool) {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	if !isResponse || response.Name != ErrorMoveInProgress {
		return move, false
	}
	prev, _ := response.Fields["prev"].(string)
	move.Signer, _ = response.Fields["signer"].(string)
	move.Prev, err = cid.Parse(prev)
	return move, err == nil
}

// SuccessorHeader lets an account's new host read the copy on the former one, which is no longer public. Its value is a
// service token for the former host and SuccessorMethod, signed with the key that the identity now names.
const SuccessorHeader = "Mumble-Successor-Token"

// SuccessorMethod is a method for which no session can obtain a service token.
const SuccessorMethod = "com.atproto.server.activateAccount"
