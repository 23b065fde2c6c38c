package daemon

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

// OpenDataDirectory creates the directory if needed, locks it against other
// processes, and checks that it holds this role's data in a known format.
func OpenDataDirectory(filesystem vfs.FS, directory, role string) (lock io.Closer, err error) {
	if directory == "" {
		return nil, errors.New("--data-dir is required")
	}
	if err := durable.CreateDirectory(filesystem, directory); err != nil {
		return nil, fmt.Errorf("creating data directory %s: %w", directory, err)
	}
	lock, err = filesystem.Lock(filesystem.PathJoin(directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process: %w", directory, err)
	}
	format, err := readFormat(filesystem, directory, role)
	if err == nil && format.Version < layoutVersion {
		err = writeFormat(filesystem, directory, format)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}
