package state

import (
	"context"
	"fmt"

	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// VisitGivenUpCommands is that of replication.Group. A command is valid only during its call of visit.
func (s *Store) VisitGivenUpCommands(ctx context.Context, afterIncarnation uint64, visit func(*Command) error) error {
	var command Command
	return s.Group.VisitGivenUpCommands(ctx, afterIncarnation, func(encoded []byte) error {
		if err := command.decode(encoded); err != nil {
			return fmt.Errorf("%w: %w", logarchive.ErrUnknownChanges, err)
		}
		return visit(&command)
	})
}
