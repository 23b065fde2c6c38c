package env

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/syncutil"
)

// Monitor is an engine's one mutex, the condition that its parts wait on, and the owner of their goroutines. The mutex
// guards all state machines and queues, and is taken once per batch of inputs. No network I/O, no access to the sink and
// no signature check happens under it.
type Monitor struct {
	mu sync.Mutex
	// group and ctx are set by RunTasks. Until then tasks wait in pendingTasks.
	group        *errgroup.Group
	ctx          context.Context
	pendingTasks []func(context.Context) error
	// progress, if anybody waits, is closed when a batch is built or acknowledged, or a request ends.
	progress chan struct{}
	stopped  chan struct{}
}

// NewMonitor returns a monitor that has not started.
func NewMonitor() *Monitor { return &Monitor{stopped: make(chan struct{})} }

// Lock takes the mutex.
func (m *Monitor) Lock() { m.mu.Lock() }

// Unlock releases the mutex.
func (m *Monitor) Unlock() { m.mu.Unlock() }

// RunTasks runs the tasks of spawn in group, until ctx ends. The mutex is not held.
func (m *Monitor) RunTasks(ctx context.Context, group *errgroup.Group) {
	m.WithLock(func() {
		m.group, m.ctx = group, ctx
		for _, task := range m.pendingTasks {
			m.Spawn(task)
		}
		m.pendingTasks = nil
	})
	<-ctx.Done()
	m.WithLock(func() { m.group = nil })
}

// Done returns a channel that is closed when the tasks must end. Only a task may call it.
func (m *Monitor) Done() <-chan struct{} { return m.ctx.Done() }

// Stop makes every wait return ErrStopped. It is called once, after the tasks have exited.
func (m *Monitor) Stop() { close(m.stopped) }

// ErrStopped is returned by calls that were waiting when Run returned.
var ErrStopped = errors.New("repository sync has stopped")

// Spawn runs task in a goroutine that Run owns. An error stops the engine. The engine's mutex is held.
func (m *Monitor) Spawn(task func(context.Context) error) {
	switch ctx := m.ctx; {
	case ctx == nil:
		m.pendingTasks = append(m.pendingTasks, task)
	case m.group != nil:
		m.group.Go(func() error { return task(ctx) })
	}
}

// SpawnUntil is spawn for a task that also ends, without an error, when lifetime does.
func (m *Monitor) SpawnUntil(lifetime context.Context, task func(context.Context) error) {
	m.Spawn(func(ctx context.Context) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(lifetime, cancel)()
		if err := task(ctx); lifetime.Err() == nil || IsSinkError(err) {
			return err
		}
		return nil
	})
}

// WaitUntil blocks until isSatisfied, which is evaluated after each NotifyProgress. The engine's mutex is held on
// entry, in isSatisfied and on return.
func (m *Monitor) WaitUntil(ctx context.Context, isSatisfied func() bool) error {
	for !isSatisfied() {
		if m.progress == nil {
			m.progress = make(chan struct{})
		}
		progress := m.progress
		m.mu.Unlock()
		var err error
		select {
		case <-progress:
		case <-ctx.Done():
			err = context.Cause(ctx)
		case <-m.stopped:
			err = ErrStopped
		}
		m.mu.Lock()
		if err != nil {
			return err
		}
	}
	return nil
}

// WaitForSignal is WaitUntil for a condition whose changes notify wake. A banned or unused host waits
// here, because WaitUntil would wake each of them, and take the engine's mutex, for every stored batch.
func (m *Monitor) WaitForSignal(ctx context.Context, wake syncutil.Signal, isSatisfied func() bool) error {
	for !isSatisfied() && ctx.Err() == nil {
		m.mu.Unlock()
		select {
		case <-wake:
		case <-ctx.Done():
		}
		m.mu.Lock()
	}
	return context.Cause(ctx)
}

// LockAndWaitUntil is WaitUntil for a caller that does not hold the engine's mutex.
func (m *Monitor) LockAndWaitUntil(ctx context.Context, isSatisfied func() bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.WaitUntil(ctx, isSatisfied)
}

// NotifyProgress makes each WaitUntil evaluate its condition. The mutex is held.
func (m *Monitor) NotifyProgress() {
	if m.progress != nil {
		close(m.progress)
		m.progress = nil
	}
}

// WithLock calls update with the engine's mutex held.
func (m *Monitor) WithLock(update func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	update()
}
