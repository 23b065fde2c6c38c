package forward

import (
	"crypto/rand"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/diskspace"
)

const (
	// maxPrefetchedBodyBytes covers every body that needs no authentication.
	maxPrefetchedBodyBytes = 64 << 10
	// maxBodyMemoryBytes is the part of a body that is recorded in memory. The rest goes to a file without a name.
	maxBodyMemoryBytes = 1 << 20
)

var errNotRecorded = xrpc.Unavailable("the request body could not be kept to be sent again; the request had no effect")

// RecordedBody keeps what has been read of a request body, so that the request can be repeated.
type RecordedBody struct {
	filesystem vfs.FS
	directory  string
	isClosed   atomic.Bool

	mutex         sync.Mutex // An HTTP transport may still read an attempt's body after the attempt has failed.
	source        io.Reader
	start         []byte   // Up to maxBodyMemoryBytes.
	rest          vfs.File // Nil until it is needed.
	readBytes     int64
	recordedBytes int64 // Equals readBytes unless the file has failed.
}

// RecordBody wraps source, which it reads on demand. The caller must close the result.
func RecordBody(source io.Reader, filesystem vfs.FS, directory string) *RecordedBody {
	return &RecordedBody{source: source, filesystem: filesystem, directory: directory}
}

// Prefetch reads a small body, or the start of one of unknown length, so that a client that withholds it occupies nothing
// on the leader. contentLength is that of the request.
func (b *RecordedBody) Prefetch(contentLength int64) error {
	if contentLength == 0 || contentLength > maxPrefetchedBodyBytes {
		return nil
	}
	if _, err := io.CopyN(io.Discard, b.NewReader(), maxPrefetchedBodyBytes+1); err != nil && err != io.EOF {
		return xrpc.InvalidRequest("reading the request body: %v", err)
	}
	return nil
}

// NewReader returns the body of one attempt.
func (b *RecordedBody) NewReader() io.ReadCloser {
	return &bodyReader{body: b}
}

// CanReplay reports whether a new reader gets the whole body.
func (b *RecordedBody) CanReplay() bool {
	b.mutex.Lock()
	defer b.unlock()
	return b.readBytes == b.recordedBytes
}

// Close releases the file, without waiting for a read in progress.
func (b *RecordedBody) Close() {
	if b.isClosed.Store(true); b.mutex.TryLock() {
		b.unlock()
	}
}

func (b *RecordedBody) unlock() {
	for {
		wasClosed := b.isClosed.Load()
		if wasClosed && b.rest != nil {
			_ = b.rest.Close() // Its content is no longer needed.
			b.rest, b.recordedBytes = nil, int64(len(b.start))
		}
		if b.mutex.Unlock(); wasClosed || !b.isClosed.Load() || !b.mutex.TryLock() {
			return
		}
	}
}

// record keeps the next bytes of the source. If the disk fails, the request continues, but cannot be repeated.
func (b *RecordedBody) record(data []byte) {
	isComplete := b.recordedBytes == b.readBytes
	if b.readBytes += int64(len(data)); !isComplete {
		return
	}
	memoryBytes := min(len(data), maxBodyMemoryBytes-len(b.start))
	b.start = append(b.start, data[:memoryBytes]...)
	if memoryBytes == len(data) || b.appendToFile(data[memoryBytes:]) == nil {
		b.recordedBytes = b.readBytes
	}
}

func (b *RecordedBody) appendToFile(data []byte) error {
	if b.rest == nil {
		path := b.filesystem.PathJoin(b.directory, "request-"+rand.Text()+".tmp")
		file, err := b.filesystem.Create(path, diskspace.OptionalCategory)
		if err != nil {
			return err
		}
		if b.rest, err = file, b.filesystem.Remove(path); err != nil {
			return err
		}
	}
	_, err := b.rest.Write(slices.Clone(data)) // A vfs.File may modify its argument.
	return err
}

// bodyReader reads a RecordedBody from its start.
type bodyReader struct {
	body   *RecordedBody
	offset int64
}

func (r *bodyReader) Read(buffer []byte) (count int, err error) {
	body := r.body
	body.mutex.Lock()
	defer body.unlock()
	switch memoryBytes := int64(len(body.start)); {
	case r.offset < memoryBytes:
		count = copy(buffer, body.start[r.offset:])
	case r.offset < body.recordedBytes:
		count, err = body.rest.ReadAt(buffer[:min(int64(len(buffer)), body.recordedBytes-r.offset)], r.offset-memoryBytes)
	case r.offset < body.readBytes:
		return 0, errNotRecorded
	default:
		count, err = body.source.Read(buffer)
		body.record(buffer[:count])
	}
	r.offset += int64(count)
	return count, err
}

// Close does nothing, because the server closes the source.
func (r *bodyReader) Close() error {
	return nil
}
