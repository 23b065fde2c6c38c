package blobs

import (
	"net/http"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

const defaultListLimit = 500

type blobReference struct {
	CID       cid.CID `json:"cid"`
	RecordURI string  `json:"recordUri"`
}

func parsePageParameters(r *http.Request) (limit int, after cid.CID, err error) {
	if err := after.UnmarshalText([]byte(r.URL.Query().Get("cursor"))); err != nil {
		return 0, after, xrpc.InvalidRequest("cursor: %v", err)
	}
	limit, err = xrpc.ParseLimit(r.URL.Query(), defaultListLimit, MaxListLimit)
	return limit, after, err
}

// readPage returns a page of the referenced blobs that are uploaded, or of those that are not.
func (s service) readPage(r *http.Request, snapshot pebble.Reader, repo *state.Repo, selectUploaded bool) (page []blobReference, cursor cid.CID, err error) {
	limit, after, err := parsePageParameters(r)
	if err != nil {
		return nil, cursor, err
	}
	page = []blobReference{}
	mayLackObjects, err := s.mayLackObjects()
	if err != nil {
		return nil, cursor, err
	}
	checksArchive := !selectUploaded && mayLackObjects
	var candidates []candidate
	addMissing := func() error {
		missing, err := s.selectMissing(r.Context(), candidates)
		page, candidates = append(page, missing...), candidates[:0]
		return err
	}
	err = s.openReferences(snapshot, repo.Storage).scan(r.Context(), after, func(blob cid.CID, path string) (bool, error) {
		uploaded, err := isUploaded(snapshot, repo.DID, blob)
		if err != nil || uploaded != selectUploaded && !checksArchive {
			return true, err
		}
		next := candidate{blobReference: blobReference{CID: blob, RecordURI: "at://" + string(repo.DID) + "/" + path}}
		if uploaded && checksArchive {
			stored, _, err := readMetadata(snapshot, repo.DID, blob)
			if err != nil || !stored.isObject() {
				return true, err
			}
			next.object = &stored.object
		}
		if candidates = append(candidates, next); len(candidates) == min(maxConcurrentChecks, limit-len(page)) {
			err = addMissing()
		}
		return len(page) < limit, err
	})
	if err == nil {
		err = addMissing()
	}
	if len(page) == limit {
		cursor = page[limit-1].CID
	}
	return page, cursor, err
}

// listBlobs ignores the since parameter, and so returns a superset.
func (s service) listBlobs(w http.ResponseWriter, r *http.Request) error {
	return s.viewRequestedRepo(r, func(snapshot pebble.Reader, repo *state.Repo) error {
		if selectsUnreferenced(r) {
			return s.listUnreferenced(w, r, snapshot, repo)
		}
		page, cursor, err := s.readPage(r, snapshot, repo, true)
		if err != nil {
			return err
		}
		cids := make([]cid.CID, len(page))
		for index, reference := range page {
			cids[index] = reference.CID
		}
		return xrpc.WriteJSON(w, struct {
			Cursor cid.CID   `json:"cursor,omitzero"`
			CIDs   []cid.CID `json:"cids"`
		}{cursor, cids})
	})
}

func (s service) listMissingBlobs(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	return s.ViewReadableRepo(r, string(account.DID), func(snapshot pebble.Reader, repo *state.Repo) error {
		page, cursor, err := s.readPage(r, snapshot, repo, false)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, struct {
			Cursor cid.CID         `json:"cursor,omitzero"`
			Blobs  []blobReference `json:"blobs"`
		}{cursor, page})
	})
}
