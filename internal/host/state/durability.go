package state

import "context"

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
	result, err := s.Group.ProposeArchived(command.encode(nil), nil).Wait(ctx)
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

// FlushToArchive returns once the archive has accepted a new command, and so has every earlier one. It precedes an
// effect outside the host that no command can precede.
func (s *Store) FlushToArchive(ctx context.Context) error {
	if s.Group.Archive() == nil {
		return nil
	}
	return s.Execute(ctx, new(Command))
}
