package multiplex

import (
	"context"
	"encoding/binary"
	"io"
	"runtime"
	"sync"
)

// maxKeptBufferBytes is the capacity above which a buffer is dropped after a burst.
const maxKeptBufferBytes = 1 << 20

// frameWriter collects frames for one goroutine that writes them. Adding never blocks; the requests in flight bound the memory.
type frameWriter struct {
	added chan struct{}

	mutex           sync.Mutex
	queued, scratch []byte
	// flushed, if not nil, is closed once the frames that are queued now have been written.
	flushed chan struct{}
}

func newFrameWriter() *frameWriter { return &frameWriter{added: make(chan struct{}, 1)} }

func (w *frameWriter) addFrame(appendFrame func([]byte) []byte) {
	w.mutex.Lock()
	w.scratch = appendFrame(w.scratch[:0])
	w.queued = append(binary.AppendUvarint(w.queued, uint64(len(w.scratch))), w.scratch...)
	w.mutex.Unlock()
	w.wake()
}

func (w *frameWriter) addControlFrame(kind, id int64) {
	w.addFrame(func(dst []byte) []byte { return appendFrameStart(dst, kind, id) })
}

func (w *frameWriter) wake() {
	select {
	case w.added <- struct{}{}:
	default:
	}
}

// flush returns once the frames added so far are written, or ctx ends.
func (w *frameWriter) flush(ctx context.Context) {
	w.mutex.Lock()
	if w.flushed == nil {
		w.flushed = make(chan struct{})
	}
	flushed := w.flushed
	w.mutex.Unlock()
	w.wake()
	select {
	case <-flushed:
	case <-ctx.Done():
	}
}

// run writes frames until that fails or ctx ends.
func (w *frameWriter) run(ctx context.Context, output io.Writer) error {
	var buffer []byte
	for {
		select {
		case <-w.added:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		runtime.Gosched() // The other requests of one batch of the log are runnable, and can share this write.
		w.mutex.Lock()
		flushed := w.flushed
		buffer, w.queued, w.flushed = w.queued, buffer[:0], nil
		w.mutex.Unlock()
		if len(buffer) > 0 {
			if _, err := output.Write(buffer); err != nil {
				return err
			}
		}
		if flushed != nil {
			close(flushed)
		}
		if cap(buffer) > maxKeptBufferBytes {
			buffer = nil
		}
	}
}
