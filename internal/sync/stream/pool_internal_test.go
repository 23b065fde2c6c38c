package stream

import "testing"

func TestRecycledBuffersFitTheirNextFrame(t *testing.T) {
	sizes := []int{0, minPooledFrameBytes - 1, minPooledFrameBytes, minPooledFrameBytes + 1, 3*frameClassBytes - 1, 3 * frameClassBytes,
		maxPooledFrameBytes - 1, maxPooledFrameBytes, maxPooledFrameBytes + 1}
	for _, recycledBytes := range sizes {
		for _, sizeBytes := range sizes {
			RecycleFrame(make([]byte, recycledBytes)) // A fragmented message has any capacity.
			first, second := AllocateFrame(sizeBytes), AllocateFrame(sizeBytes)
			if len(first) != sizeBytes || len(second) != sizeBytes || sizeBytes > 0 && &first[0] == &second[0] {
				t.Errorf("after recycling %d bytes, AllocateFrame(%d) gives %d and %d bytes, expected two distinct buffers of that size",
					recycledBytes, sizeBytes, len(first), len(second))
			}
		}
	}
}
