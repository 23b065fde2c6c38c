package preferences

import (
	"bytes"
	"cmp"
	"encoding/json"
	"net/http"
	"slices"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

type service struct {
	*backend.Backend
	// reads has the settingsChange.ID at each session's last read.
	reads *otter.Cache[preferenceReader, int64]
}

// Register adds the package's routes.
func Register(b *backend.Backend) {
	s := &service{b, otter.Must(&otter.Options[preferenceReader, int64]{MaximumSize: maxPreferenceReaders})}
	b.Router.Query("app.bsky.actor.getPreferences", b.Store.ServeUpdate(b.Authenticate(s.getPreferences)))
	b.Router.Procedure("app.bsky.actor.putPreferences", b.Store.ServeUpdate(b.Authenticate(s.putPreferences)))
}

// getPreferences runs on the leader, which remembers the read.
func (s *service) getPreferences(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var last settingsChange // It is read first, so that the list is at least as new.
	if err := s.Store.ReadJSONRow(buildSettingsChangeKey(account.DID), &last); err != nil {
		return err
	}
	preferences, version, err := s.readPreferences(account.DID)
	if err != nil {
		return err
	}
	if err := s.filterPreferences(r, &preferences); err != nil {
		return err
	}
	encoded, err := xrpc.MarshalUnescaped(struct {
		Preferences
		Version string `json:"version"`
	}{preferences, version})
	if err != nil {
		return err
	}
	s.reads.Set(preferenceReader{account.DID, s.Auth.FindClaims(r).SessionID}, last.ID)
	xrpc.WriteEncodedJSON(w, encoded)
	return nil
}

func (s *service) putPreferences(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct {
		Preferences
		SwapVersion, Version string
	}
	const derivedFieldBytes = 256 // The version and the declared age, which getPreferences adds, come on top of the limit.
	body, err := xrpc.ReadBody(r, MaxBytes+derivedFieldBytes)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(body, &input); err != nil {
		return xrpc.InvalidRequest("request body is not the expected JSON: %v", err)
	}
	if len(body) > MaxBytes && input.SwapVersion+input.Version == "" && !bytes.Contains(body, []byte("#declaredAgePref")) {
		return xrpc.ToError(&http.MaxBytesError{Limit: MaxBytes})
	}
	if input.Items == nil {
		return xrpc.InvalidRequest("preferences is required")
	}
	for index, preference := range input.Items {
		if !bytes.HasPrefix(preference["$type"], []byte(`"`)) {
			return xrpc.InvalidRequest("preferences[%d] has no $type", index)
		}
	}
	return s.replacePreferences(r, account, input.Preferences, input.SwapVersion)
}

// replacePreferences stores an account's preferences. Clients write back stale or partial copies, so stored
// private state is removed only in a move to this host, and replaced only then or after an import. swapVersion, if set,
// must be the version that getPreferences returns.
func (s *service) replacePreferences(r *http.Request, account *state.Repo, replacement Preferences, swapVersion string) error {
	forbiddenTypes, err := s.listForbiddenTypes(r, writeMethodsByType)
	if err != nil {
		return err
	}
	if slices.Contains(forbiddenTypes, personalDetailsType) && replacement.findItem(personalDetailsType) >= 0 {
		return xrpc.InvalidRequest("%s needs a session that was opened with the account's own password", personalDetailsType)
	}
	replacement.removeItems(append(forbiddenTypes, declaredAgeType))
	return storePreferences(s.Backend, r, account, func(preferences *Preferences, change *commit.Change) error {
		current := change.Current
		if swapVersion != "" {
			if _, version, err := s.readPreferences(account.DID); err != nil || version != swapVersion {
				return cmp.Or[error](err, xrpc.NewError(http.StatusBadRequest, "InvalidSwap", "swapVersion is %.40q, but the preferences now have version %s", swapVersion, version))
			}
		}
		isArriving, err := s.IsArriving(current)
		if err != nil || current.IsLeaving() && !isArriving {
			return cmp.Or(err, mutation.NewMovingError(current))
		}
		stored, isImport := *preferences, isArriving || current.IsDeactivated() && current.RevisionFloor != 0
		if isArriving {
			if err := s.checkIsMover(r, account.DID); err != nil {
				return err
			}
		}
		preferences.Items = slices.Clone(replacement.Items)
		if index := stored.findItem(personalDetailsType); index >= 0 && slices.Contains(forbiddenTypes, personalDetailsType) {
			preferences.Items = slices.Insert(preferences.Items, min(index, len(preferences.Items)), stored.Items[index])
		}
		if stored.encodeSettings() != preferences.encodeSettings() {
			if err := s.recordSettingsChange(r, change, !isImport && swapVersion == ""); err != nil {
				return err
			}
		}
		isFromOtherHost := isArriving && current.OtherHost() != "" && current.OtherHost() != s.PublicURL
		for _, itemType := range privateStateTypes {
			isReplaced := preferences.findItem(itemType) >= 0
			if index := stored.findItem(itemType); index >= 0 && !(isImport && isReplaced) && (!isFromOtherHost || slices.Contains(forbiddenTypes, itemType)) {
				err = cmp.Or(err, preferences.writeItem(itemType, stored.Items[index]))
			} else if isReplaced {
				err = cmp.Or(err, requirePrivateState(s.Store))
			}
		}
		return err
	})
}
