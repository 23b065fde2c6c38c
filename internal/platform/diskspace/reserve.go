package diskspace

import (
	"errors"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

const (
	reserveDirectoryName = "reserved-space"
	reserveFileName      = "0"
	statBlockBytes       = 512
)

// reserve is a directory of files without content whose blocks are allocated. Only reserveFileName grows; the others are those
// of earlier releases. Its size is always read from the file system, so a failed allocation or a copy of the directory, which
// has the files without their blocks, cannot make it wrong. It is not safe for concurrent use.
type reserve struct {
	fs        vfs.FS
	directory string
	sizeBytes int64
}

func getAllocatedBytes(fs vfs.FS, path string) int64 {
	if info, err := fs.Stat(path); err == nil {
		if status, ok := info.Sys().(*syscall.Stat_t); ok {
			return status.Blocks * statBlockBytes
		}
	}
	return 0
}

func (r *reserve) listPaths() (paths []string) {
	names, _ := r.fs.List(r.directory) // A missing directory is an empty reserve.
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, r.fs.PathJoin(r.directory, name))
	}
	return paths
}

func (r *reserve) measure() {
	r.sizeBytes = 0
	for _, path := range r.listPaths() {
		r.sizeBytes += getAllocatedBytes(r.fs, path)
	}
}

// grow allocates as much of byteCount as it can.
func (r *reserve) grow(byteCount int64) {
	if byteCount <= 0 {
		return
	}
	defer r.measure()
	path := r.fs.PathJoin(r.directory, reserveFileName)
	var file vfs.File
	_, err := r.fs.Stat(path)
	if err == nil {
		file, err = r.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	} else if errors.Is(err, os.ErrNotExist) && r.fs.MkdirAll(r.directory, 0o700) == nil {
		file, err = durable.CreateFile(r.fs, path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return
	}
	defer file.Close()
	for startBytes := getAllocatedBytes(r.fs, path); isNoSpace(file.Preallocate(0, startBytes+byteCount)) && byteCount > minReleaseBytes; {
		byteCount /= 2 // Some file systems allocate all or nothing.
	}
}

// shrink frees byteCount bytes, or all that there are, and calls use at once, unless that is nil or the reserve is empty.
// It must not sync in between: ext4 reuses blocks only after its journal's next commit, and gives them to the writer that
// first waits for that.
func (r *reserve) shrink(byteCount int64, use func()) {
	defer r.measure()
	var truncations []func()
	for _, path := range slices.Backward(r.listPaths()) {
		allocatedBytes := getAllocatedBytes(r.fs, path)
		if byteCount <= 0 || allocatedBytes == 0 {
			continue
		}
		// Only a truncation that shortens a file is sure to free its blocks. The caller's next write reports a failure.
		keptBytes := max(allocatedBytes-byteCount, 0)
		if info, err := r.fs.Stat(path); err == nil && info.Size() < allocatedBytes {
			_ = os.Truncate(path, allocatedBytes)
		}
		truncations = append(truncations, func() { _ = os.Truncate(path, keptBytes) })
		byteCount -= allocatedBytes - keptBytes
	}
	for _, truncate := range truncations {
		truncate()
	}
	if use != nil && len(truncations) > 0 {
		use()
	}
}
