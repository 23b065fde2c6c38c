package objectstore

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

// runBlocking returns the result of call, or an error once ctx ends or call has blocked for silenceTimeout. A context
// cannot interrupt a system call, and a hard NFS mount blocks one for as long as its server is down. So call can outlive
// this function, and must share no memory with its caller.
func runBlocking[T any](ctx context.Context, d *Directory, call func(context.Context) (T, error)) (value T, err error) {
	if err := context.Cause(ctx); err != nil {
		return value, err
	}
	ctx, timer := WithStallTimer(ctx, silenceTimeout)
	defer timer.Close()
	select {
	case d.callSlots <- struct{}{}:
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
	type result struct {
		value T
		err   error
	}
	results := make(chan result)
	go func() {
		defer func() { <-d.callSlots }()
		value, err := call(ctx)
		select {
		case results <- result{value, err}:
		case <-ctx.Done():
			if closer, isCloser := any(value).(io.Closer); isCloser && err == nil {
				_ = closer.Close() // Nobody has used it.
			}
		}
	}()
	select {
	case finished := <-results:
		if finished.err == nil {
			timer.noteProgress(0)
		}
		return finished.value, finished.err
	case <-ctx.Done():
		return value, context.Cause(ctx)
	}
}

// runAction is runBlocking for a call without a value.
func (d *Directory) runAction(ctx context.Context, call func(context.Context) error) error {
	_, err := runBlocking(ctx, d, func(ctx context.Context) (struct{}, error) { return struct{}{}, call(ctx) })
	return err
}

// timedFile makes each call of a file with runBlocking.
type timedFile struct {
	ctx          context.Context
	directory    *Directory
	file         *os.File
	offset, size int64
}

// transferBuffers has buffers of any capacity. A file holds one only during a call, because a client can keep its download open
// without reading.
var transferBuffers = sync.Pool{New: func() any { return new([]byte) }}

// transferBuffer reads or writes all of data through a copy, which an abandoned call keeps.
func (f *timedFile) transferBuffer(data []byte, isWrite bool) (int, error) {
	pooled := transferBuffers.Get().(*[]byte)
	*pooled = slices.Grow((*pooled)[:0], len(data))
	buffer, file, offset := (*pooled)[:len(data)], f.file, f.offset
	if isWrite {
		copy(buffer, data)
	}
	err := f.directory.runAction(f.ctx, func(context.Context) (err error) {
		if isWrite {
			_, err = file.WriteAt(buffer, offset)
		} else {
			_, err = file.ReadAt(buffer, offset)
		}
		return err
	})
	if err != nil {
		return 0, err // The call may still use buffer, so it does not return to the pool.
	}
	if f.offset += int64(len(data)); !isWrite {
		copy(data, buffer)
	}
	transferBuffers.Put(pooled)
	return len(data), nil
}

func (f *timedFile) Read(data []byte) (int, error) {
	if f.offset >= f.size {
		return 0, io.EOF
	}
	return f.transferBuffer(data[:min(int64(len(data)), f.size-f.offset, maxReadBytes)], false)
}

func (f *timedFile) Write(data []byte) (int, error) { return f.transferBuffer(data, true) }

func (f *timedFile) Sync() error {
	return f.directory.runAction(f.ctx, func(context.Context) error { return f.file.Sync() })
}

// Close does not wait, and deletes a staged file. A write was synced before, so no error is lost.
func (f *timedFile) Close() error {
	go func() {
		if _ = f.file.Close(); filepath.Dir(f.file.Name()) == f.directory.getPath(f.directory.stagingShard) {
			_ = os.Remove(f.file.Name())
		}
	}()
	return nil
}
