// Package archive is the part of an object store that belongs to one service. It encrypts and authenticates every
// object with the operator's key, and holds the service's record and policies.
package archive

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"sync/atomic"

	"mumble.social/mumble/internal/platform/objectstore"
)

// Every error of this package is one of these, or comes from a function or reader of the caller.
var (
	ErrNotFound = errors.New("the archive has no such object")
	ErrExists   = errors.New("the archive has another object with this name")
	ErrDamaged  = errors.New("the archived object is damaged")
	ErrWrongKey = errors.New("the archive was written with another key")
	// ErrUnavailable is the only error that a repetition can end. A write that returns it may still take effect.
	ErrUnavailable = errors.New("the archive is unavailable")
	// ErrUnsupportedStore means that the store would let two writers overwrite each other.
	ErrUnsupportedStore = errors.New("the object store does not enforce conditional writes (If-None-Match and If-Match)")
)

// Location is a store and a key, which any number of services can share.
type Location struct {
	store     objectstore.Store
	key       *Key
	isChecked atomic.Bool // CheckStore has succeeded.
}

// NewLocation sends no request.
func NewLocation(store objectstore.Store, key *Key) *Location {
	return &Location{store: store, key: key}
}

// Key returns the key, with which a caller can encrypt files that it keeps elsewhere.
func (l *Location) Key() *Key { return l.key }

// GetStoreIdentity is objectstore.GetIdentity for the location's store.
func (l *Location) GetStoreIdentity() string { return objectstore.GetIdentity(l.store) }

var reservedCharacters = regexp.MustCompile(`[^A-Za-z0-9.-]+`)

// OpenService returns the archive of the service with a role and a normalized public URL. part separates several
// states of one service, such as partitions, and is otherwise empty. The prefix does not depend on the key, so a wrong
// key is an error and not a new service. OpenService sends no request.
func (l *Location) OpenService(role, publicURL, part string) *Archive {
	name := publicURL
	if part != "" {
		name += " part " + part
	}
	return &Archive{location: l, role: role, publicURL: publicURL, prefix: role + "/" + reservedCharacters.ReplaceAllString(name, "_") + "/"}
}

// CheckStore returns ErrUnsupportedStore unless the store refuses writes whose condition is false, and accepts the
// others. Every conditional write calls it first. After one success it sends no more requests.
func (l *Location) CheckStore(ctx context.Context) error {
	if l.isChecked.Load() {
		return nil
	}
	ctx, cancel := withRequestTimeout(ctx)
	defer cancel()
	key := "probes/" + rand.Text()
	err := probeConditions(ctx, l.store, key)
	_ = l.store.Delete(ctx, key) // A probe that remains has one byte, and is never read.
	switch {
	case err == nil:
		l.isChecked.Store(true)
	case errors.Is(err, errors.ErrUnsupported):
		err = fmt.Errorf("%w: %w", ErrUnsupportedStore, err)
	case !errors.Is(err, ErrUnsupportedStore):
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}

// swapProbe makes a write whose condition is true, and returns the resulting version. A refusal can be that of a repeated
// request, or a transient conflict, so only several that leave the object unchanged show a property of the store.
func swapProbe(ctx context.Context, store objectstore.Store, key string, expected objectstore.Version, data []byte) (objectstore.Version, error) {
	const maxAttempts = 3
	for range maxAttempts {
		swapErr := store.Swap(ctx, key, expected, data)
		if swapErr != nil && !errors.Is(swapErr, objectstore.ErrConditionFailed) {
			return objectstore.Absent, swapErr
		}
		stored, version, err := store.Read(ctx, key)
		if swapErr == nil || bytes.Equal(stored, data) || err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return version, err
		}
	}
	return objectstore.Absent, fmt.Errorf("%w: it refuses a write whose condition is true", ErrUnsupportedStore)
}

func probeConditions(ctx context.Context, store objectstore.Store, key string) error {
	firstVersion, err := swapProbe(ctx, store, key, objectstore.Absent, []byte{1})
	if err != nil {
		return err
	}
	if _, err := swapProbe(ctx, store, key, firstVersion, []byte{2}); err != nil {
		return err
	}
	for _, outdated := range []objectstore.Version{objectstore.Absent, firstVersion} {
		switch err := store.Swap(ctx, key, outdated, []byte{3}); {
		case err == nil:
			return ErrUnsupportedStore
		case !errors.Is(err, objectstore.ErrConditionFailed):
			return err
		}
	}
	return nil
}
