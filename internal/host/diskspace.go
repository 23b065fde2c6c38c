package host

import (
	"cmp"
	"net/http"

	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/backend"
)

// growthMethods add data without a small bound. Package records checks each write of a record, and state.Staging each
// part of a transfer.
var growthMethods = map[string]bool{
	"com.atproto.repo.uploadBlob": true, "com.atproto.repo.importRepo": true, "com.atproto.server.createAccount": true,
	"app.bsky.actor.putPreferences": true, "app.bsky.draft.createDraft": true, "app.bsky.draft.updateDraft": true,
}

// checkDiskSpace refuses a request that a full disk has no room for.
func checkDiskSpace(b *backend.Backend, r *http.Request) error {
	switch method := auth.GetMethod(r); {
	case r.Method != http.MethodPost:
		return nil
	case growthMethods[method]:
		err := cmp.Or(b.Store.Group.CheckWrite(), b.Store.Group.CheckGrowth())
		if err != nil {
			admission.DiscardUpload(r)
		}
		return err
	}
	return b.Store.Group.CheckWrite()
}
