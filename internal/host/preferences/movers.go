package preferences

import (
	"encoding/json"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// The standard sequence of a move sends putPreferences before the directory changes, in the same form as an app's
// write. Only the session tells the two apart: a mover has created the copy, or has imported its repository.
// A request with handover.PreferencesTimeHeader declares itself a copy from another host.

// buildMoversKey returns the key of the session IDs of the movers. It is absent for a move that an earlier release began.
func buildMoversKey(did ids.DID) []byte { return append(state.DetailsKey(did), 'S') }

// AddMovers makes change record sessions as movers.
func AddMovers(store *state.Store, change *commit.Change, sessionIDs ...int64) error {
	var movers []int64
	if err := store.ReadJSONRow(buildMoversKey(change.DID), &movers); err != nil {
		return err
	}
	movers = slices.DeleteFunc(movers, func(id int64) bool { return change.Account.FindSession(id) < 0 || slices.Contains(sessionIDs, id) })
	row, err := json.Marshal(append(movers, sessionIDs...))
	change.Set(buildMoversKey(change.DID), row)
	return err
}

// ClearMovers completes an activation.
func ClearMovers(change *commit.Change) { change.Delete(buildMoversKey(change.DID)) }

// checkIsMover refuses an app's write to an incoming copy, which the move may yet replace or abandon.
func (s *service) checkIsMover(r *http.Request, did ids.DID) error {
	row, err := s.Store.ReadRow(buildMoversKey(did))
	if row == nil || r.Header.Get(handover.PreferencesTimeHeader) != "" {
		return err
	}
	var movers []int64
	if err := json.Unmarshal(row, &movers); err != nil || slices.Contains(movers, s.Auth.FindClaims(r).SessionID) {
		return err
	}
	return xrpc.NewError(http.StatusBadRequest, "AccountMigrated",
		"the move of %s to this host is incomplete; write to the host in its DID document, or call importRepo in this session to continue the move", did)
}
