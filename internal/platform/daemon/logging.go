package daemon

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	maxQueuedLogLines = 1024
	// maxRepeatsPerSecond limits each distinct message, so that a peer cannot flood the log.
	maxRepeatsPerSecond = 10
	logFlushTimeout     = time.Second
)

func newLogger(output io.Writer, level slog.Level, isJSON bool) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	var handler slog.Handler = slog.NewTextHandler(output, options)
	if isJSON {
		handler = slog.NewJSONHandler(output, options)
	}
	return slog.New(rateLimitedHandler{handler, &repeatCounter{counts: make(map[string]int)}})
}

type repeatCounter struct {
	mutex  sync.Mutex
	second int64
	counts map[string]int // By message, within second.
}

func (c *repeatCounter) allow(record slog.Record) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if second := record.Time.Unix(); second != c.second {
		c.second = second
		clear(c.counts)
	}
	c.counts[record.Message]++
	return c.counts[record.Message] <= maxRepeatsPerSecond
}

type rateLimitedHandler struct {
	slog.Handler
	repeats *repeatCounter
}

func (h rateLimitedHandler) Handle(ctx context.Context, record slog.Record) error {
	if !h.repeats.allow(record) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

func (h rateLimitedHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return rateLimitedHandler{h.Handler.WithAttrs(attrs), h.repeats}
}

func (h rateLimitedHandler) WithGroup(name string) slog.Handler {
	return rateLimitedHandler{h.Handler.WithGroup(name), h.repeats}
}

// logWriter queues lines and drops them when the queue is full, so that a
// blocked log sink cannot block requests.
type logWriter struct {
	lines   chan []byte // A nil line ends the goroutine.
	flushed chan struct{}
}

func startLogWriter(output io.Writer) *logWriter {
	w := &logWriter{lines: make(chan []byte, maxQueuedLogLines), flushed: make(chan struct{})}
	go func() {
		defer close(w.flushed)
		for line := <-w.lines; line != nil; line = <-w.lines {
			_, _ = output.Write(line)
		}
	}()
	return w
}

func (w *logWriter) Write(line []byte) (int, error) {
	select {
	case w.lines <- bytes.Clone(line):
	default:
	}
	return len(line), nil
}

// Close writes the queued lines, unless the sink is blocked.
func (w *logWriter) Close() {
	timeout := time.After(logFlushTimeout)
	select {
	case w.lines <- nil:
	case <-timeout:
		return
	}
	select {
	case <-w.flushed:
	case <-timeout:
	}
}
