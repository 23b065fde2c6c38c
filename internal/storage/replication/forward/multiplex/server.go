package multiplex

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"sync"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/storage/replication/transport"
)

// maxIdleWorkers bounds the goroutines that one connection keeps for their grown stacks.
const maxIdleWorkers = 256

// Server passes the requests of its connections to Handler. The request's context ends when its client stops waiting.
type Server struct {
	Handler http.Handler
	Logger  *slog.Logger

	mutex      sync.Mutex
	sessions   map[*session]struct{}
	isDraining bool
}

// session is one connection of a Server.
type session struct {
	*Server
	ctx    context.Context
	writer *frameWriter
	// workers counts the goroutines, and running the requests.
	workers, running sync.WaitGroup

	// Protected by Server.mutex.
	cancels     map[int64]context.CancelFunc
	idleWorkers []chan<- task // The last one has the warmest stack.
}

type task struct {
	id      int64
	request *http.Request
}

// Serve returns once conn has failed or ctx has ended, and its handlers have returned. It closes conn.
func (s *Server) Serve(ctx context.Context, conn net.Conn) error {
	tasks, ctx := errgroup.WithContext(ctx)
	served := &session{Server: s, ctx: ctx, writer: newFrameWriter(), cancels: make(map[int64]context.CancelFunc)}
	s.mutex.Lock()
	if s.sessions == nil {
		s.sessions = make(map[*session]struct{})
	}
	s.sessions[served] = struct{}{}
	s.mutex.Unlock()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	tasks.Go(func() error { return served.readRequests(conn) })
	tasks.Go(func() error { return served.writer.run(ctx, conn) })
	err := tasks.Wait()
	served.running.Wait()
	s.mutex.Lock()
	delete(s.sessions, served)
	for _, worker := range served.idleWorkers {
		close(worker)
	}
	s.mutex.Unlock()
	served.workers.Wait()
	return err
}

// Shutdown refuses new requests, and waits until the others' responses are written, or ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	s.mutex.Lock()
	s.isDraining = true
	drained := make(chan struct{}, len(s.sessions))
	for served := range s.sessions {
		go func() { // It ends with the session.
			served.running.Wait()
			served.writer.flush(served.ctx)
			drained <- struct{}{}
		}()
	}
	s.mutex.Unlock()
	for range cap(drained) {
		select {
		case <-drained:
		case <-ctx.Done():
		}
	}
}

func (s *session) readRequests(conn net.Conn) error {
	for input := bufio.NewReaderSize(conn, readBufferBytes); ; {
		frame, err := transport.ReadFrame(input, nil)
		if err != nil {
			return err
		}
		switch reader := newFrameReader(frame); reader.kind {
		case kindRequest:
			ctx, cancel := context.WithCancel(s.ctx)
			request, err := reader.readRequest(ctx)
			if err != nil {
				cancel()
				return err
			}
			s.startTask(task{reader.id, request}, cancel)
		case kindCancel:
			s.mutex.Lock()
			cancel := s.cancels[reader.id]
			if s.mutex.Unlock(); cancel != nil {
				cancel()
			}
		case kindPing:
			s.writer.addControlFrame(kindPing, 0)
		default:
			return fmt.Errorf("a client has sent a frame of kind %d", reader.kind)
		}
	}
}

func (s *session) startTask(next task, cancel context.CancelFunc) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining {
		cancel()
		s.writer.addControlFrame(kindRefusal, next.id)
		return
	}
	s.cancels[next.id] = cancel
	s.running.Add(1)
	if last := len(s.idleWorkers) - 1; last >= 0 {
		s.idleWorkers[last] <- next
		s.idleWorkers = s.idleWorkers[:last]
		return
	}
	tasks := make(chan task, 1)
	tasks <- next
	s.workers.Go(func() { s.runWorker(tasks) })
}

func (s *session) runWorker(tasks chan task) {
	recorder := &responseRecorder{Response{Header: make(http.Header)}}
	for current := range tasks {
		s.serveTask(current, recorder)
		s.mutex.Lock()
		s.cancels[current.id]()
		delete(s.cancels, current.id)
		if len(s.idleWorkers) < maxIdleWorkers {
			s.idleWorkers = append(s.idleWorkers, tasks)
		} else {
			close(tasks)
		}
		s.mutex.Unlock()
		s.running.Done()
	}
}

func (s *session) serveTask(current task, recorder *responseRecorder) {
	defer func() {
		if value := recover(); value != nil {
			if s.writer.addControlFrame(kindAbort, current.id); value != http.ErrAbortHandler {
				s.Logger.Error("a handler of a forwarded request panicked", "error", value, "stack", string(debug.Stack()))
			}
		}
	}()
	response := &recorder.Response
	clear(response.Header)
	response.Status, response.Body = 0, response.Body[:0]
	s.Handler.ServeHTTP(recorder, current.request)
	response.Status = cmp.Or(response.Status, http.StatusOK)
	s.writer.addFrame(func(dst []byte) []byte { return appendResponse(dst, current.id, response) })
}

// responseRecorder implements http.ResponseWriter.
type responseRecorder struct{ Response Response }

func (r *responseRecorder) Header() http.Header { return r.Response.Header }

func (r *responseRecorder) WriteHeader(status int) {
	if r.Response.Status == 0 && status >= http.StatusOK {
		r.Response.Status = status
	}
}

func (r *responseRecorder) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	r.Response.Body = append(r.Response.Body, data...)
	return len(data), nil
}
