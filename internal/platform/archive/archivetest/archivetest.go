// Package archivetest makes archives for tests.
package archivetest

import (
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

// Secret is the content of the key file of every location that this package returns.
const Secret = "the archive key of all tests, which is no secret"

// NewLocation returns an empty location in memory.
func NewLocation() *archive.Location { return OpenLocation(objectstoretest.NewMemory()) }

// NewFaultyLocation returns an empty location in memory, and the control of its faults.
func NewFaultyLocation() (*archive.Location, *objectstoretest.Faulty) {
	store := objectstoretest.NewFaulty(objectstoretest.NewMemory())
	return OpenLocation(store), store
}

// OpenLocation returns store with the key of Secret.
func OpenLocation(store objectstore.Store) *archive.Location {
	key, err := archive.NewKey(Secret)
	if err != nil {
		panic(err)
	}
	return archive.NewLocation(store, key)
}
