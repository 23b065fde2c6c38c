package archive

import (
	"context"
	"errors"
	"io"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
)

// downloadRetryDelay separates the attempts to continue a Download.
const downloadRetryDelay = time.Second

// Download reads an immutable object once, from start to end. It outlasts an outage of any length, because a failure would
// waste what it has read. It is not safe for concurrent use.
type Download struct {
	ctx     context.Context
	archive *Archive
	name    string
	onRetry func(error)
	stream  *Stream // Nil after a failure.
	offset  int64
}

// OpenDownload fails as OpenStream does. A read of the result returns ErrUnavailable only once ctx has ended. Until then
// it passes each such error to onRetry, which may be nil. The caller closes the result.
func (a *Archive) OpenDownload(ctx context.Context, name string, onRetry func(error)) (*Download, error) {
	stream, err := a.OpenStream(ctx, name)
	if err != nil {
		return nil, err
	}
	return &Download{ctx: ctx, archive: a, name: name, onRetry: onRetry, stream: stream}, nil
}

func (d *Download) Read(buffer []byte) (int, error) {
	for {
		byteCount, err := d.readAtOffset(buffer)
		if d.offset += int64(byteCount); !errors.Is(err, ErrUnavailable) {
			return byteCount, err
		}
		if _ = d.Close(); byteCount > 0 { // A stall has ended the context of the stream.
			return byteCount, nil
		}
		if syncutil.Sleep(d.ctx, downloadRetryDelay, nil) != nil {
			return 0, err
		}
		if d.onRetry != nil {
			d.onRetry(err)
		}
	}
}

func (d *Download) readAtOffset(buffer []byte) (_ int, err error) {
	if d.stream == nil {
		if d.stream, err = d.archive.OpenStream(d.ctx, d.name); err != nil {
			return 0, err
		}
		if _, err := d.stream.Seek(d.offset, io.SeekStart); err != nil {
			return 0, err
		}
	}
	return d.stream.Read(buffer)
}

// Close ends the request in progress.
func (d *Download) Close() error {
	stream := d.stream
	if d.stream = nil; stream == nil {
		return nil
	}
	return stream.Close()
}
