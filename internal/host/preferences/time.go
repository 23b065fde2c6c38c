package preferences

import (
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

func buildPreferencesTimeKey(did ids.DID) []byte { return append(state.DetailsKey(did), "ptime"...) }

// ReadTime returns the RFC 3339 time at which the preferences of did were current, or "" if that is unknown.
func ReadTime(store *state.Store, did ids.DID) (string, error) {
	row, err := store.ReadRow(buildPreferencesTimeKey(did))
	return string(row), err
}

// setPreferencesTime ignores a handover.PreferencesTimeHeader of r that is malformed or in the future.
func setPreferencesTime(b *backend.Backend, r *http.Request, change *commit.Change) {
	instant := b.Committer.Clock.Now()
	if downloadedAt, err := time.Parse(time.RFC3339, r.Header.Get(handover.PreferencesTimeHeader)); err == nil && downloadedAt.Before(instant) {
		instant = downloadedAt
	}
	change.Set(buildPreferencesTimeKey(change.DID), instant.UTC().AppendFormat(nil, time.RFC3339Nano))
}
