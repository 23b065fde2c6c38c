//go:build !linux

package store

import "github.com/cockroachdb/pebble/v2/vfs"

// SyncData calls file.SyncData.
func SyncData(file vfs.File) error { return file.SyncData() }
