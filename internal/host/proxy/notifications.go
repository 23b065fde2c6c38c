package proxy

import (
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// A view stores nothing private, so the host keeps the read state of notifications and passes it along.

// seenAtLayout has a fixed width, so text order is time order.
const seenAtLayout = "2006-01-02T15:04:05.000000Z"

// updateSeen never moves the stored time backward.
func (p *proxy) updateSeen(_ http.ResponseWriter, r *http.Request, account *state.Repo) error {
	var input struct{ SeenAt time.Time }
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.SeenAt.IsZero() {
		return xrpc.InvalidRequest("seenAt is required")
	}
	if err := p.Limits.RecordWrites.Take(string(account.DID), 1); err != nil {
		return err
	}
	// A time in the future would hide notifications that have not arrived yet.
	seenAt := min(input.SeenAt.UnixMicro(), p.Committer.Clock.Now().UnixMicro())
	text, key := time.UnixMicro(seenAt).UTC().Format(seenAtLayout), state.SeenAtKey(account.DID)
	_, err := p.UpdateAccount(account.DID, func(change *commit.Change) error {
		stored, err := p.Store.ReadRow(key)
		change.Account = nil
		change.Set(key, []byte(max(text, string(stored))))
		return err
	})
	return err
}

// addSeenAt adds the stored time to a notification query that has none.
func (p *proxy) addSeenAt(r *http.Request, did ids.DID, method string) error {
	if method != listNotificationsMethod && method != getUnreadCountMethod {
		return nil
	}
	stored, err := p.Store.ReadRow(state.SeenAtKey(did))
	if query := r.URL.Query(); stored != nil && !query.Has("seenAt") {
		query.Set("seenAt", string(stored))
		r.URL.RawQuery = query.Encode()
	}
	return err
}
