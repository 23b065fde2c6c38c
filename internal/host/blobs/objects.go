package blobs

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/storage/store"
)

// An object is written once, under a new random name, and has a row that says whether metadata refers to it. A row that says
// that none does is final. The object is deleted only once that row is archived, and older than every state that a restore can
// return to. So no state, present or restored, refers to a deleted object, and no upload can race with a deletion.

const (
	objectPrefix = "blobs/"
	// archiveTimeout is how long a transfer waits for the archive to make progress.
	archiveTimeout = 10 * time.Second
	// retentionMargin allows for the delay between the time in a row and its command, and for the members' clocks.
	retentionMargin = 10 * time.Minute
	// maxBatchCount bounds the blobs or objects in one command.
	maxBatchCount = 100
)

// referencedRow is the row of an object that metadata refers to. Any other is the Unix time from which none does, as a varint.
var referencedRow = []byte{0}

type objectID [16]byte

// formatName spreads the objects over 256 prefixes, which keeps the directories of a file system small.
func (id objectID) formatName() string {
	return objectPrefix + hex.EncodeToString(id[:1]) + "/" + hex.EncodeToString(id[1:])
}

func parseObjectName(name string) (id objectID, isValid bool) {
	decoded, _ := hex.DecodeString(strings.Replace(strings.TrimPrefix(name, objectPrefix), "/", "", 1)) // The comparison detects a failure.
	copy(id[:], decoded)
	return id, id.formatName() == name
}

func (id objectID) buildKey() []byte { return state.BlobObjectKey(id[:]) }

func (s service) getArchive() *archive.Archive {
	if s.Archive == nil {
		return nil
	}
	return s.Archive.OpenService(s.Role, s.PublicURL, "")
}

// canWriteObjects is false until the store has passed its check and the host is bound to it, and while a member of an earlier
// format could not serve them.
func (s service) canWriteObjects() bool {
	return s.Store.Group.IsRegistered() && s.Store.HasFormat(state.Format5)
}

// convertArchiveError keeps the details of the operator's store from clients.
func (s service) convertArchiveError(err error) error {
	if !errors.Is(err, archive.ErrUnavailable) {
		return err
	}
	s.outageLogging.Do(func() { s.Logger.Warn("the archive failed a transfer of a blob", "error", err) })
	return xrpc.Unavailable("the host's blob store is unavailable; the request had no effect")
}

func (s service) writeObject(ctx context.Context, body io.Reader) (id objectID, err error) {
	_, _ = rand.Read(id[:]) // It never fails.
	ctx, timer := objectstore.WithStallTimer(ctx, archiveTimeout)
	defer timer.Close()
	watched := watchedBody{body, timer}
	return id, s.convertArchiveError(s.getArchive().WriteStream(ctx, id.formatName(), watched))
}

// watchedBody runs timer between its reads, which is while the archive and not the client is waited for.
type watchedBody struct {
	io.Reader
	timer *objectstore.StallTimer
}

func (b watchedBody) Read(buffer []byte) (int, error) {
	b.timer.Pause()
	defer b.timer.Restart()
	return b.Reader.Read(buffer)
}

func (s service) markUnreferenced(command *state.Command, id objectID) {
	command.Set(id.buildKey(), binary.AppendVarint(nil, s.Now().Unix()))
}

// MarkOrphans marks the objects that have no row: those of interrupted uploads, and those from after the point of a restore.
// It leaves out objects written within GracePeriod of now, whose uploads may be in progress.
func MarkOrphans(ctx context.Context, b *backend.Backend, now time.Time) error {
	s := newService(b)
	if !s.canWriteObjects() {
		return nil
	}
	for object, err := range s.getArchive().ListObjects(ctx, objectPrefix, "") {
		if err != nil {
			return err
		}
		id, isValid := parseObjectName(object.Name)
		if !isValid || now.Sub(object.ModifiedAt) < GracePeriod {
			continue
		}
		row, err := s.Store.ReadRow(id.buildKey())
		if row == nil && err == nil {
			var command state.Command
			command.Require(id.buildKey(), nil)
			s.markUnreferenced(&command, id)
			err = s.Store.Execute(ctx, &command)
		}
		if err != nil && !state.IsConflict(err) {
			return err
		}
	}
	return nil
}

// deleteExpiredObjects deletes the objects that have been unreferenced for the archive's retention.
func (s service) deleteExpiredObjects(ctx context.Context, now time.Time) error {
	// A timeline that a restore has given up can refer to an object that this one has marked earlier.
	if givenUpAt, err := s.Store.ReadGivenUpAt(); err != nil || now.Sub(givenUpAt)-retentionMargin <= s.Store.Group.ArchiveRetention() {
		return err
	}
	prefix := state.BlobObjectKey(nil)
	for bounds := store.PrefixBounds(prefix); s.getArchive() != nil; {
		var expired []objectID
		err := store.Scan(s.Store.Group.Reader(), bounds, func(key, row []byte) error {
			if markedAt, _ := binary.Varint(row); !bytes.Equal(row, referencedRow) && now.Sub(time.Unix(markedAt, 0))-retentionMargin > s.Store.Group.ArchiveRetention() {
				expired = append(expired, objectID(key[len(prefix):]))
			}
			if len(expired) == maxBatchCount {
				return store.ErrStopScan
			}
			return ctx.Err()
		})
		if err != nil || len(expired) == 0 {
			return err
		}
		// A group that a restore has replaced cannot archive its marks, which may be of its successor's objects.
		if err := s.Store.Group.WaitUntilArchived(ctx); err != nil {
			return err
		}
		var command state.Command
		for _, id := range expired {
			if err := s.getArchive().DeleteObject(ctx, id.formatName()); err != nil {
				return err
			}
			command.Delete(id.buildKey())
		}
		if err := s.Store.Execute(ctx, &command); err != nil {
			return err
		}
		bounds.LowerBound = expired[len(expired)-1].buildKey()
	}
	return nil
}
