// Package diskspacetest simulates a small disk, without the privileges that a mount needs.
package diskspacetest

import (
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is the operating system's file system, on which the files below one directory share a capacity.
type Disk struct {
	vfs.FS
	directory     string
	capacityBytes int64
	foreignBytes  atomic.Int64 // Used by other processes.
	// fillMutex is read-locked from a check of the free space until its use. Fill would otherwise take that space too.
	fillMutex sync.RWMutex
}

// NewDisk returns an empty disk that is mounted at directory.
func NewDisk(directory string, capacityBytes int64) *Disk {
	return &Disk{FS: vfs.Default, directory: directory, capacityBytes: capacityBytes}
}

// Fill lets another process take all free space but freeBytes.
func (d *Disk) Fill(freeBytes int64) {
	d.fillMutex.Lock()
	defer d.fillMutex.Unlock()
	d.foreignBytes.Add(d.measureFreeBytes() - freeBytes)
}

// Clear frees what Fill has taken.
func (d *Disk) Clear() { d.foreignBytes.Store(0) }

func getAllocatedBytes(info fs.FileInfo) int64 {
	const statBlockBytes = 512
	return info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
}

func (d *Disk) measureFreeBytes() int64 {
	freeBytes := d.capacityBytes - d.foreignBytes.Load()
	_ = filepath.Walk(d.directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // Files are deleted during the walk.
			freeBytes -= getAllocatedBytes(info)
		}
		return nil
	})
	return max(freeBytes, 0)
}

// Unwrap implements vfs.FS.
func (d *Disk) Unwrap() vfs.FS { return d.FS }

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.measureFreeBytes()), TotalBytes: uint64(d.capacityBytes)}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.Create(path, category))
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.OpenReadWrite(path, category, options...))
}

func (d *Disk) wrapFile(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return file{opened, d}, nil
}

// file needs free space for every write, except into preallocated blocks, as on a copy-on-write file system.
type file struct {
	vfs.File
	disk *Disk
}

func (f file) hasRoom(byteCount int) bool {
	var preallocatedBytes int64
	if info, err := f.Stat(); err == nil {
		preallocatedBytes = max(getAllocatedBytes(info)-info.Size(), 0)
	}
	return int64(byteCount) <= preallocatedBytes+f.disk.measureFreeBytes()
}

func (f file) Write(data []byte) (int, error) {
	f.disk.fillMutex.RLock()
	defer f.disk.fillMutex.RUnlock()
	if !f.hasRoom(len(data)) {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

// Preallocate allocates all or nothing.
func (f file) Preallocate(offset, length int64) error {
	f.disk.fillMutex.RLock()
	defer f.disk.fillMutex.RUnlock()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if offset+length-getAllocatedBytes(info) > f.disk.measureFreeBytes() {
		return syscall.ENOSPC
	}
	return f.File.Preallocate(offset, length)
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.fillMutex.RLock()
	defer f.disk.fillMutex.RUnlock()
	if !f.hasRoom(len(data)) {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}
