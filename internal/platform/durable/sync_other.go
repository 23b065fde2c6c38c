//go:build !linux

package durable

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncData calls file.SyncData.
func SyncData(file vfs.File) error { return file.SyncData() }

// SyncFile calls file.Sync.
func SyncFile(file *os.File) error { return file.Sync() }
