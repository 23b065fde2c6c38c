package syncapi

import (
	"context"
	"io"
	"net/http"

	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
)

// scheduleExport returns a function that runs write as bulk work of the request's client, so that a backfill does not
// delay live writes. Exports take turns at each write, and hold no processor while they wait for their clients.
func (s service) scheduleExport(r *http.Request, write func(io.Writer) error) func(io.Writer) error {
	return func(output io.Writer) error {
		w := &yieldingWriter{
			output: output, ctx: r.Context(), scheduler: s.Scheduler, key: scheduler.Key{Class: scheduler.Bulk, Tenant: ratelimit.GetClientKey(r)},
		}
		defer w.ticket.Release()
		if err := w.acquireTicket(); err != nil {
			return err
		}
		return write(w)
	}
}

type yieldingWriter struct {
	output    io.Writer
	ctx       context.Context
	scheduler *scheduler.Scheduler
	key       scheduler.Key
	ticket    scheduler.Ticket
}

func (w *yieldingWriter) acquireTicket() (err error) {
	w.ticket, err = w.scheduler.Acquire(w.ctx, w.key)
	return err
}

func (w *yieldingWriter) Write(data []byte) (int, error) {
	w.ticket.Release()
	count, err := w.output.Write(data)
	if err != nil {
		return count, err
	}
	return count, w.acquireTicket()
}
