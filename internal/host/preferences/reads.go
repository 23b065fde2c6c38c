package preferences

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// Standard apps write back the whole list of preferences without a condition. So each change stores which sessions can
// hold an earlier list, and those may write only after a read that the leader remembers. Forgetting a read costs
// the app another one, and never a change. See journal/bugs/concurrent-preference-changes.md.

const maxPreferenceReaders = 50_000

var errUnreadPreferences = xrpc.NewError(http.StatusBadRequest, "InvalidSwap",
	"another session has changed the preferences since this one read them; call getPreferences, and repeat the change")

// settingsChange describes the last change of an account's preferences other than its private state.
type settingsChange struct {
	ID int64 `json:"id"` // Random.
	// OtherSessionIDs were open at the time, besides that of the writer.
	OtherSessionIDs []int64 `json:"otherSessions,omitempty"`
}

func buildSettingsChangeKey(did ids.DID) []byte { return append(state.DetailsKey(did), "pchange"...) }

type preferenceReader struct {
	did       ids.DID
	sessionID int64
}

// encodeSettings omits the private state, which putPreferences does not replace.
func (p Preferences) encodeSettings() string {
	p.removeItems(privateStateTypes[:])
	encoded, _ := json.Marshal(p) // The items were decoded from JSON.
	return string(encoded)
}

// recordSettingsChange completes a change of the settings by the session of r. If requiresRead is set, it refuses one
// that can undo a change which that session has not read.
func (s *service) recordSettingsChange(r *http.Request, change *commit.Change, requiresRead bool) error {
	key, sessionID := buildSettingsChangeKey(change.DID), s.Auth.FindClaims(r).SessionID
	var last settingsChange
	if err := s.Store.ReadJSONRow(key, &last); err != nil {
		return err
	}
	readID, _ := s.reads.GetIfPresent(preferenceReader{change.DID, sessionID})
	if requiresRead && readID != last.ID && slices.Contains(last.OtherSessionIDs, sessionID) {
		return errUnreadPreferences
	}
	next := settingsChange{ID: rand.Int64()}
	for _, session := range change.Current.Sessions {
		if session.ID != sessionID {
			next.OtherSessionIDs = append(next.OtherSessionIDs, session.ID)
		}
	}
	row, err := json.Marshal(next)
	change.Set(key, row)
	return err
}
