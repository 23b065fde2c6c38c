package scheduler

import (
	"context"
	"io"
)

// clientsTenant is the tenant of every Turns, so that many addresses get no larger share of a class than one does.
// replaysTenant is that of TakeForReplay, so that replays leave half of their class to the subscribers that are only behind.
const clientsTenant, replaysTenant = "clients", "replays"

// Delivery is the class in which a host, a relay or a directory sends what its consumers wait for. Its share is separate from
// that of the commits, whose many tenants would otherwise leave a saturated node no time to deliver them. Only views have fills.
const Delivery = Fill

// Turns gives turns to the steps of a stream or a download that one client has requested. It is not safe for concurrent
// use. The zero Turns schedules nothing. See journal/decisions/work-of-clients.md.
type Turns struct {
	scheduler *Scheduler
	client    string
	ticket    Ticket
}

// NewTurns returns Turns that are charged to client. s may be nil.
func (s *Scheduler) NewTurns(client string) Turns { return Turns{scheduler: s, client: client} }

type clientKey struct{}

// WithClient returns a context whose work is charged to client.
func (s *Scheduler) WithClient(ctx context.Context, client string) context.Context {
	return context.WithValue(ctx, clientKey{}, s.NewTurns(client))
}

// NewContextTurns returns new Turns of the client of ctx. They are zero for the node's own work.
func NewContextTurns(ctx context.Context) Turns {
	turns, _ := ctx.Value(clientKey{}).(Turns)
	return turns
}

// GetClient returns "" for the zero Turns.
func (t *Turns) GetClient() string { return t.client }

// Take continues the current turn, or waits for a new one if that has lasted a Slice or is of another class. The holder calls
// Release before it waits for anything else. An error is that of ctx, so the work ends when its client leaves.
func (t *Turns) Take(ctx context.Context, class Class) error {
	return t.take(ctx, Key{Class: class, Tenant: clientsTenant, Account: t.client})
}

// TakeForReplay is Take for a replay of a relay's stream. Every later commit of a view waits behind it, and Bulk would give
// all replays together a seventeenth of a saturated node.
func (t *Turns) TakeForReplay(ctx context.Context) error {
	return t.take(ctx, Key{Class: Delivery, Tenant: replaysTenant, Account: t.client})
}

func (t *Turns) take(ctx context.Context, key Key) (err error) {
	if err := ctx.Err(); err != nil || t.scheduler == nil {
		t.Release()
		return err
	}
	if t.ticket.scheduler != nil && t.ticket.grant.key == key {
		return t.ticket.Yield(ctx)
	}
	t.Release()
	t.ticket, err = t.scheduler.Acquire(ctx, key)
	return err
}

// Release ends the current turn, if there is one.
func (t *Turns) Release() { t.ticket.Release() }

// ReleaseBeforeWrites returns a writer that calls Release first, because a write to a client can block.
func (t *Turns) ReleaseBeforeWrites(output io.Writer) io.Writer { return releasingWriter{t, output} }

type releasingWriter struct {
	turns  *Turns
	output io.Writer
}

func (w releasingWriter) Write(data []byte) (int, error) {
	w.turns.Release()
	return w.output.Write(data)
}

// SelectStreamClass returns the class of a subscriber's next events: Bulk for a replay, which has events from before the
// subscription, and otherwise liveClass. The client chooses the length of a replay, whereas writers bound the rest.
func SelectStreamClass(isReplay bool, liveClass Class) Class {
	if isReplay {
		return Bulk
	}
	return liveClass
}
