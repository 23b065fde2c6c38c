package objectstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"mumble.social/mumble/internal/platform/durable"
)

const (
	// stagingName is the subdirectory of the root that holds incomplete uploads.
	stagingName = ".staging"
	// abandonedUploadAge is the time without a write after which an incomplete upload is deleted.
	abandonedUploadAge = 24 * time.Hour
	lockName           = ".lock"
	lockRetryInterval  = time.Millisecond
	syncStepBytes      = 2 << 20
)

// Directory is a Store with one file for each object. The file system must support hard links and flock.
type Directory struct {
	root string
	// isCreated is set once root has existed. From then on its absence, as after an unmount, is a failure of the store.
	isCreated atomic.Bool
}

// NewDirectory returns the store in root, which its first request creates.
func NewDirectory(root string) *Directory {
	return &Directory{root: filepath.Clean(root)}
}

func (d *Directory) getPath(key string) string { return filepath.Join(d.root, filepath.FromSlash(key)) }

// checkRoot returns an error if ctx has ended or the root is unusable.
func (d *Directory) checkRoot(ctx context.Context) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	staging := d.getPath(stagingName)
	if d.isCreated.Load() {
		_, err := os.Stat(staging)
		return err
	}
	if err := durable.CreateDirectory(vfs.Default, staging); err != nil {
		return err
	}
	d.isCreated.Store(true)
	entries, err := os.ReadDir(staging)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedUploadAge {
			_ = os.Remove(filepath.Join(staging, entry.Name())) // Another process may have removed it.
		}
	}
	return err
}

func (d *Directory) openFile(ctx context.Context, key string) (*os.File, error) {
	if err := d.checkRoot(ctx); err != nil {
		return nil, err
	}
	file, err := os.Open(d.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		if err = d.checkRoot(ctx); err == nil {
			err = ErrNotFound
		}
	}
	return file, err
}

// Read implements Store.
func (d *Directory) Read(ctx context.Context, key string) ([]byte, Version, error) {
	file, err := d.openFile(ctx, key)
	if err != nil {
		return nil, Absent, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	return data, Version(fmt.Sprintf("%x", sha256.Sum256(data))), err
}

// Open implements Store.
func (d *Directory) Open(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	file, err := d.openFile(ctx, key)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.Seek(offset, io.SeekStart)
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// Swap implements Store.
func (d *Directory) Swap(ctx context.Context, key string, expected Version, data []byte) error {
	return d.writeFile(ctx, key, bytes.NewReader(data), func(staged, path string) error {
		if expected == Absent {
			err := os.Link(staged, path)
			if errors.Is(err, fs.ErrExist) {
				return ErrConditionFailed
			}
			return err
		}
		// The lock is not held during an fsync, so a slow writer does not block others.
		lock := flock.New(filepath.Join(filepath.Dir(path), lockName))
		if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
			return err
		}
		defer lock.Close()
		_, version, err := d.Read(ctx, key)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		if version != expected {
			return ErrConditionFailed
		}
		return os.Rename(staged, path)
	})
}

// Upload implements Store.
func (d *Directory) Upload(ctx context.Context, key string, body io.Reader) error {
	return d.writeFile(ctx, key, body, os.Rename)
}

// writeFile makes body durable in a staged file, and calls publish to give it its path.
func (d *Directory) writeFile(ctx context.Context, key string, body io.Reader, publish func(staged, path string) error) error {
	if err := d.checkRoot(ctx); err != nil {
		return err
	}
	path := d.getPath(key)
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		if err := durable.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
			return err
		}
	}
	file, err := os.CreateTemp(d.getPath(stagingName), "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(copyAndSync(file, body), file.Close(), context.Cause(ctx)); err != nil {
		return err
	}
	// A caller whose condition fails goes on to rely on the stored object, so its entry must be durable too.
	publishErr := publish(file.Name(), path)
	if err := durable.SyncDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	return publishErr
}

// copyAndSync syncs after every syncStepBytes, because the fsync of any log on the same disk waits for all that has been written.
func copyAndSync(file interface {
	io.Writer
	Sync() error
}, body io.Reader) error {
	for {
		byteCount, err := io.Copy(file, io.LimitReader(body, syncStepBytes))
		if err == nil {
			err = file.Sync()
		}
		if err != nil || byteCount < syncStepBytes {
			return err
		}
	}
}

// List implements Store.
func (d *Directory) List(ctx context.Context, prefix, startAfter string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		if err := d.checkRoot(ctx); err != nil {
			yield(Info{}, err)
			return
		}
		d.listDirectory(prefix[:strings.LastIndex(prefix, "/")+1], prefix, startAfter, yield)
	}
}

// listDirectory lists the keys that start with parent, which is empty or ends with '/'. It returns false to stop.
func (d *Directory) listDirectory(parent, prefix, startAfter string, yield func(Info, error) bool) bool {
	entries, err := os.ReadDir(d.getPath(parent))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		yield(Info{}, err)
		return false
	}
	var keys []string
	for _, entry := range entries {
		key := parent + entry.Name()
		if entry.IsDir() {
			key += "/"
		}
		if !strings.HasPrefix(entry.Name(), ".") && strings.HasPrefix(key, prefix) && (key > startAfter || entry.IsDir()) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if strings.HasSuffix(key, "/") {
			if !d.listDirectory(key, prefix, startAfter, yield) {
				return false
			}
			continue
		}
		switch info, err := os.Stat(d.getPath(key)); {
		case errors.Is(err, fs.ErrNotExist): // It was deleted during the listing.
		case err != nil:
			yield(Info{}, err)
			return false
		case !yield(Info{Key: key, Size: info.Size(), ModifiedAt: info.ModTime()}, nil):
			return false
		}
	}
	return true
}

// Delete implements Store.
func (d *Directory) Delete(ctx context.Context, key string) error {
	if err := d.checkRoot(ctx); err != nil {
		return err
	}
	err := os.Remove(d.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(d.getPath(key)))
}
