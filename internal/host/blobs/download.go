package blobs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	// cacheBytes bounds the objects in memory, each of at most maxCachedBlobBytes, which covers any image of a post.
	cacheBytes         = 64 << 20
	maxCachedBlobBytes = 2 << 20
	// cacheEntryBytes is the overhead of one of them.
	cacheEntryBytes = 256

	// publicCacheControl is short, because it delays a deletion or a takedown. The ETag makes a revalidation cheap.
	publicCacheControl = "public, max-age=300"
)

type downloader struct {
	service
	transfers *scheduler.StallPool
	cache     *otter.Cache[objectID, []byte] // It is consulted only after the state has allowed the request.
}

func newDownloader(s service, transfers *scheduler.StallPool) downloader {
	return downloader{s, transfers, otter.Must(&otter.Options[objectID, []byte]{
		MaximumWeight: cacheBytes, Weigher: func(_ objectID, content []byte) uint32 { return uint32(len(content)) + cacheEntryBytes },
	})}
}

func (d downloader) getBlob(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	blob, err := cid.Parse(query.Get("cid"))
	if err != nil {
		return xrpc.InvalidRequest("cid: %v", err)
	}
	var stored metadata
	var header http.Header
	err = d.viewRequestedRepo(r, func(snapshot pebble.Reader, repo *state.Repo) error {
		if stored, err = d.findServedBlob(r, snapshot, repo, blob); err != nil {
			return err
		}
		if header = buildHeader(blob, stored.mimeType, repo.CheckReadable() == nil && !selectsUnreferenced(r)); stored.isObject() {
			return nil // Its transfer needs no snapshot.
		}
		return d.sendContent(w, r, header, stored.size, &chunkReader{snapshot: snapshot, storage: stored.storage})
	})
	if err != nil || !stored.isObject() {
		return err
	}
	if d.getArchive() == nil {
		return xrpc.Unavailable("blob %s is in the host's archive, and the host runs without --archive", blob)
	}
	ctx, transfer := beginTransfer(d.transfers, w, r)
	defer transfer.End()
	content := &objectReader{downloader: d, ctx: ctx, stored: stored, transfer: transfer}
	defer content.close()
	if err = d.sendContent(w, r, header, stored.size, content); errors.Is(err, archive.ErrNotFound) || errors.Is(err, archive.ErrDamaged) {
		d.Logger.Error("the archive has lost a blob, which another upload repairs", "did", query.Get("did"), "cid", blob, "error", err)
		return xrpc.NewError(http.StatusBadRequest, errorBlobNotFound, "the host's copy of blob %s is missing or damaged; its owner can upload it again", blob)
	}
	return d.convertArchiveError(err)
}

func (d downloader) findServedBlob(r *http.Request, snapshot pebble.Reader, repo *state.Repo, blob cid.CID) (metadata, error) {
	if err := d.CheckItemNotTakendown(repo.DID, blob.String(), errorBlobTakendown); err != nil {
		return metadata{}, err
	}
	stored, _, err := readMetadata(snapshot, repo.DID, blob)
	if err != nil || selectsUnreferenced(r) {
		return stored, err
	}
	return stored, d.RunInTurn(r.Context(), ratelimit.GetClientKey(r), func(ctx context.Context) error {
		isReferenced, err := d.openReferences(snapshot, repo.Storage).contains(ctx, blob)
		if err == nil && !isReferenced {
			err = newBlobNotFound(repo.DID, blob)
		}
		return err
	})
}

func buildHeader(blob cid.CID, mimeType string, isPublic bool) http.Header {
	header := http.Header{
		"Content-Type": {mimeType}, "Etag": {`"` + blob.String() + `"`}, "Cache-Control": {publicCacheControl},
		"Content-Security-Policy": {"default-src 'none'; sandbox"}, "X-Content-Type-Options": {"nosniff"},
	}
	if xrpc.AllowAnyOrigin(header); !isPublic {
		header.Set("Cache-Control", "private, no-store")
	}
	if !slices.Contains(inlineTypes, mimeType) {
		header.Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", blob))
	}
	return header
}

// sendContent answers the conditions and the range of r. If content fails before its first byte, it sends nothing and returns that error.
func (d downloader) sendContent(w http.ResponseWriter, r *http.Request, header http.Header, size int64, content io.ReaderAt) (unsentErr error) {
	if ranges := r.Header.Get("Range"); strings.Contains(ranges, ",") || !strings.HasPrefix(ranges, "bytes=") {
		r.Header.Del("Range") // Each of several ranges would cost a request to the archive.
	}
	_ = admission.StreamResponse(w, d.Logger, header.Get("Content-Type"), func(output io.Writer) error { // It aborts the response after an error.
		response := &deferredResponse{target: w, output: output, header: header}
		if http.ServeContent(response, r, "", time.Time{}, io.NewSectionReader(content, 0, size)); response.err == nil {
			response.start()
		}
		if !response.hasStarted {
			unsentErr = response.err
			return nil
		}
		return response.err
	})
	return unsentErr
}

// deferredResponse holds back the status and headers of http.ServeContent until the body starts, and keeps the error of its copy.
type deferredResponse struct {
	target     http.ResponseWriter
	output     io.Writer
	header     http.Header
	status     int
	hasStarted bool
	err        error
}

func (r *deferredResponse) Header() http.Header    { return r.header }
func (r *deferredResponse) WriteHeader(status int) { r.status = status }

func (r *deferredResponse) start() {
	if !r.hasStarted {
		r.hasStarted = true
		maps.Copy(r.target.Header(), r.header)
		r.target.WriteHeader(r.status)
	}
}

func (r *deferredResponse) Write(data []byte) (int, error) {
	r.start()
	return r.output.Write(data)
}

// copyBufferBytes is held by each download while its client does not read. It is the size of one encrypted chunk of an object:
// every read of the archive allocates such a chunk, so a smaller buffer would multiply the garbage.
const copyBufferBytes = 64 << 10

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// ReadFrom is what io.CopyN calls.
func (r *deferredResponse) ReadFrom(content io.Reader) (count int64, err error) {
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	count, r.err = io.CopyBuffer(struct{ io.Writer }{r}, content, buffer[:])
	return count, r.err
}

// objectReader is an io.ReaderAt that opens its object on the first read, so that a revalidation does not reach the archive.
// It is not safe for concurrent use.
type objectReader struct {
	downloader
	ctx      context.Context
	stored   metadata
	transfer *scheduler.Transfer

	cached []byte
	stream *archive.Stream
	timer  *objectstore.StallTimer // Ends the stream if a read makes no progress.
}

func (r *objectReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if r.stored.size <= maxCachedBlobBytes {
		if r.cached == nil {
			r.cached, err = r.cache.Get(r.ctx, r.stored.object, otter.LoaderFunc[objectID, []byte](r.loadObject))
		}
		if r.transfer.Update(r.stored.size, offset); err != nil {
			return 0, err
		}
		return bytes.NewReader(r.cached).ReadAt(buffer, offset)
	}
	if r.timer == nil {
		r.ctx, r.timer = objectstore.WithStallTimer(r.ctx, archiveTimeout) // It ends with the request.
	}
	r.timer.Restart()
	defer r.timer.Pause()
	if r.stream == nil {
		if r.stream, err = r.getArchive().OpenStream(r.ctx, r.stored.object.formatName()); err != nil {
			return 0, err
		}
	}
	return r.stream.ReadAt(buffer, offset)
}

// loadObject outlives ctx, because other requests can wait for its result.
func (d downloader) loadObject(ctx context.Context, id objectID) ([]byte, error) {
	ctx, cancel := objectstore.WithStallTimeout(context.WithoutCancel(ctx), archiveTimeout)
	defer cancel()
	return d.getArchive().ReadObject(ctx, id.formatName())
}

func (r *objectReader) close() {
	if r.stream != nil {
		_ = r.stream.Close() // It was only read.
	}
}
