package blobs

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"hash"
	"io"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	maxMimeTypeBytes = 255
	// sniffedBytes is what http.DetectContentType looks at.
	sniffedBytes = 512
	// maxUploadBufferBytes is what an upload to S3 holds: two parts.
	maxUploadBufferBytes = 16 << 20
)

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
		if err := token.VerifySignature(account.SigningKey().Public()); err != nil {
			return err
		}
		return handler(w, r, account)
	}
}

type uploader struct {
	service
	transfers *scheduler.StallPool
}

func (u uploader) uploadBlob(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	body, err := admission.OpenUpload(w, r, u.MaxBlobBytes)
	if err != nil {
		return err
	}
	if body, err = decodeUpload(body, r.Header.Get("Content-Encoding"), u.MaxBlobBytes); err != nil {
		return err
	}
	ctx, transfer := beginTransfer(u.transfers, w, r)
	defer transfer.End()
	blob, uploaded, err := u.storeBlob(ctx, upload{
		did: account.DID, principal: mutation.ByOwner(r, account), isByOwner: true, body: body, declaredType: r.Header.Get("Content-Type"), declaredBytes: r.ContentLength,
		isEncoded:      r.Header.Get("Content-Encoding") != "",
		reportProgress: func(byteCount int64) { transfer.Update(min(byteCount, maxUploadBufferBytes), byteCount) },
		accept:         func(_ cid.CID, mimeType string) error { return u.Auth.AuthorizeBlob(r, mimeType) },
	})
	if err != nil {
		if status := xrpc.ToError(err).Status; status == http.StatusForbidden || status >= http.StatusServiceUnavailable {
			admission.DiscardUpload(r)
		}
		return err
	}
	return xrpc.WriteJSON(w, map[string]any{"blob": map[string]any{
		"$type": "blob", "ref": map[string]cid.CID{"$link": blob}, "mimeType": uploaded.mimeType, "size": uploaded.size,
	}})
}

// beginTransfer returns a transfer that pool can abort, and its context.
func beginTransfer(pool *scheduler.StallPool, w http.ResponseWriter, r *http.Request) (context.Context, *scheduler.Transfer) {
	ctx, cancel := context.WithCancel(r.Context()) // It ends with the request.
	return ctx, pool.Begin(func() {
		cancel()
		controller := http.NewResponseController(w)
		_, _ = controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now()) // They fail only if the connection has.
	})
}

// upload is a blob that a client or another host sends.
type upload struct {
	did            ids.DID
	principal      mutation.Principal
	isByOwner      bool // False if this host fetches the blob for a move.
	body           io.Reader
	declaredType   string
	declaredBytes  int64                 // Negative if unknown.
	isEncoded      bool                  // declaredBytes is then not the size of the blob.
	reportProgress func(byteCount int64) // May be nil.
	// accept decides whether the blob is kept.
	accept func(blob cid.CID, mimeType string) error
}

// storeBlob writes the content first, and then the metadata that refers to it.
func (s service) storeBlob(ctx context.Context, request upload) (blob cid.CID, uploaded metadata, err error) {
	usedBytes, err := s.readUsage(request.did)
	meter := &uploadMeter{service: s, upload: request, ctx: ctx, usedBytes: usedBytes, hash: sha256.New()}
	if err = cmp.Or(err, meter.checkSize(request.declaredBytes)); err != nil {
		return blob, uploaded, err
	}
	if err := s.Store.Group.WaitUntilArchiveIsAvailable(ctx); err != nil { // The metadata would be refused after the whole transfer.
		return blob, uploaded, err
	}
	body := bufio.NewReaderSize(meter, sniffedBytes)
	start, err := body.Peek(sniffedBytes)
	if err != nil && err != io.EOF {
		return blob, uploaded, err
	}
	uploaded.mimeType = selectMimeType(request.declaredType, start)
	content, err := s.writeContent(ctx, body)
	if err != nil {
		return blob, uploaded, err
	}
	defer content.discard(ctx)
	// Collection uses the earlier of the wall clock and the directory's, so the later one keeps the grace period whole.
	blob, uploaded.size, uploaded.uploadedAt = cid.FromRawDigest([sha256.Size]byte(meter.hash.Sum(nil))), meter.byteCount, s.Now()
	_, err = s.Mutate(request.principal, func(change *commit.Change) error {
		// The last copy of a move follows the fence, so it would lack a later upload.
		if isArriving, err := s.IsArriving(change.Current); err != nil || request.isByOwner && change.Current.IsLeaving() && !isArriving {
			return cmp.Or(err, mutation.NewMovingError(change.Current))
		}
		change.Account = nil
		return s.publishBlob(change, request, blob, &uploaded, content)
	})
	return blob, uploaded, err
}

// publishBlob makes change store the metadata of a blob, which it completes in uploaded.
func (s service) publishBlob(change *commit.Change, request upload, blob cid.CID, uploaded *metadata, content *stagedContent) error {
	reader := s.Store.Group.Reader()
	// An imported record has the type that another host chose.
	isReferencedType, err := s.openReferences(reader, change.Current.Storage).hasType(blob, request.declaredType)
	if isReferencedType {
		uploaded.mimeType = request.declaredType
	}
	if err := cmp.Or(err, request.accept(blob, uploaded.mimeType), s.CheckItemNotTakendown(request.did, blob.String(), errorBlobTakendown)); err != nil {
		return err
	}
	isRepeated := false
	switch previous, _, err := readMetadata(reader, request.did, blob); {
	case err == nil: // The new content replaces the former, which repairs a lost or damaged object.
		isRepeated = request.isByOwner && !change.Current.IsDeactivated() // A resumed move repeats uploads too.
		if s.releaseContent(change.Command, previous.location); !isReferencedType {
			uploaded.mimeType = previous.mimeType
		}
	case !xrpc.HasErrorName(err, errorBlobNotFound):
		return err
	default:
		if err := s.addUsage(change.Command, uploaded.size); err != nil {
			return err
		}
	}
	if err := s.openReferences(reader, change.Current.Storage).noteUpload(change.Command, blob, isRepeated); err != nil {
		return err
	}
	uploaded.location = content.publish(change.Command)
	change.Set(state.BlobKey(request.did, blob), uploaded.encode())
	return nil
}

// uploadMeter hashes the body of an upload, and fails once that exceeds the account's rate or quota, or the disk is full.
type uploadMeter struct {
	service
	upload
	hash                               hash.Hash
	usedBytes, byteCount, chargedBytes int64
	ctx                                context.Context
	// maxRepeatedBytes is the size of the largest stored blob that the body can be, once the quota has required it.
	maxRepeatedBytes *int64
}

// checkSize fails if a body of at least byteCount bytes exceeds the quota, unless it can be a stored blob, which counts only
// once. Its CID is not known yet, so publishBlob decides.
func (m *uploadMeter) checkSize(byteCount int64) error {
	quotaErr := m.checkQuota(m.usedBytes, byteCount)
	if quotaErr == nil {
		return nil
	}
	if m.maxRepeatedBytes == nil {
		size, err := m.findLargestBlob(m.ctx, m.did, func(size int64) bool { return m.declaredBytes < 0 || m.isEncoded || size == m.declaredBytes })
		if err != nil {
			return err
		}
		m.maxRepeatedBytes = &size
	}
	if byteCount > *m.maxRepeatedBytes {
		return quotaErr
	}
	return nil
}

func (m *uploadMeter) Read(buffer []byte) (int, error) {
	count, err := m.body.Read(buffer)
	m.hash.Write(buffer[:count])
	m.byteCount += int64(count)
	for m.byteCount-m.chargedBytes >= chunkBytes || err == io.EOF && m.byteCount > m.chargedBytes {
		stepBytes := min(m.byteCount-m.chargedBytes, chunkBytes)
		// An archive can be on the member's own disk.
		if err := cmp.Or(m.checkSize(m.byteCount), m.Store.Group.CheckGrowth(), m.Limits.BlobKiB.Take(string(m.did), 1+int(stepBytes>>10))); err != nil {
			return 0, err
		}
		if m.chargedBytes += stepBytes; m.reportProgress != nil {
			m.reportProgress(m.byteCount)
		}
	}
	return count, err
}

// inlineTypes are the types that a browser may display, because they cannot carry scripts.
var inlineTypes = []string{"image/png", "image/jpeg", "image/gif", "image/webp", "video/mp4", "video/webm"}

// selectMimeType prefers the type of recognized content to the declared one.
func selectMimeType(declared string, start []byte) string {
	if detected := http.DetectContentType(start); slices.Contains(inlineTypes, detected) {
		return detected
	}
	mediaType, _, err := mime.ParseMediaType(declared)
	if err != nil || len(mediaType) > maxMimeTypeBytes || strings.Contains(mediaType, "*") || !strings.Contains(mediaType, "/") {
		return "application/octet-stream"
	}
	return mediaType
}
