package state

import (
	"context"

	"mumble.social/mumble/internal/storage/replication"
)

// Proposal is a command in flight.
type Proposal struct{ inner *replication.Proposal }

// Propose appends a command to the log. Commands are applied in the order of the calls.
// It retains no part of command, and does not wait for the archive, so it is only for commits and staged rows.
func (s *Store) Propose(command *Command) Proposal {
	defer s.Group.Submit()
	return s.ProposeDeferred(command)
}

// ProposeDeferred is Propose for a caller that next calls Advance, or replication.Group.Submit.
func (s *Store) ProposeDeferred(command *Command) Proposal {
	return Proposal{s.Group.ProposeDeferred(command.encode)}
}

// ProposeBeforeUpload is replication.Group.ProposeBeforeUpload.
func (s *Store) ProposeBeforeUpload(command *Command) Proposal {
	return Proposal{s.Group.ProposeBeforeUpload(command.encode)}
}

// Advance is replication.Group.Advance.
func (s *Store) Advance(proposal Proposal) { s.Group.Advance(proposal.inner) }

// WaitUntilResolved is for a caller that depends on another request's command, whose failure that request reports.
func (p Proposal) WaitUntilResolved() {
	p.inner.EndHold()
	<-p.inner.Done()
}

// Wait returns nil once the command is durable and applied. After an error other than
// ErrConflict, the command may still take effect.
func (p Proposal) Wait(ctx context.Context) error {
	result, err := p.inner.Wait(ctx)
	conflict, _ := result.(error)
	if err != nil {
		return err
	}
	return conflict
}
