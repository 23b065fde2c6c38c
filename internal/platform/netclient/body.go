package netclient

import (
	"io"
	"net/http"
	"sync"
)

func hasReusableBody(request *http.Request) bool {
	return request.Body == nil || request.Body == http.NoBody || request.GetBody != nil
}

// attemptBodies gives each attempt of a request its body. A transport closes the body of an attempt that it could not
// send, so a body without GetBody is closed only after the last attempt.
type attemptBodies struct {
	request  *http.Request
	isOpened bool
	stream   *streamedBody // Of the latest attempt.
}

func (b *attemptBodies) open() (io.ReadCloser, error) {
	isFirst := !b.isOpened
	b.isOpened = true
	switch {
	case !hasReusableBody(b.request):
		b.stream = &streamedBody{source: b.request.Body}
		return b.stream, nil
	case isFirst || b.request.GetBody == nil:
		return b.request.Body, nil
	}
	return b.request.GetBody()
}

// reclaim reports whether another attempt gets the whole body. If so, the latest attempt can no longer read it.
func (b *attemptBodies) reclaim() bool {
	if b.stream == nil {
		return true
	}
	b.stream.mutex.Lock()
	defer b.stream.mutex.Unlock()
	b.stream.isClosed = b.stream.isClosed || !b.stream.wasRead
	return !b.stream.wasRead
}

// release closes the request's body, or lets the last attempt do so, which may still be sending it.
func (b *attemptBodies) release() {
	if b.stream != nil {
		b.stream.update(&b.stream.isLast)
	}
}

type streamedBody struct {
	source                    io.ReadCloser
	mutex                     sync.Mutex
	wasRead, isClosed, isLast bool
}

func (b *streamedBody) Read(buffer []byte) (int, error) {
	b.mutex.Lock()
	isClosed := b.isClosed
	b.wasRead = b.wasRead || !isClosed
	b.mutex.Unlock()
	if isClosed {
		return 0, http.ErrBodyReadAfterClose
	}
	return b.source.Read(buffer)
}

func (b *streamedBody) Close() error {
	b.update(&b.isClosed)
	return nil
}

// update sets isClosed or isLast, and closes the source once both are set.
func (b *streamedBody) update(flag *bool) {
	b.mutex.Lock()
	wasSet := *flag
	*flag = true
	mustClose := !wasSet && b.isClosed && b.isLast
	b.mutex.Unlock()
	if mustClose {
		_ = b.source.Close() // The transport ignores this error too.
	}
}
