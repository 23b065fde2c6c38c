package objectstoretest

import (
	"context"
	"errors"
	"io"
	"iter"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/objectstore"
)

// ErrInjected is the error of a request that a Fault has failed.
var ErrInjected = errors.New("injected failure of the object store")

// Request describes a call of a store.
type Request struct {
	Method string // The name of the method of objectstore.Store.
	Key    string // The prefix, for List.
}

// IsWrite reports whether the request changes the store.
func (r Request) IsWrite() bool {
	return r.Method == "Swap" || r.Method == "Upload" || r.Method == "Delete"
}

// Fault says what happens to one request. The zero value is no fault.
type Fault struct {
	Delay         time.Duration // Before the request takes effect. The end of its context ends the wait.
	IsRefused     bool          // The request fails without an effect.
	LosesResponse bool          // The request takes effect, and then fails.
}

// Faulty is one client's path to a store. Give each node its own to cut off only that node.
type Faulty struct {
	store       objectstore.Store
	selectFault atomic.Pointer[func(Request) Fault]
}

// NewFaulty returns a wrapper of store that has no fault yet.
func NewFaulty(store objectstore.Store) *Faulty {
	faulty := &Faulty{store: store}
	faulty.SetFault(Fault{})
	return faulty
}

// GetIdentity implements objectstore.GetIdentity.
func (f *Faulty) GetIdentity() string { return objectstore.GetIdentity(f.store) }

// SetFault applies fault to every later request.
func (f *Faulty) SetFault(fault Fault) { f.SetFaultFunc(func(Request) Fault { return fault }) }

// SetFaultFunc calls selectFault, concurrently, for every later request.
func (f *Faulty) SetFaultFunc(selectFault func(Request) Fault) { f.selectFault.Store(&selectFault) }

func (f *Faulty) sendRequest(ctx context.Context, request Request, send func() error) error {
	fault := (*f.selectFault.Load())(request)
	if fault.Delay > 0 {
		select {
		case <-time.After(fault.Delay):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if fault.IsRefused {
		return ErrInjected
	}
	if err := send(); !fault.LosesResponse {
		return err
	}
	return ErrInjected
}

// Read implements objectstore.Store.
func (f *Faulty) Read(ctx context.Context, key string) (data []byte, version objectstore.Version, err error) {
	err = f.sendRequest(ctx, Request{"Read", key}, func() (err error) {
		data, version, err = f.store.Read(ctx, key)
		return err
	})
	return data, version, err
}

// Open implements objectstore.Store.
func (f *Faulty) Open(ctx context.Context, key string, offset int64) (body io.ReadCloser, size int64, err error) {
	err = f.sendRequest(ctx, Request{"Open", key}, func() (err error) {
		body, size, err = f.store.Open(ctx, key, offset)
		return err
	})
	if err != nil && body != nil {
		return nil, 0, errors.Join(err, body.Close())
	}
	return body, size, err
}

// Swap implements objectstore.Store.
func (f *Faulty) Swap(ctx context.Context, key string, expected objectstore.Version, data []byte) error {
	return f.sendRequest(ctx, Request{"Swap", key}, func() error { return f.store.Swap(ctx, key, expected, data) })
}

// Upload implements objectstore.Store.
func (f *Faulty) Upload(ctx context.Context, key string, body io.Reader) error {
	return f.sendRequest(ctx, Request{"Upload", key}, func() error { return f.store.Upload(ctx, key, body) })
}

// List implements objectstore.Store.
func (f *Faulty) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.Info, error] {
	return func(yield func(objectstore.Info, error) bool) {
		if err := f.sendRequest(ctx, Request{"List", prefix}, func() error { return nil }); err != nil {
			yield(objectstore.Info{}, err)
			return
		}
		f.store.List(ctx, prefix, startAfter)(yield)
	}
}

// Delete implements objectstore.Store.
func (f *Faulty) Delete(ctx context.Context, key string) error {
	return f.sendRequest(ctx, Request{"Delete", key}, func() error { return f.store.Delete(ctx, key) })
}
