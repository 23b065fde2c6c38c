package daemon

import (
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/platform/scheduler"
)

// Limits on what slow clients hold. They apply to every handler that does not set its own write deadline or body budget.
const (
	maxArrivingBodyBytes   = 64 << 20
	maxUnsentResponseBytes = 128 << 20
	// A response must send responseStepBytes in each sendTimeout.
	responseStepBytes = 256 << 10
	// minPooledWriteBytes is the size of a write that outweighs its connection.
	minPooledWriteBytes = 32 << 10
)

// responseGuard closes a connection whose client does not read a response. It is armed at the start of each request.
// Setting a write deadline disarms it, as does a handler that takes over the connection.
type responseGuard struct {
	isArmed atomic.Bool
	pool    *scheduler.StallPool
	timer   *activetime.Timer
}

// findAcceptedConn returns the connection of r, or nil if no countingListener accepted it.
func findAcceptedConn(r *http.Request) *countingConn {
	conn, _ := r.Context().Value(socketKey{}).(net.Conn)
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		conn = wrapper.NetConn()
	}
	accepted, _ := conn.(*countingConn)
	return accepted
}

// guardResponses arms the responseGuard of each request's connection.
func guardResponses(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if accepted := findAcceptedConn(r); accepted != nil {
			accepted.guard.isArmed.Store(true)
			w = &guardedResponse{ResponseWriter: w, conn: accepted}
		}
		handler.ServeHTTP(w, r)
	})
}

func (c *countingConn) SetDeadline(deadline time.Time) error {
	c.guard.isArmed.Store(false)
	return c.Conn.SetDeadline(deadline)
}

func (c *countingConn) SetWriteDeadline(deadline time.Time) error {
	c.guard.isArmed.Store(false)
	return c.Conn.SetWriteDeadline(deadline)
}

// abortWrite makes a blocked write fail, after which the server closes the connection.
func (c *countingConn) abortWrite() {
	_ = c.socket.SetWriteDeadline(time.Now()) // It fails only if the socket is closed.
}

// guardedResponse divides a large write into steps, and accounts for its memory.
type guardedResponse struct {
	http.ResponseWriter
	conn   *countingConn
	status int
}

func (w *guardedResponse) WriteHeader(status int) {
	w.status = status
	w.ResponseWriter.WriteHeader(status)
}

// GetStatus implements statusReporter.
func (w *guardedResponse) GetStatus() int { return w.status }

func (w *guardedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *guardedResponse) Write(data []byte) (sentBytes int, err error) {
	if len(data) < minPooledWriteBytes || !w.conn.guard.isArmed.Load() {
		return w.ResponseWriter.Write(data)
	}
	transfer := w.conn.guard.pool.Begin(w.conn.abortWrite)
	defer transfer.End()
	for sentBytes < len(data) && err == nil {
		transfer.Update(int64(len(data)), int64(sentBytes))
		var byteCount int
		byteCount, err = w.ResponseWriter.Write(data[sentBytes:min(sentBytes+responseStepBytes, len(data))])
		sentBytes += byteCount
	}
	return sentBytes, err
}
