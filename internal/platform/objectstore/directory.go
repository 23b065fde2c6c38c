package objectstore

import (
	"bytes"
	"cmp"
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
	"golang.org/x/sys/unix"

	"mumble.social/mumble/internal/platform/durable"
)

const (
	// identityName is an empty subdirectory that never changes. No tool can give its inode number and change time to a copy.
	identityName      = ".identity"
	lockName          = ".lock"
	lockRetryInterval = time.Millisecond
	syncStepBytes     = 2 << 20
	// maxConcurrentCalls bounds the threads that an unresponsive file system can block.
	maxConcurrentCalls = 256
	// maxReadBytes is the size of one read, after which a transfer counts as making progress.
	maxReadBytes = 1 << 20
)

// Directory is a Store with one file for each object. The file system must support hard links and flock.
type Directory struct {
	root string
	// stagingShard is the subdirectory of stagingName in which this store creates its files.
	stagingShard string
	// isCreated is set once root has existed. From then on its absence, as after an unmount, is a failure of the store.
	isCreated atomic.Bool
	identity  atomic.Pointer[string]
	// callSlots has an element for each system call in progress.
	callSlots chan struct{}

	// CheckCreation, unless it is nil, runs while root is absent or empty. Its error keeps root from being created.
	// OnOpen, unless it is nil, runs once root is usable. Set both before the first request.
	CheckCreation func(root string) error
	OnOpen        func(root string)
}

// NewDirectory returns the store in root, which its first request creates.
func NewDirectory(root string) *Directory {
	return &Directory{root: filepath.Clean(root), stagingShard: selectStagingShard(), callSlots: make(chan struct{}, maxConcurrentCalls)}
}

func (d *Directory) getPath(key string) string { return filepath.Join(d.root, filepath.FromSlash(key)) }

// checkRoot returns an error if the root is unusable.
func (d *Directory) checkRoot() error {
	staging := d.getPath(stagingName)
	if d.isCreated.Load() {
		_, err := os.Stat(staging)
		return err
	}
	if err := d.checkCreation(); err != nil {
		return err
	}
	if err := durable.CreateDirectory(vfs.Default, staging); err != nil {
		return err
	}
	d.loadIdentity()
	if !d.isCreated.Swap(true) && d.OnOpen != nil {
		d.OnOpen(d.root)
	}
	return deleteAbandonedUploads(staging)
}

// loadIdentity leaves only the path if the root is read-only. The path is part of the identity, because the snapshot of a volume keeps its inodes.
func (d *Directory) loadIdentity() {
	var status unix.Stat_t
	if path := d.getPath(identityName); durable.CreateDirectory(vfs.Default, path) == nil {
		_ = unix.Stat(path, &status)
	}
	d.identity.Store(new(fmt.Sprintf("%s %d %d", d.root, status.Ino, status.Ctim.Nano())))
}

// GetIdentity implements the function of that name. It returns "" until a request has succeeded.
func (d *Directory) GetIdentity() string { return *cmp.Or(d.identity.Load(), new(string)) }

func (d *Directory) checkCreation() error {
	if d.CheckCreation == nil {
		return nil
	}
	entries, err := os.ReadDir(d.root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" }) {
		return nil
	}
	return d.CheckCreation(d.root)
}

// openFile returns a file with its size.
func (d *Directory) openFile(key string) (*os.File, int64, error) {
	if err := d.checkRoot(); err != nil {
		return nil, 0, err
	}
	file, err := os.Open(d.getPath(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, cmp.Or(d.checkRoot(), ErrNotFound)
	}
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

func (d *Directory) readFile(ctx context.Context, key string) ([]byte, error) {
	file, size, err := d.openFile(key)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size) // No file is changed in place.
	for step := range slices.Chunk(data, maxReadBytes) {
		if _, err := io.ReadFull(file, step); err != nil {
			return nil, err
		}
		getStallTimer(ctx).noteProgress(0)
	}
	return data, nil
}

func computeVersion(data []byte) Version { return Version(fmt.Sprintf("%x", sha256.Sum256(data))) }

// Read implements Store.
func (d *Directory) Read(ctx context.Context, key string) ([]byte, Version, error) {
	data, err := runBlocking(ctx, d, func(ctx context.Context) ([]byte, error) { return d.readFile(ctx, key) })
	if err != nil {
		return nil, Absent, err
	}
	return data, computeVersion(data), nil
}

// Open implements Store.
func (d *Directory) Open(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	opened, err := runBlocking(ctx, d, func(context.Context) (*timedFile, error) {
		file, size, err := d.openFile(key)
		return &timedFile{ctx: ctx, directory: d, file: file, offset: offset, size: size}, err
	})
	if err != nil {
		return nil, 0, err
	}
	return opened, opened.size, nil
}

// Swap implements Store.
func (d *Directory) Swap(ctx context.Context, key string, expected Version, data []byte) error {
	data = bytes.Clone(data)
	return d.runAction(ctx, func(ctx context.Context) error {
		file, err := d.createStagedFile(key)
		if err != nil {
			return err
		}
		defer os.Remove(file.Name())
		if err := errors.Join(copyAndSync(reportingFile{file, getStallTimer(ctx)}, bytes.NewReader(data)), file.Close(), context.Cause(ctx)); err != nil {
			return err
		}
		// A caller whose condition fails goes on to rely on the stored object, so its entry must be durable too.
		publishErr := d.publishIfExpected(ctx, file.Name(), key, expected)
		return cmp.Or(d.syncParent(key), publishErr)
	})
}

// syncParent makes the creation, replacement or deletion of key durable.
func (d *Directory) syncParent(key string) error {
	parent, err := os.Open(filepath.Dir(d.getPath(key)))
	if err != nil {
		return err
	}
	return errors.Join(durable.SyncFile(parent), parent.Close())
}

// reportingFile counts each Sync as progress.
type reportingFile struct {
	*os.File
	timer *StallTimer
}

func (f reportingFile) Sync() error {
	defer f.timer.noteProgress(0)
	return durable.SyncFile(f.File)
}

func (d *Directory) publishIfExpected(ctx context.Context, staged, key string, expected Version) error {
	path := d.getPath(key)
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
	stored, err := d.readFile(ctx, key)
	if errors.Is(err, ErrNotFound) || err == nil && computeVersion(stored) != expected {
		return ErrConditionFailed
	}
	if err != nil {
		return err
	}
	return os.Rename(staged, path)
}

// Upload implements Store. It reads body only on the caller's goroutine.
func (d *Directory) Upload(ctx context.Context, key string, body io.Reader) error {
	staged, err := runBlocking(ctx, d, func(context.Context) (*timedFile, error) {
		file, err := d.createStagedFile(key)
		return &timedFile{ctx: ctx, directory: d, file: file}, err
	})
	if err != nil {
		return err
	}
	if err := copyAndSync(staged, body); err != nil {
		return errors.Join(err, staged.Close())
	}
	err = d.runAction(ctx, func(context.Context) error {
		if err := staged.file.Close(); err != nil {
			return err
		}
		if err := os.Rename(staged.file.Name(), d.getPath(key)); err != nil {
			return err
		}
		return d.syncParent(key)
	})
	if err != nil {
		return errors.Join(err, staged.Close())
	}
	return nil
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
		if err := d.runAction(ctx, func(context.Context) error { return d.checkRoot() }); err != nil {
			yield(Info{}, err)
			return
		}
		d.listDirectory(ctx, prefix[:strings.LastIndex(prefix, "/")+1], prefix, startAfter, yield)
	}
}

// readKeys returns the matching files and subdirectories of parent, sorted. It keeps and sorts no others, because a busy log
// has millions of segments, of which a new leader needs only the last.
func (d *Directory) readKeys(ctx context.Context, parent, prefix, startAfter string) (keys []string, _ error) {
	const batchEntryCount = 1024
	directory, err := os.Open(d.getPath(parent))
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	for ctx.Err() == nil {
		entries, err := directory.ReadDir(batchEntryCount)
		if err == io.EOF {
			slices.Sort(keys)
			return keys, nil
		} else if err != nil {
			return nil, err
		}
		getStallTimer(ctx).noteProgress(0)
		for _, entry := range entries {
			key := parent + entry.Name()
			if entry.IsDir() {
				key += "/"
			}
			if !strings.HasPrefix(entry.Name(), ".") && strings.HasPrefix(key, prefix) && (key > startAfter || entry.IsDir()) {
				keys = append(keys, key)
			}
		}
	}
	return nil, context.Cause(ctx)
}

// listDirectory lists the keys that start with parent, which is empty or ends with '/'. It returns false to stop.
func (d *Directory) listDirectory(ctx context.Context, parent, prefix, startAfter string, yield func(Info, error) bool) bool {
	keys, err := runBlocking(ctx, d, func(ctx context.Context) ([]string, error) { return d.readKeys(ctx, parent, prefix, startAfter) })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		yield(Info{}, err)
		return false
	}
	for _, key := range keys {
		if strings.HasSuffix(key, "/") {
			if !d.listDirectory(ctx, key, prefix, startAfter, yield) {
				return false
			}
			continue
		}
		switch info, err := runBlocking(ctx, d, func(context.Context) (fs.FileInfo, error) { return os.Stat(d.getPath(key)) }); {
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
	return d.runAction(ctx, func(context.Context) error {
		if err := d.checkRoot(); err != nil {
			return err
		}
		err := os.Remove(d.getPath(key))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil {
			return err
		}
		return d.syncParent(key)
	})
}
