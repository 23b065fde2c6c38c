package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

const (
	// stagingName is the subdirectory of the root that holds incomplete uploads.
	stagingName = ".staging"
	// stagingShardCount is the number of its subdirectories. The services of one archive would otherwise wait for each other at
	// every write: for the lock of one directory, and for its block, which the fsync of a new file can include.
	stagingShardCount = 256
	// abandonedUploadAge is the time without a write after which an incomplete upload is deleted.
	abandonedUploadAge = 24 * time.Hour
)

func selectStagingShard() string {
	return fmt.Sprintf("%s/%02x", stagingName, rand.N(stagingShardCount))
}

// createStagedFile also creates the directory of key.
func (d *Directory) createStagedFile(key string) (*os.File, error) {
	if err := d.checkRoot(); err != nil {
		return nil, err
	}
	parent := filepath.Dir(d.getPath(key))
	if _, err := os.Stat(parent); err != nil {
		if err := durable.CreateDirectory(vfs.Default, parent); err != nil {
			return nil, err
		}
	}
	shard := d.getPath(d.stagingShard)
	file, err := os.CreateTemp(shard, "")
	if !errors.Is(err, fs.ErrNotExist) { // It is absent at first, and after an earlier release has taken it for an abandoned upload.
		return file, err
	}
	if err := os.Mkdir(shard, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	return os.CreateTemp(shard, "")
}

// deleteAbandonedUploads deletes the old files in directory, where earlier releases put them, and in its shards.
func deleteAbandonedUploads(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries { // Another process may have removed any of them.
		if path := filepath.Join(directory, entry.Name()); entry.IsDir() {
			_ = deleteAbandonedUploads(path)
		} else if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedUploadAge {
			_ = os.Remove(path)
		}
	}
	return err
}
