package state

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// VisitGivenUpCommands is that of replication.Group. A command is valid only during its call of visit.
func (s *Store) VisitGivenUpCommands(ctx context.Context, afterIncarnation uint64, visit func(command *Command, pointInTimeIncarnation uint64) error) error {
	var command Command
	return s.Group.VisitGivenUpCommands(ctx, afterIncarnation, func(encoded []byte, pointInTimeIncarnation uint64) error {
		if err := command.decode(encoded); err != nil {
			return fmt.Errorf("%w: %w", logarchive.ErrUnknownChanges, err)
		}
		return visit(&command, pointInTimeIncarnation)
	})
}

var givenUpAtKey = MetadataKey("given up at")

// ReadGivenUpAt returns when the last restore to a point in time was completed, or the zero time.
func (s *Store) ReadGivenUpAt() (at time.Time, err error) {
	err = s.ReadJSONRow(givenUpAtKey, &at)
	return at, err
}

// SetGivenUpAt stores the result of ReadGivenUpAt.
func (c *Command) SetGivenUpAt(at time.Time) {
	c.Set(givenUpAtKey, strconv.AppendQuote(nil, at.UTC().Format(time.RFC3339Nano)))
}
