package blobs

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// chunkBytes is the size of every chunk row but a blob's last.
const chunkBytes = 128 << 10

// location says where the content of a blob is. Exactly one field is set.
type location struct {
	storage state.StorageID // Has the chunk rows.
	object  objectID
}

func (l location) isObject() bool { return l.object != objectID{} }

// stagedContent is durable content that no metadata refers to yet.
type stagedContent struct {
	service
	chunks *state.Staging // Nil for an object.
	object objectID
	// mayBePublished means that a command refers to object, and may take effect whatever its result is.
	mayBePublished bool
}

// writeContent stores body as an object if it can, and otherwise as chunk rows. The caller must call discard.
func (s service) writeContent(ctx context.Context, body io.Reader) (content *stagedContent, err error) {
	content = &stagedContent{service: s}
	if s.canWriteObjects() {
		content.object, err = s.writeObject(ctx, body)
		return content, err
	}
	content.chunks = s.Store.BeginStaging()
	if err := writeChunks(ctx, content.chunks, body); err != nil {
		content.discard(ctx)
		return nil, err
	}
	return content, nil
}

func writeChunks(ctx context.Context, staging *state.Staging, body io.Reader) error {
	for index := 0; ; index++ {
		chunk, err := io.ReadAll(io.LimitReader(body, chunkBytes))
		if err != nil {
			return err
		}
		if len(chunk) == 0 {
			return staging.Flush(ctx)
		}
		if err := staging.Add(ctx, state.Row{Key: staging.Storage.ChunkKey(index), Value: chunk}); err != nil {
			return err
		}
	}
}

// publish makes command keep the content. The command fails if a collection has found the content first.
func (c *stagedContent) publish(command *state.Command) location {
	if c.chunks != nil {
		c.chunks.Publish(command)
		return location{storage: c.chunks.Storage}
	}
	c.mayBePublished = true
	command.Require(c.object.buildKey(), nil)
	command.Set(c.object.buildKey(), referencedRow)
	return location{object: c.object}
}

// discard deletes content that has not been published.
func (c *stagedContent) discard(ctx context.Context) {
	if c.chunks != nil {
		c.chunks.Discard()
	} else if !c.mayBePublished {
		_ = c.getArchive().DeleteObject(ctx, c.object.formatName()) // MarkOrphans covers a failure.
	}
}

// releaseContent makes command give up content that the state refers to.
func (s service) releaseContent(command *state.Command, content location) {
	if content.isObject() {
		s.markUnreferenced(command, content.object)
	} else {
		command.DeletePrefix(content.storage.Prefix())
	}
}

// chunkReader is an io.ReaderAt of a blob's chunk rows, for ranges within the blob. It is not safe for concurrent use.
type chunkReader struct {
	snapshot pebble.Reader
	storage  state.StorageID
	chunk    []byte // The last one read, which has index.
	index    int
}

func (r *chunkReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) {
		index, start := int((offset+int64(count))/chunkBytes), int((offset+int64(count))%chunkBytes)
		if index != r.index || len(r.chunk) == 0 {
			r.chunk, r.index = r.chunk[:0], index
			_, err = store.View(r.snapshot, r.storage.ChunkKey(index), func(row []byte) error {
				r.chunk = append(r.chunk, row...)
				return nil
			})
		}
		if start >= len(r.chunk) {
			return count, errors.Join(err, fmt.Errorf("chunk %d of storage %d has %d bytes, expected over %d", index, r.storage, len(r.chunk), start))
		}
		count += copy(buffer[count:], r.chunk[start:])
	}
	return count, nil
}
