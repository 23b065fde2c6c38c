package stream

import "sync"

// A purge makes a view receive hundreds of megabytes a second in large frames that it needs only briefly.
// Reusing their buffers halves the frequency of its garbage collections. See journal/decisions/purge-margin.md.
const (
	// The capacity of a reusable buffer is a multiple of frameClassBytes.
	frameClassBytes     = 16 << 10
	minPooledFrameBytes = 2 * frameClassBytes
	maxPooledFrameBytes = 1 << 20
)

// framePools is indexed by capacity, in units of frameClassBytes. Its elements are of type *[]byte.
var framePools [maxPooledFrameBytes/frameClassBytes + 1]sync.Pool

// AllocateFrame returns a buffer of sizeBytes, with any content.
func AllocateFrame(sizeBytes int) []byte {
	if sizeBytes < minPooledFrameBytes || sizeBytes > maxPooledFrameBytes {
		return make([]byte, sizeBytes)
	}
	class := (sizeBytes + frameClassBytes - 1) / frameClassBytes
	if buffer, found := framePools[class].Get().(*[]byte); found {
		return (*buffer)[:sizeBytes]
	}
	return make([]byte, sizeBytes, class*frameClassBytes)
}

// RecycleFrame lets a subscription overwrite a frame that Subscribe delivered. Nothing may refer to any
// part of the frame afterwards. Calling it is optional.
func RecycleFrame(frame []byte) {
	if capacity := cap(frame); capacity >= minPooledFrameBytes && capacity <= maxPooledFrameBytes {
		framePools[capacity/frameClassBytes].Put(new(frame))
	}
}
