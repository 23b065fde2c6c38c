package syncapi

import (
	"io"
	"runtime"
)

// exportWorkers bounds the exports that compute at once, so that a backfill does not fill the
// scheduler's queues in front of live writes. An export holds no worker while it waits for its client.
type exportWorkers chan struct{}

func newExportWorkers() exportWorkers { return make(exportWorkers, max(runtime.GOMAXPROCS(0)*3/4, 1)) }

// schedule returns a function that runs write as a worker. Exports take turns at each write.
func (w exportWorkers) schedule(write func(io.Writer) error) func(io.Writer) error {
	return func(output io.Writer) error {
		w <- struct{}{}
		defer func() { <-w }()
		return write(yieldingWriter{output, w})
	}
}

type yieldingWriter struct {
	output  io.Writer
	workers exportWorkers
}

func (w yieldingWriter) Write(data []byte) (int, error) {
	<-w.workers
	defer func() { w.workers <- struct{}{} }()
	return w.output.Write(data)
}
