package state

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// An expiring row is the Unix time at which it ends, followed by JSON.
const expiryBytes = 8

// ExpiringKey returns the key of a row that DeleteExpiredRows deletes.
func ExpiringKey(kind, name string) []byte { return buildTextKey(tableExpiring, kind+"\x00"+name) }

// SetExpiring stores value under an ExpiringKey until expiresAt.
func (c *Command) SetExpiring(key []byte, expiresAt time.Time, value any) error {
	encoded, err := json.Marshal(value)
	c.Set(key, append(binary.BigEndian.AppendUint64(nil, uint64(expiresAt.Unix())), encoded...))
	return err
}

// ReadExpiring decodes the row at an ExpiringKey into value, unless it is absent or has expired. It also
// returns the condition that the row is unchanged.
func (s *Store) ReadExpiring(key []byte, now time.Time, value any) (condition Row, found bool, err error) {
	row, err := s.ReadRow(key)
	if err == nil && row != nil {
		found, err = decodeExpiring(row, now, value)
	}
	return Row{Key: key, Value: row}, found, err
}

// ListExpiring returns the values of up to limit rows of a kind whose name sorts above after.
func ListExpiring[Value any](s *Store, kind, after string, limit int, now time.Time) ([]Value, error) {
	bounds := store.PrefixBounds(ExpiringKey(kind, ""))
	bounds.LowerBound = append(ExpiringKey(kind, after), 0)
	return scanExpiring[Value](s, bounds, limit, now)
}

// ListExpiringWithPrefix returns the values of the rows of a kind whose name starts with prefix.
func ListExpiringWithPrefix[Value any](s *Store, kind, prefix string, now time.Time) ([]Value, error) {
	return scanExpiring[Value](s, store.PrefixBounds(ExpiringKey(kind, prefix)), math.MaxInt, now)
}

func scanExpiring[Value any](s *Store, bounds *pebble.IterOptions, limit int, now time.Time) ([]Value, error) {
	values := []Value{}
	err := store.Scan(s.Group.Reader(), bounds, func(_, row []byte) error {
		var value Value
		if found, err := decodeExpiring(row, now, &value); err != nil || !found {
			return err
		}
		if values = append(values, value); len(values) == limit {
			return store.ErrStopScan
		}
		return nil
	})
	return values, err
}

// decodeExpiring decodes row into value, unless it has expired.
func decodeExpiring(row []byte, now time.Time, value any) (found bool, err error) {
	if hasExpired(row, now) {
		return false, nil
	}
	return true, json.Unmarshal(row[expiryBytes:], value)
}

func hasExpired(row []byte, now time.Time) bool {
	return int64(binary.BigEndian.Uint64(row)) <= now.Unix()
}

// DeleteExpiredRows must run on the leader.
func (s *Store) DeleteExpiredRows(ctx context.Context, now time.Time) error {
	cleanup := cleanupBatch{store: s}
	err := store.Scan(s.Group.Reader(), store.PrefixBounds([]byte{tableExpiring}), func(key, row []byte) error {
		if hasExpired(row, now) {
			cleanup.Require(slices.Clone(key), slices.Clone(row))
			cleanup.Delete(slices.Clone(key))
		}
		return cleanup.flushIfFull(ctx)
	})
	if err != nil {
		return err
	}
	return cleanup.flush(ctx)
}

// cleanupBatch divides the rows of a periodic task among commands. After a restore, the task writes them again.
type cleanupBatch struct {
	Command
	store *Store
}

func (b *cleanupBatch) flushIfFull(ctx context.Context) error {
	const maxRowsPerCommand = 256
	if len(b.Rows) < maxRowsPerCommand {
		return nil
	}
	return b.flush(ctx)
}

func (b *cleanupBatch) flush(ctx context.Context) error {
	if len(b.Rows) == 0 {
		return nil
	}
	defer func() { b.Command = Command{} }()
	b.Durability = Recoverable
	return b.store.Execute(ctx, &b.Command)
}
