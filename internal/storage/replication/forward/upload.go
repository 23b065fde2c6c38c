package forward

import (
	"io"
	"net/http"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/scheduler"
)

const (
	// stallTimeout replaces the server's timeout for a whole body, since the leader decides how long that may take.
	stallTimeout = time.Minute
	// maxUploadMemoryBytes bounds what the uploads through one follower hold there, and what waits unread on the leader.
	maxUploadMemoryBytes = connectionWindowBytes / 2
	// minPooledBodyBytes is so small that maxForwardedStreams such bodies fit in the rest of the connection's window.
	minPooledBodyBytes = 16 << 10
)

// upload is the body of a request that is being forwarded.
type upload struct {
	io.ReadCloser
	transfer *scheduler.Transfer

	mutex      sync.Mutex               // The transport may read after the handler has returned.
	controller *http.ResponseController // Nil once the handler has returned.
	readBytes  int64
	// readAt is when the latest read returned, and is zero during one. Any earlier delay was not the leader's.
	readAt time.Time
	hasEOF bool
}

func (u *upload) Read(buffer []byte) (int, error) {
	u.mutex.Lock()
	// After the body, the server waits for the connection to close, without a deadline. See also RecordedBody.Prefetch.
	if u.readAt = (time.Time{}); u.controller != nil && u.readBytes > maxPrefetchedBodyBytes && !u.hasEOF {
		_ = u.controller.SetReadDeadline(time.Now().Add(stallTimeout)) // If the connection has failed, Read does too.
	}
	u.mutex.Unlock()
	count, err := u.ReadCloser.Read(buffer)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.readBytes, u.readAt = u.readBytes+int64(count), time.Now()
	if err == io.EOF && u.controller != nil && u.readBytes > maxPrefetchedBodyBytes {
		u.hasEOF = true
		_ = u.controller.SetReadDeadline(time.Time{})
	} else if err != nil && err != io.EOF {
		u.readAt = time.Time{}
	}
	if u.controller != nil && u.readBytes >= minPooledBodyBytes {
		u.transfer.Update(min(u.readBytes, maxBodyMemoryBytes), u.readBytes)
	}
	return count, err
}

// finish returns how long the request has waited for the leader, as opposed to its client.
func (u *upload) finish() time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.controller = nil; u.readBytes >= minPooledBodyBytes {
		u.transfer.End()
	}
	if u.readAt.IsZero() {
		return 0
	}
	return time.Since(u.readAt)
}
