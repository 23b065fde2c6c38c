package replication

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/storage/store"
)

// ReservedPrefix is the first byte of the keys in which a group stores its own state. A state machine's keys must be
// non-empty and start with a lower byte, and its scans must have an upper bound.
const ReservedPrefix = 0xff

var (
	positionKey   = []byte{ReservedPrefix, 'p'}
	membershipKey = []byte{ReservedPrefix, 'm'}
)

// position says which prefix of the log a store reflects. It is written in the same batch as the commands' effects.
type position struct {
	Index      uint64 `json:"index"`
	Term       uint64 `json:"term"`
	NextSeq    int64  `json:"nextSeq"`
	EmittedSeq int64  `json:"emittedSeq"` // The last event's number. Below NextSeq-1 after AdvanceSeq.
	// MigrationCount is the number of Config.Migrations that the store reflects.
	MigrationCount int64 `json:"migrationCount,omitempty"`
}

// storedState is the group's own part of a store.
type storedState struct {
	Position   position   `json:"position"`
	Membership membership `json:"membership"`
}

// keyWriter is a batch, or the tables of a snapshot.
type keyWriter interface {
	Set(key, value []byte, options *pebble.WriteOptions) error
}

func writePosition(writer keyWriter, value position) error {
	encoded, err := binary.Append(nil, binary.BigEndian, value)
	if err != nil {
		return err
	}
	return writer.Set(positionKey, encoded, pebble.NoSync)
}

func writeMembership(writer keyWriter, value membership) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return writer.Set(membershipKey, encoded, pebble.NoSync)
}

func decodePosition(encoded []byte, value *position) error {
	padded := make([]byte, binary.Size(value)) // Format version 2 may omit MigrationCount.
	copy(padded, encoded)
	_, err := binary.Decode(padded, binary.BigEndian, value)
	return err
}

func readPosition(reader store.Getter) (position, error) {
	value := position{NextSeq: 1}
	_, err := store.View(reader, positionKey, func(encoded []byte) error { return decodePosition(encoded, &value) })
	return value, err
}

func readStoredState(reader store.Getter) (storedState, error) {
	var state storedState
	var positionErr error
	state.Position, positionErr = readPosition(reader)
	_, err := store.View(reader, membershipKey, func(encoded []byte) error { return json.Unmarshal(encoded, &state.Membership) })
	if err = errors.Join(positionErr, err); err != nil {
		return storedState{}, fmt.Errorf("read replication state: %w", err)
	}
	return state, nil
}

// readFlushedPosition returns the position that the store would have after a power loss.
func readFlushedPosition(db *pebble.DB) (flushed position, err error) {
	bounds := store.PrefixBounds(positionKey)
	bounds.OnlyReadGuaranteedDurable = true
	err = store.Scan(db, bounds, func(_, encoded []byte) error { return decodePosition(encoded, &flushed) })
	return flushed, err
}

// Snapshot is a consistent view of the store between two commands. The caller closes it.
type Snapshot struct {
	pebble.Reader
	// LastSeq is the number of the last event whose effects the snapshot includes, or zero.
	LastSeq int64
}

// NewSnapshot returns the current state of this member's store. Call ReadBarrier first for a linearizable read.
func (g *Group) NewSnapshot() (Snapshot, error) {
	if err := g.drainStore(g.lifetime); err != nil {
		return Snapshot{}, err
	}
	snapshot := g.getDatabase().NewSnapshot()
	applied, err := readPosition(snapshot)
	if err != nil {
		return Snapshot{}, errors.Join(err, snapshot.Close())
	}
	return Snapshot{Reader: snapshot, LastSeq: applied.EmittedSeq}, nil
}
