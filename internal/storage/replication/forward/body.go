package forward

import (
	"io"
	"sync"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// maxReplayedBodyBytes bounds the part of a request body that is kept so that the request can be repeated.
const maxReplayedBodyBytes = 8 << 20

var errNotRecorded = xrpc.Unavailable("the request body is too large to be sent again; the request had no effect")

// RecordedBody keeps what has been read of a request body, up to maxReplayedBodyBytes.
type RecordedBody struct {
	mutex     sync.Mutex // An HTTP transport may still read an attempt's body after the attempt has failed.
	source    io.Reader
	recorded  []byte
	readBytes int
}

// RecordBody wraps source, which it reads on demand.
func RecordBody(source io.Reader) *RecordedBody {
	return &RecordedBody{source: source}
}

// NewReader returns the body of one attempt.
func (b *RecordedBody) NewReader() io.ReadCloser {
	return &bodyReader{body: b}
}

// CanReplay reports whether a new reader gets the whole body.
func (b *RecordedBody) CanReplay() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.readBytes == len(b.recorded)
}

// bodyReader reads a RecordedBody from its start.
type bodyReader struct {
	body   *RecordedBody
	offset int
}

func (r *bodyReader) Read(buffer []byte) (count int, err error) {
	body := r.body
	body.mutex.Lock()
	defer body.mutex.Unlock()
	switch {
	case r.offset < len(body.recorded):
		count = copy(buffer, body.recorded[r.offset:])
	case r.offset < body.readBytes:
		return 0, errNotRecorded
	default:
		count, err = body.source.Read(buffer)
		if body.readBytes += count; body.readBytes <= maxReplayedBodyBytes {
			body.recorded = append(body.recorded, buffer[:count]...)
		}
	}
	r.offset += count
	return count, err
}

// Close does nothing, because the server closes the source.
func (r *bodyReader) Close() error {
	return nil
}
