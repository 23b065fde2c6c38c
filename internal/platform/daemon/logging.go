package daemon

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/fatal"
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
	queue, _ := output.(*logWriter)
	return slog.New(rateLimitedHandler{handler, &repeatCounter{counts: make(map[string]int)}, queue})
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
	queue   *logWriter // Nil if the output is written synchronously.
}

func (h rateLimitedHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level >= fatal.Level {
		if h.queue != nil {
			h.queue.flush() // A full queue would drop the record.
			defer h.queue.flush()
		}
		record.Level = slog.LevelError
	} else if !h.repeats.allow(record) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

func (h rateLimitedHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return rateLimitedHandler{h.Handler.WithAttrs(attrs), h.repeats, h.queue}
}

func (h rateLimitedHandler) WithGroup(name string) slog.Handler {
	return rateLimitedHandler{h.Handler.WithGroup(name), h.repeats, h.queue}
}

// logWriter queues lines and drops them when the queue is full, so that a
// blocked log sink cannot block requests.
type logWriter struct {
	lines chan queuedLine
}

// queuedLine has either content or flushed, which is closed once the earlier lines are written.
type queuedLine struct {
	content []byte
	flushed chan struct{}
	isLast  bool // Ends the goroutine.
}

func startLogWriter(output io.Writer) *logWriter {
	w := &logWriter{lines: make(chan queuedLine, maxQueuedLogLines)}
	go func() {
		for line := (queuedLine{}); !line.isLast; {
			if line = <-w.lines; line.flushed != nil {
				close(line.flushed)
			} else {
				_, _ = output.Write(line.content)
			}
		}
	}()
	return w
}

func (w *logWriter) Write(line []byte) (int, error) {
	select {
	case w.lines <- queuedLine{content: bytes.Clone(line)}:
	default:
	}
	return len(line), nil
}

// flush writes the queued lines, unless the sink is blocked.
func (w *logWriter) flush() { w.waitForQueue(false) }

// Close is flush for the last time.
func (w *logWriter) Close() { w.waitForQueue(true) }

func (w *logWriter) waitForQueue(isLast bool) {
	timeout, flushed := time.After(logFlushTimeout), make(chan struct{})
	select {
	case w.lines <- queuedLine{flushed: flushed, isLast: isLast}:
	case <-timeout:
		return
	}
	select {
	case <-flushed:
	case <-timeout:
	}
}
