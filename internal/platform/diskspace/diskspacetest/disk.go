// Package diskspacetest simulates a small disk, without the privileges that a mount needs.
package diskspacetest

import (
	"io/fs"
	"path/filepath"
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
}

// NewDisk returns an empty disk that is mounted at directory.
func NewDisk(directory string, capacityBytes int64) *Disk {
	return &Disk{FS: vfs.Default, directory: directory, capacityBytes: capacityBytes}
}

// Fill lets another process take all free space but freeBytes.
func (d *Disk) Fill(freeBytes int64) { d.foreignBytes.Add(d.measureFreeBytes() - freeBytes) }

// Clear frees what Fill has taken.
func (d *Disk) Clear() { d.foreignBytes.Store(0) }

func (d *Disk) measureFreeBytes() int64 {
	const statBlockBytes = 512
	freeBytes := d.capacityBytes - d.foreignBytes.Load()
	_ = filepath.Walk(d.directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // Files are deleted during the walk.
			freeBytes -= info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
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

// file needs free space for every write, as on a copy-on-write file system.
type file struct {
	vfs.File
	disk *Disk
}

func (f file) Write(data []byte) (int, error) {
	if int64(len(data)) > f.disk.measureFreeBytes() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

func (f file) WriteAt(data []byte, offset int64) (int, error) {
	if int64(len(data)) > f.disk.measureFreeBytes() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}
