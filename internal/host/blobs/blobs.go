// Package blobs stores and serves the files that records refer to. A blob is a run of chunk rows, so
// it is replicated like all other state. It is public only while a current record refers to it.
// Handlers run concurrently, and CollectGarbage runs on the leader.
package blobs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// Limits of blobs.
const (
	MaxBlobBytes           = 100 << 20
	MaxConcurrentUploads   = 128
	MaxConcurrentDownloads = 1024
	MaxListLimit           = 1000

	defaultListLimit = 500
	maxMimeTypeBytes = 255
	chunkBytes       = 128 << 10
)

type service struct{ *backend.Backend }

// Register adds the package's routes.
func Register(b *backend.Backend) {
	s := service{b}
	limitUploads := b.LimitConcurrencyPerAccount("blob uploads", MaxConcurrentUploads)
	limitDownloads := backend.LimitConcurrency("blob downloads", MaxConcurrentDownloads)
	b.Router.Procedure("com.atproto.repo.uploadBlob", b.Store.ServeUpdate(limitUploads(s.authenticateUpload(s.uploadBlob))))
	b.Router.Query("com.atproto.repo.listMissingBlobs", b.ScheduleRead(b.Authenticate(s.listMissingBlobs)))
	b.Router.Query("com.atproto.sync.getBlob", b.Store.ServeRead(limitDownloads(s.getBlob)))
	b.Router.Query("com.atproto.sync.listBlobs", b.ScheduleRead(s.listBlobs))
}

// authenticateUpload also accepts a service token of the account, with which a video service uploads its result.
func (s service) authenticateUpload(handler backend.AccountHandler) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		text, _ := auth.GetBearerToken(r) // Authenticate reports a missing token.
		token, err := servicetoken.Parse(text)
		if err != nil {
			return s.Authenticate(handler)(w, r)
		}
		account, err := s.Store.FindRepo(string(token.Issuer))
		if err != nil {
			return err
		}
		if err := cmp.Or(account.CheckWritable(), token.Check(s.Committer.Clock.Now(), auth.GetMethod(r), s.DID, "#atproto_pds")); err != nil {
			return err
		}
		if err := token.VerifySignature(account.SigningKey.Public()); err != nil {
			return err
		}
		return handler(w, r, account)
	}
}

func (s service) uploadBlob(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	body, err := backend.OpenUpload(w, r, MaxBlobBytes)
	if err != nil {
		return err
	}
	if body, err = decodeUpload(body, r.Header.Get("Content-Encoding")); err != nil {
		return err
	}
	blob, uploaded, err := s.storeBlob(r.Context(), account.DID, body, r.Header.Get("Content-Type"), func(current *state.Repo, _ cid.CID, mimeType string) error {
		return cmp.Or(s.CheckStillAuthorized(r, account, current), s.Auth.AuthorizeBlob(r, mimeType))
	})
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, map[string]any{"blob": map[string]any{
		"$type": "blob", "ref": map[string]cid.CID{"$link": blob}, "mimeType": uploaded.mimeType, "size": uploaded.size,
	}})
}

// storeBlob stores body if accept allows it.
func (s service) storeBlob(ctx context.Context, did ids.DID, body io.Reader, declaredType string, accept func(current *state.Repo, blob cid.CID, mimeType string) error) (cid.CID, metadata, error) {
	staging := s.Store.BeginStaging()
	defer staging.Discard()
	blob, uploaded, err := s.stageChunks(ctx, staging, did, body, declaredType)
	if err != nil {
		return blob, uploaded, err
	}
	_, err = s.UpdateAccount(did, func(change *commit.Change) error {
		change.Account = nil
		reader := s.Store.Group.Reader()
		// An imported record has the type that another host chose.
		isReferencedType, err := hasReferenceOfType(reader, change.Current.Storage, blob, declaredType)
		if isReferencedType {
			uploaded.mimeType = declaredType
		}
		if err := cmp.Or(err, accept(change.Current, blob, uploaded.mimeType), s.CheckItemNotTakendown(did, blob.String(), errorBlobTakendown)); err != nil {
			return err
		}
		previous, _, err := readMetadata(reader, did, blob)
		if err == nil {
			if uploaded.storage = previous.storage; !isReferencedType {
				uploaded.mimeType = previous.mimeType
			}
		} else if xrpc.HasErrorName(err, errorBlobNotFound) {
			staging.Publish(change.Command)
		} else {
			return err
		}
		change.Set(state.BlobKey(did, blob), uploaded.encode())
		return nil
	})
	return blob, uploaded, err
}

func (s service) stageChunks(ctx context.Context, staging *state.Staging, did ids.DID, body io.Reader, declaredType string) (cid.CID, metadata, error) {
	// Collection uses the earlier of the wall clock and the directory's, so the later one keeps the grace period whole.
	uploaded, hash := metadata{storage: staging.Storage, uploadedAt: s.Now()}, sha256.New()
	for index := 0; ; index++ {
		chunk, err := io.ReadAll(io.LimitReader(body, chunkBytes))
		if err != nil {
			return cid.CID{}, uploaded, err
		}
		if index == 0 {
			uploaded.mimeType = selectMimeType(declaredType, chunk)
		}
		if len(chunk) == 0 {
			return cid.FromRawDigest([sha256.Size]byte(hash.Sum(nil))), uploaded, staging.Flush(ctx)
		}
		if err := s.Limits.BlobKiB.Take(string(did), 1+len(chunk)>>10); err != nil {
			return cid.CID{}, uploaded, err
		}
		hash.Write(chunk)
		uploaded.size += int64(len(chunk))
		if err := staging.Add(ctx, state.Row{Key: staging.Storage.ChunkKey(index), Value: chunk}); err != nil {
			return cid.CID{}, uploaded, err
		}
	}
}

// inlineTypes are the types that a browser may display, because they cannot carry scripts.
var inlineTypes = []string{"image/png", "image/jpeg", "image/gif", "image/webp", "video/mp4", "video/webm"}

// selectMimeType prefers the type of recognized content to the declared one.
func selectMimeType(declared string, firstChunk []byte) string {
	if detected := http.DetectContentType(firstChunk); slices.Contains(inlineTypes, detected) {
		return detected
	}
	mediaType, _, err := mime.ParseMediaType(declared)
	if err != nil || len(mediaType) > maxMimeTypeBytes || strings.Contains(mediaType, "*") || !strings.Contains(mediaType, "/") {
		return "application/octet-stream"
	}
	return mediaType
}

func (s service) getBlob(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	blob, err := cid.Parse(query.Get("cid"))
	if err != nil {
		return xrpc.InvalidRequest("cid: %v", err)
	}
	return s.ViewReadableRepo(r, query.Get("did"), func(snapshot pebble.Reader, repo *state.Repo) error {
		if err := s.CheckItemNotTakendown(repo.DID, blob.String(), errorBlobTakendown); err != nil {
			return err
		}
		stored, _, err := readMetadata(snapshot, repo.DID, blob)
		if err != nil {
			return err
		}
		if referenced, err := isReferenced(snapshot, repo.Storage, blob); err != nil {
			return err
		} else if !referenced {
			return newBlobNotFound(repo.DID, blob)
		}
		header := w.Header()
		header.Set("Content-Length", strconv.FormatInt(stored.size, 10))
		header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "private, max-age=300")
		xrpc.AllowAnyOrigin(header)
		if !slices.Contains(inlineTypes, stored.mimeType) {
			header.Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", blob))
		}
		return s.StreamResponse(w, stored.mimeType, func(output io.Writer) error {
			bounds := store.PrefixBounds(stored.storage.Prefix())
			bounds.LowerBound = stored.storage.ChunkKey(0)
			return store.Scan(snapshot, bounds, func(_, chunk []byte) error {
				_, err := output.Write(chunk)
				return err
			})
		})
	})
}

type blobReference struct {
	CID       cid.CID `json:"cid"`
	RecordURI string  `json:"recordUri"`
}

// readPage returns a page of the referenced blobs that are uploaded, or of those that are not.
func readPage(r *http.Request, snapshot pebble.Reader, repo *state.Repo, selectUploaded bool) (page []blobReference, cursor cid.CID, err error) {
	limit, err := xrpc.ParseLimit(r.URL.Query(), defaultListLimit, MaxListLimit)
	if err != nil {
		return nil, cursor, err
	}
	var after cid.CID
	if err := after.UnmarshalText([]byte(r.URL.Query().Get("cursor"))); err != nil {
		return nil, cursor, xrpc.InvalidRequest("cursor: %v", err)
	}
	page = []blobReference{}
	err = scanReferences(r.Context(), snapshot, repo.Storage, after, func(blob cid.CID, path string) (bool, error) {
		uploaded, err := isUploaded(snapshot, repo.DID, blob)
		if uploaded == selectUploaded {
			page = append(page, blobReference{CID: blob, RecordURI: "at://" + string(repo.DID) + "/" + path})
		}
		if len(page) == limit {
			cursor = blob
		}
		return len(page) < limit, err
	})
	return page, cursor, err
}

// listBlobs ignores the since parameter, and so returns a superset.
func (s service) listBlobs(w http.ResponseWriter, r *http.Request) error {
	return s.ViewReadableRepo(r, r.URL.Query().Get("did"), func(snapshot pebble.Reader, repo *state.Repo) error {
		page, cursor, err := readPage(r, snapshot, repo, true)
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
		page, cursor, err := readPage(r, snapshot, repo, false)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, struct {
			Cursor cid.CID         `json:"cursor,omitzero"`
			Blobs  []blobReference `json:"blobs"`
		}{cursor, page})
	})
}
