package state

import (
	"context"
	"encoding/binary"

	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/store"
)

var present = []byte{1}

// ClaimStorage requires that id is unused, and marks it as used.
func (c *Command) ClaimStorage(id StorageID) {
	c.Require(id.Prefix(), nil)
	c.Set(id.Prefix(), present)
}

// Staging writes contents that are too large for one command under a new StorageID. Until a command
// publishes them they are marked as garbage, so an interrupted transfer leaves nothing behind.
// It is not safe for concurrent use.
type Staging struct {
	Storage StorageID
	// IgnoresArchive is for contents that a Recoverable command publishes, also during an outage of the archive.
	IgnoresArchive bool

	store     *Store
	command   *Command
	byteCount int
	inFlight  []Proposal
}

const (
	stagingCommandBytes = 256 << 10
	// stagingWindow bounds the commands in flight, and so the delay that they add to other writes.
	stagingWindow = 4
	// pacedCommandBytes is all the staged data of a host that its archive can lack. Another change waits for the upload of
	// that much, which takes 3 s at 256 KiB/s.
	pacedCommandBytes = 768 << 10
)

// BeginStaging allocates storage. The caller must call Discard unless a command with Publish succeeds.
func (s *Store) BeginStaging() *Staging {
	staging := &Staging{Storage: s.NewStorageID(), store: s, command: &Command{}}
	staging.command.ClaimStorage(staging.Storage)
	staging.command.Set(staging.Storage.GarbageKey(), present)
	return staging
}

// Add stores rows below Storage. It retains their keys and values.
func (s *Staging) Add(ctx context.Context, rows ...Row) error {
	if err := s.store.Group.CheckGrowth(); err != nil {
		return err
	}
	s.command.Rows = append(s.command.Rows, rows...)
	for _, row := range rows {
		s.byteCount += len(row.Key) + len(row.Value)
	}
	if s.byteCount < stagingCommandBytes || s.isPaced() && s.byteCount < pacedCommandBytes {
		return nil
	}
	return s.propose(ctx, stagingWindow)
}

// Flush waits until every row is stored.
func (s *Staging) Flush(ctx context.Context) error { return s.propose(ctx, 0) }

func (s *Staging) isPaced() bool { return s.store.Group.Archive() != nil && !s.IgnoresArchive }

// propose keeps the log from outrunning its upload, because every later change waits for the archive to receive that backlog.
func (s *Staging) propose(ctx context.Context, maxInFlight int) error {
	if !s.isPaced() {
		return s.proposeInWindow(ctx, maxInFlight)
	}
	if err := s.store.stagingTurn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.store.stagingTurn.Release(1)
	if err := s.proposeInWindow(ctx, 0); err != nil {
		return err
	}
	if s.store.Group.WaitUntilArchived(ctx) != nil {
		return replication.ErrArchiveUnavailable // Nothing has been published.
	}
	return nil
}

func (s *Staging) proposeInWindow(ctx context.Context, maxInFlight int) error {
	s.inFlight = append(s.inFlight, s.store.Propose(s.command))
	s.command, s.byteCount = &Command{}, 0
	s.command.Require(s.Storage.GarbageKey(), present)
	for ; len(s.inFlight) > maxInFlight; s.inFlight = s.inFlight[1:] {
		if err := s.inFlight[0].Wait(ctx); err != nil {
			return err
		}
	}
	return nil
}

// Publish makes command keep the flushed contents. The command fails if they have been collected.
func (s *Staging) Publish(command *Command) {
	command.Require(s.Storage.GarbageKey(), present)
	command.Delete(s.Storage.GarbageKey())
}

// Discard deletes the contents unless they have been published. It does not wait, because
// the next leader's collectStagedStorage covers a failure.
func (s *Staging) Discard() { s.store.Propose(newCollectCommand(s.Storage)) }

func newCollectCommand(id StorageID) *Command {
	command := &Command{Durability: Recoverable}
	command.Require(id.GarbageKey(), present)
	command.Delete(id.GarbageKey())
	command.DeletePrefix(id.Prefix())
	return command
}

// collectStagedStorage deletes what transfers of earlier terms left behind.
func (s *Store) collectStagedStorage(ctx context.Context) error {
	return store.Scan(s.Group.Reader(), store.PrefixBounds([]byte{tableGarbage}), func(key, _ []byte) error {
		err := s.Execute(ctx, newCollectCommand(StorageID(binary.BigEndian.Uint64(key[1:]))))
		if IsConflict(err) {
			return nil
		}
		return err
	})
}
