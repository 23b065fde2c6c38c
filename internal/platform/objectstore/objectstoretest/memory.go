// Package objectstoretest has stores for tests: one in memory, and a wrapper that injects faults.
package objectstoretest

import (
	"bytes"
	"context"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/platform/objectstore"
)

// Memory is an objectstore.Store that starts no goroutine, so it also works in virtual time.
type Memory struct {
	// Identity is the result of GetIdentity. Set it before the first request.
	Identity string

	mutex      sync.Mutex
	objects    map[string]object
	writeCount int
}

type object struct {
	data       []byte
	version    objectstore.Version
	modifiedAt time.Time
}

// NewMemory returns an empty store.
func NewMemory() *Memory { return &Memory{objects: make(map[string]object)} }

// GetIdentity implements objectstore.GetIdentity.
func (m *Memory) GetIdentity() string { return m.Identity }

// Read implements objectstore.Store.
func (m *Memory) Read(ctx context.Context, key string) ([]byte, objectstore.Version, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	stored, exists := m.objects[key]
	if !exists && ctx.Err() == nil {
		return nil, objectstore.Absent, objectstore.ErrNotFound
	}
	return bytes.Clone(stored.data), stored.version, context.Cause(ctx)
}

// Open implements objectstore.Store.
func (m *Memory) Open(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	data, _, err := m.Read(ctx, key)
	if err != nil {
		return nil, 0, err
	}
	return io.NopCloser(bytes.NewReader(data[min(offset, int64(len(data))):])), int64(len(data)), nil
}

// Swap implements objectstore.Store.
func (m *Memory) Swap(ctx context.Context, key string, expected objectstore.Version, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.objects[key].version != expected && ctx.Err() == nil {
		return objectstore.ErrConditionFailed
	}
	return m.setObject(ctx, key, bytes.Clone(data))
}

// Upload implements objectstore.Store.
func (m *Memory) Upload(ctx context.Context, key string, body io.Reader) error {
	data, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.setObject(ctx, key, data)
}

// setObject requires mutex.
func (m *Memory) setObject(ctx context.Context, key string, data []byte) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	m.writeCount++
	m.objects[key] = object{data: data, version: objectstore.Version(strconv.Itoa(m.writeCount)), modifiedAt: time.Now()}
	return nil
}

// List implements objectstore.Store.
func (m *Memory) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.Info, error] {
	return func(yield func(objectstore.Info, error) bool) {
		if err := context.Cause(ctx); err != nil {
			yield(objectstore.Info{}, err)
			return
		}
		var infos []objectstore.Info
		m.mutex.Lock()
		for key, stored := range m.objects {
			if strings.HasPrefix(key, prefix) && key > startAfter {
				infos = append(infos, objectstore.Info{Key: key, Size: int64(len(stored.data)), ModifiedAt: stored.modifiedAt})
			}
		}
		m.mutex.Unlock()
		slices.SortFunc(infos, func(a, b objectstore.Info) int { return strings.Compare(a.Key, b.Key) })
		for _, info := range infos {
			if !yield(info, nil) {
				return
			}
		}
	}
}

// Delete implements objectstore.Store.
func (m *Memory) Delete(ctx context.Context, key string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if ctx.Err() == nil {
		delete(m.objects, key)
	}
	return context.Cause(ctx)
}
