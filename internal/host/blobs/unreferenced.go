package blobs

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// An app uploads a blob before the record that refers to it, and the account can move in between. So listBlobs and getBlob
// take unreferenced=true, from a session that may move the account, or from its new host. Those blobs are private to everyone else.

func selectsUnreferenced(r *http.Request) bool { return r.URL.Query().Get("unreferenced") == "true" }

// viewRequestedRepo is ViewReadableRepo for the request's did, with the stricter check of selectsUnreferenced.
func (s service) viewRequestedRepo(r *http.Request, view func(pebble.Reader, *state.Repo) error) error {
	did := r.URL.Query().Get("did")
	if !selectsUnreferenced(r) || s.IsSuccessor(r, s.Store.GetRepo(ids.DID(did))) {
		return s.ViewReadableRepo(r, did, view)
	}
	owner, err := s.Auth.AuthenticateForMove(r)
	if err != nil {
		return err
	}
	if string(owner.DID) != did {
		return xrpc.NewError(http.StatusForbidden, "Forbidden", "unreferenced=true requires the did of the session, which is %s", owner.DID)
	}
	return s.Store.View(func(snapshot pebble.Reader) error {
		repo, err := state.ReadRepo(snapshot, owner.DID)
		if err != nil {
			return err
		}
		return view(snapshot, repo)
	})
}

// listUnreferenced sends a page of the blobs within GracePeriod that await a record. A deleted record leaves
// its reference row until the collection, so its blobs are listed only if they were uploaded again.
func (s service) listUnreferenced(w http.ResponseWriter, r *http.Request, snapshot pebble.Reader, repo *state.Repo) error {
	limit, after, err := parsePageParameters(r)
	if err != nil {
		return err
	}
	// The field is not that of the standard method, because an earlier release ignores the parameter.
	output := struct {
		Cursor       cid.CID   `json:"cursor,omitzero"`
		CIDs         []cid.CID `json:"cids"`
		Unreferenced []cid.CID `json:"unreferenced"`
	}{CIDs: []cid.CID{}, Unreferenced: []cid.CID{}}
	bounds, now := store.PrefixBounds(state.BlobPrefix(repo.DID)), s.Now()
	if after.Defined() {
		bounds.LowerBound = append(state.BlobKey(repo.DID, after), 0)
	}
	err = store.Scan(snapshot, bounds, func(key, row []byte) error {
		_, blob, keyErr := state.ParseBlobKey(key)
		stored, rowErr := decodeMetadata(row)
		if err := cmp.Or(keyErr, rowErr, backend.YieldTurn(r.Context())); err != nil || now.Sub(stored.uploadedAt) >= GracePeriod {
			return err
		}
		if isAwaiting, err := s.openReferences(snapshot, repo.Storage).awaitsRecord(r.Context(), blob); !isAwaiting {
			return err
		}
		if output.Unreferenced = append(output.Unreferenced, blob); len(output.Unreferenced) < limit {
			return nil
		}
		output.Cursor = blob
		return store.ErrStopScan
	})
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, output)
}

// unreferencedFetchTimeout bounds the delay of an activation by blobs that no record needs.
const unreferencedFetchTimeout = time.Minute

// FetchUnreferencedBlobs copies from source, the previous host of a published move, up to MaxListLimit blobs of listUnreferenced.
// It only logs a failure. A standard host lists none.
func FetchUnreferencedBlobs(ctx context.Context, b *backend.Backend, did ids.DID, source xrpc.Client) {
	ctx, cancel := context.WithTimeout(ctx, unreferencedFetchTimeout)
	defer cancel()
	var page struct {
		Unreferenced []cid.CID `json:"unreferenced"`
	}
	params := url.Values{"did": {string(did)}, "unreferenced": {"true"}, "limit": {strconv.Itoa(MaxListLimit)}}
	if err := source.Query(ctx, "com.atproto.sync.listBlobs", params, &page); err != nil {
		b.Logger.Info("the previous host has not listed an incoming account's unreferenced blobs", "did", did, "error", err)
		return
	}
	for _, blob := range page.Unreferenced[:min(len(page.Unreferenced), MaxListLimit)] {
		uploaded, err := isUploaded(b.Store.Group.Reader(), did, blob)
		if err == nil && !uploaded {
			err = newService(b).fetchBlob(ctx, did, b.Store.GetRepo(did).Storage, blob, source)
		}
		if err != nil {
			b.Logger.Warn("an incoming account's unreferenced blob is left out", "did", did, "cid", blob, "error", err)
		}
		if ctx.Err() != nil {
			return
		}
	}
}
