// Package objectstore stores immutable byte strings under keys, in a directory or in an S3-compatible bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"strings"
	"time"
)

var (
	// ErrNotFound means that the store answered, and has no object with the key.
	ErrNotFound = errors.New("no such object")
	// ErrConditionFailed means that the stored version is not the expected one. A client library may have repeated the
	// request after a lost response, so the stored object can be the caller's own.
	ErrConditionFailed = errors.New("the object has another version than the write expected")
)

// Version identifies the content of an object. Equal contents can have equal versions.
type Version string

// Absent is the version of an object that does not exist.
const Absent Version = ""

// Info describes a listed object.
type Info struct {
	Key        string
	Size       int64
	ModifiedAt time.Time // By the store's clock.
}

// SizedReader is a body of Upload with an estimate of its size, which may be too low by a factor of three.
type SizedReader struct {
	io.Reader
	ExpectedBytes int64
}

// Store is safe for concurrent use, also by several processes. A write is atomic, and on return it is durable and
// visible to every later request. After an error other than those above, a write may still take effect.
//
// The stores of this package end a request that moves no byte, and continue an interrupted transfer. A caller bounds its
// wait with WithStallTimeout, and not with a deadline, which a large or slow transfer would never meet.
//
// A key has segments of letters, digits, '-', '_' and '.', separated by '/'. No segment starts with '.', and no key is
// the leading segments of another.
type Store interface {
	// Read returns a whole object.
	Read(ctx context.Context, key string) ([]byte, Version, error)
	// Open returns an object from offset, which is below its size, to its end. size is that of the whole object.
	Open(ctx context.Context, key string, offset int64) (body io.ReadCloser, size int64, err error)
	// Swap writes an object if its stored version is expected. It returns errors.ErrUnsupported if the store has no such write.
	Swap(ctx context.Context, key string, expected Version, data []byte) error
	// Upload creates or replaces an object of any size, in bounded memory. It stores nothing if body fails.
	Upload(ctx context.Context, key string, body io.Reader) error
	// List returns the objects whose keys have prefix and are above startAfter, in byte order. It ends after an error.
	List(ctx context.Context, prefix, startAfter string) iter.Seq2[Info, error]
	// Delete also succeeds if the object does not exist.
	Delete(ctx context.Context, key string) error
}

// GetIdentity returns a name of store that a copy of its objects does not have, or "" if it has none yet. Clients that reach one
// store by different paths or endpoints get different names. It sends no request.
func GetIdentity(store Store) string {
	if identified, isIdentified := store.(interface{ GetIdentity() string }); isIdentified {
		return identified.GetIdentity()
	}
	return ""
}

// Open returns the store at file:///PATH or s3://BUCKET/PREFIX. It sends no request.
func Open(ctx context.Context, location string) (Store, error) {
	parsed, err := url.Parse(strings.TrimSpace(location))
	switch {
	case err != nil || parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "":
		return nil, errors.New("expected file:///PATH or s3://BUCKET/PREFIX, without credentials, query or fragment")
	case parsed.Scheme == "file" && (parsed.Host == "" || parsed.Host == "localhost") && strings.HasPrefix(parsed.Path, "/"):
		return NewDirectory(parsed.Path), nil
	case parsed.Scheme == "s3" && parsed.Host != "":
		return OpenBucket(ctx, parsed.Host, parsed.Path)
	}
	return nil, fmt.Errorf("%q is neither file:///PATH, with an absolute path, nor s3://BUCKET/PREFIX", location)
}
