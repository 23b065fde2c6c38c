package replication

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/storage/replication/backupfile"
	"mumble.social/mumble/internal/storage/replication/statefile"
	"mumble.social/mumble/internal/storage/store"
)

type stateFileHeader struct {
	Format    string                `json:"format"`
	Role      string                `json:"role"`
	State     storedState           `json:"state"`
	EventAges []eventlog.SegmentAge `json:"eventAges,omitempty"`
	BackupHeader
}

// BackupHeader is what a node tells the command that stores its backup.
type BackupHeader struct {
	Origin string `json:"origin,omitempty"` // From Config.GetBackupOrigin. Earlier releases wrote none.
	// Key derives from the key of the node's archive, if it has one.
	Key *backupfile.Key `json:"key,omitempty"`
}

// getStateFileFormat makes the releases that do not read a position's MigrationCount refuse a migrated state.
func getStateFileFormat(state storedState) string {
	if state.Position.MigrationCount == 0 {
		return "mumble-archive-1"
	}
	return "mumble-archive-2"
}

type stateFileReader struct {
	*statefile.Reader
	header stateFileHeader
}

func newStateFileReader(input io.Reader) (reader *stateFileReader, err error) {
	reader = new(stateFileReader)
	if reader.Reader, err = statefile.NewReader(input, &reader.header); err != nil {
		return nil, err
	}
	if expected := getStateFileFormat(reader.header.State); reader.header.Format != expected {
		return nil, fmt.Errorf("%w: format is %q, expected %q", statefile.ErrInvalid, reader.header.Format, expected)
	}
	return reader, nil
}

// BackupOptions selects a part of the state. The zero value selects all of it.
type BackupOptions struct {
	// AfterSeq omits the events up to this number. math.MaxInt64 omits all of them; numbering continues regardless.
	AfterSeq int64
	// IncludeKey, if set, omits the keys for which it returns false.
	IncludeKey func(key, value []byte) bool
	// skipsDamage omits the events up to the last damaged one, instead of failing.
	skipsDamage bool
	header      BackupHeader
}

// Backup writes a consistent copy of this member's store and retained events to output, in bounded memory, while the
// member keeps serving. Call ReadBarrier first to include every acknowledged command. Restore reads the copy.
func (g *Group) Backup(ctx context.Context, output io.Writer, options BackupOptions) error {
	if err := g.drainStore(ctx); err != nil {
		return err
	}
	snapshot := g.db.NewSnapshot()
	defer snapshot.Close()
	_, err := g.writeStateFile(ctx, output, snapshot, options)
	return err
}

// writeStateFile returns the position of snapshot.
func (g *Group) writeStateFile(ctx context.Context, output io.Writer, snapshot pebble.Reader, options BackupOptions) (position, error) {
	state, err := readStoredState(snapshot)
	if err != nil {
		return position{}, err
	}
	header := stateFileHeader{Format: getStateFileFormat(state), Role: g.node.Role, State: state, EventAges: g.events.ListSegmentAges(), BackupHeader: options.header}
	writer, err := statefile.NewWriter(output, header)
	if err != nil {
		return position{}, err
	}
	if err := writer.WriteEvents(ctx, g.events, options.AfterSeq, state.Position.EmittedSeq, options.skipsDamage); err != nil {
		return position{}, err
	}
	err = store.Scan(snapshot, &pebble.IterOptions{UpperBound: preparedEnd}, func(key, value []byte) error {
		if options.IncludeKey != nil && !isPreparedKey(key) && !options.IncludeKey(key, value) {
			return ctx.Err()
		}
		return writer.WriteKey(key, value)
	})
	if err != nil {
		return position{}, err
	}
	return state.Position, writer.Finish()
}

func (g *Group) serveBackup(w http.ResponseWriter, r *http.Request) error {
	wasCurrent := g.Continuity() == StateCurrent
	if err := g.ReadBarrier(r.Context()); err != nil {
		return err
	}
	if !wasCurrent || g.Continuity() != StateCurrent {
		return xrpc.Unavailable("the state may lack acknowledged writes until this node has caught up; /readyz names what it waits for")
	}
	var options BackupOptions
	if g.config.GetBackupOrigin != nil {
		var err error
		if options.header.Origin, err = g.config.GetBackupOrigin(); err != nil {
			return xrpc.Unavailable("this node has no complete state to back up: %v", err)
		}
	}
	if g.node.Archive != nil {
		options.header.Key = new(backupfile.DeriveKey(g.node.Archive.Key()))
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	if err := g.Backup(r.Context(), w, options); err != nil {
		g.logger.Warn("backup failed", "error", err)
		xrpc.AbortResponse()
	}
	return nil
}

// ReadBackupHeader reads the start of the output of Group.Backup.
func ReadBackupHeader(input io.Reader) (BackupHeader, error) {
	reader, err := newStateFileReader(input)
	if err != nil {
		return BackupHeader{}, err
	}
	return reader.header.BackupHeader, nil
}

// VerifyBackup reads a whole backup and returns an error if it is truncated or damaged.
func VerifyBackup(input io.Reader) error {
	reader, err := newStateFileReader(input)
	for err == nil && reader.Kind != statefile.RecordEnd {
		err = reader.ReadRecord()
	}
	return err
}
