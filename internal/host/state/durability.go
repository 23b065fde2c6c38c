package state

import (
	"context"
	"sync"
	"time"
)

// Durability says how a command depends on the archive. It has no effect on a host without one.
type Durability uint8

const (
	// ArchivedFirst is the default. The command is applied only once the archive has it, so nothing that a restore would
	// lack is served, published or signed with. While the archive is unreachable, it fails without an effect.
	ArchivedFirst Durability = iota
	// AppliedFirst is for a command that only restricts, such as a takedown. It is applied at once, and acknowledged once
	// the archive has it.
	AppliedFirst
	// Recoverable does not wait for the archive. A restore derives the command again, or revokes its effect.
	Recoverable
)

// Execute proposes a command, and waits until it may be acknowledged. After an error other than ErrConflict, it may still take effect.
func (s *Store) Execute(ctx context.Context, command *Command) error {
	if err := s.ApplyCommand(ctx, command); err != nil {
		return err
	}
	return s.WaitUntilDurable(ctx, command)
}

// ApplyCommand is the part of Execute that ends when the command has been applied.
func (s *Store) ApplyCommand(ctx context.Context, command *Command) error {
	if command.Durability != ArchivedFirst || s.Group.Archive() == nil {
		return s.Propose(command).Wait(ctx)
	}
	followsTermStart := s.writable.Load()
	s.archiveActivity.begin()
	result, err := s.Group.ProposeArchived(command.encode(nil), nil).Wait(ctx)
	s.archiveActivity.end(err == nil && followsTermStart)
	if conflict, isConflict := result.(error); isConflict && err == nil {
		return conflict
	}
	return err
}

// WaitUntilDurable is the part of Execute that follows ApplyCommand.
func (s *Store) WaitUntilDurable(ctx context.Context, command *Command) error {
	if command.Durability == AppliedFirst {
		return s.Group.WaitUntilArchived(ctx)
	}
	return nil
}

// CheckArchive returns once the archive has the start of the term, and is known to accept commands. It precedes an effect outside
// the host that no command can precede. It executes an empty command, unless others are succeeding meanwhile.
func (s *Store) CheckArchive(ctx context.Context) error {
	if s.Group.Archive() == nil || s.archiveActivity.isSucceeding() {
		return nil
	}
	return s.Execute(ctx, new(Command))
}

// maxArchiveSuccessAge bounds the time after the start of an outage in which CheckArchive can succeed.
const maxArchiveSuccessAge = 500 * time.Millisecond

// archiveActivity follows the commands that wait for the archive. It is safe for concurrent use.
type archiveActivity struct {
	mutex        sync.Mutex
	pendingCount int
	succeededAt  time.Time // Zero after a failure.
}

func (a *archiveActivity) begin() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.pendingCount++
}

func (a *archiveActivity) end(hasSucceeded bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pendingCount, a.succeededAt = a.pendingCount-1, (time.Time{}); hasSucceeded {
		a.succeededAt = time.Now()
	}
}

func (a *archiveActivity) isSucceeding() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.pendingCount > 0 && time.Since(a.succeededAt) < maxArchiveSuccessAge
}
