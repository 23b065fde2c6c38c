package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	mathrand "math/rand/v2"
	"strings"
	"time"

	"mumble.social/mumble/internal/platform/objectstore"
)

const (
	// requestTimeout ends a request that has moved no byte for that long.
	requestTimeout = time.Minute
	// maxUpdateTime bounds the attempts of an update that keeps meeting other writers'.
	maxUpdateTime = time.Minute
	// maxConflictDelay bounds the random wait before an update is repeated after another writer's.
	maxConflictDelay = 10 * time.Millisecond
)

// Archive holds the objects of one service. Names follow the rules for the keys of objectstore.Store; "record" and
// those under "policies/" belong to this package. It is safe for concurrent use.
type Archive struct {
	location        *Location
	role, publicURL string
	prefix          string
}

// ObjectInfo describes a listed object.
type ObjectInfo struct {
	Name       string
	Size       int64     // As stored, so with the overhead of encryption.
	ModifiedAt time.Time // By the store's clock.
}

func withRequestTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return objectstore.WithStallTimeout(ctx, requestTimeout)
}

// CheckStore is that of the archive's location.
func (a *Archive) CheckStore(ctx context.Context) error { return a.location.CheckStore(ctx) }

// Key returns the key of the archive's location.
func (a *Archive) Key() *Key { return a.location.key }

// HashName returns 40 hexadecimal digits that identify text, and reveal nothing about it without the key.
func (a *Archive) HashName(text string) string { return a.location.key.hashName(a.prefix + text) }

// describeError adds the name of an object to an error of this package, or returns nil.
func (a *Archive) describeError(name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("archive object %s: %w", a.prefix+name, err)
}

func (a *Archive) convertStoreError(name string, err error) error {
	switch {
	case err == objectstore.ErrNotFound:
		err = ErrNotFound
	case errors.Is(err, objectstore.ErrNotFound): // It has a reason.
		err = fmt.Errorf("%w: %w", ErrNotFound, err)
	case errors.Is(err, objectstore.ErrConditionFailed):
		err = ErrExists
	case err != nil:
		err = fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return a.describeError(name, err)
}

// ReadObject returns a whole object. OpenStream reads one in bounded memory.
func (a *Archive) ReadObject(ctx context.Context, name string) ([]byte, error) {
	data, _, err := a.readVersion(ctx, name)
	return data, err
}

func (a *Archive) readVersion(ctx context.Context, name string) ([]byte, objectstore.Version, error) {
	ctx, cancel := withRequestTimeout(ctx)
	defer cancel()
	ciphertext, version, err := a.location.store.Read(ctx, a.prefix+name)
	if err != nil {
		return nil, objectstore.Absent, a.convertStoreError(name, err)
	}
	data, err := a.location.key.decrypt(ciphertext, a.prefix+name)
	return data, version, a.describeError(name, err)
}

// HasObject does not authenticate the object.
func (a *Archive) HasObject(ctx context.Context, name string) (bool, error) {
	ctx, cancel := withRequestTimeout(ctx)
	defer cancel()
	body, _, err := a.location.store.Open(ctx, a.prefix+name, 0)
	if err == nil {
		_ = body.Close() // It was not read.
	} else if !errors.Is(err, objectstore.ErrNotFound) {
		return false, a.convertStoreError(name, err)
	}
	return err == nil, nil
}

// CreateObject writes an object unless one with the name exists, in which case it returns ErrExists. It succeeds if
// that object has the same data, so it can be repeated after ErrUnavailable.
func (a *Archive) CreateObject(ctx context.Context, name string, data []byte) error {
	return a.swapObject(ctx, name, objectstore.Absent, data)
}

// swapObject returns ErrExists if the object has neither the expected version nor data.
func (a *Archive) swapObject(ctx context.Context, name string, expected objectstore.Version, data []byte) error {
	if err := a.location.CheckStore(ctx); err != nil {
		return err
	}
	ciphertext, err := a.location.key.encrypt(data, a.prefix+name)
	if err != nil {
		return err
	}
	ctx, cancel := withRequestTimeout(ctx)
	defer cancel()
	err = a.convertStoreError(name, a.location.store.Swap(ctx, a.prefix+name, expected, ciphertext))
	if !errors.Is(err, ErrExists) {
		return err
	}
	switch stored, readErr := a.ReadObject(ctx, name); {
	case errors.Is(readErr, ErrNotFound):
		return a.convertStoreError(name, errors.New("a concurrent request interfered with the write"))
	case readErr != nil:
		return readErr
	case bytes.Equal(stored, data):
		return nil
	}
	return err
}

// UpdateObject replaces an object by the result of update, atomically, and returns that result. update gets nil if the
// object is absent. It runs again after another writer's change, which may already include its own first result. A
// result that equals the stored data is not written.
func (a *Archive) UpdateObject(ctx context.Context, name string, update func(stored []byte) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, maxUpdateTime)
	defer cancel()
	for {
		stored, version, err := a.readVersion(ctx, name)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, err
		}
		next, err := update(stored)
		if err != nil || bytes.Equal(next, stored) {
			return next, err
		}
		if err := a.swapObject(ctx, name, version, next); !errors.Is(err, ErrExists) {
			return next, err
		}
		time.Sleep(mathrand.N(maxConflictDelay))
	}
}

// ListObjects returns the objects whose names have prefix and are above startAfter, in byte order. It ends after an
// error.
func (a *Archive) ListObjects(ctx context.Context, prefix, startAfter string) iter.Seq2[ObjectInfo, error] {
	if startAfter != "" {
		startAfter = a.prefix + startAfter
	}
	return func(yield func(ObjectInfo, error) bool) {
		for info, err := range a.location.store.List(ctx, a.prefix+prefix, startAfter) {
			object := ObjectInfo{Name: strings.TrimPrefix(info.Key, a.prefix), Size: info.Size, ModifiedAt: info.ModifiedAt}
			if !yield(object, a.convertStoreError(prefix, err)) {
				return
			}
		}
	}
}

// DeleteObject also succeeds if the object does not exist.
func (a *Archive) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := withRequestTimeout(ctx)
	defer cancel()
	return a.convertStoreError(name, a.location.store.Delete(ctx, a.prefix+name))
}
