package blobs

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore"
)

const testObjectBytes = 3 << 20

func writeTestObject(t testing.TB) *archive.Archive {
	service := archivetest.OpenLocation(objectstore.NewDirectory(t.TempDir())).OpenService("host", "https://host.test", "")
	if err := service.WriteStream(t.Context(), "blob", bytes.NewReader(make([]byte, testObjectBytes))); err != nil {
		t.Fatal(err)
	}
	return service
}

func copyTestObject(t testing.TB, service *archive.Archive, output io.Writer) error {
	stream, err := service.OpenStream(t.Context(), "blob")
	if err != nil {
		return err
	}
	defer stream.Close()
	_, err = (&deferredResponse{target: httptest.NewRecorder(), output: output, status: http.StatusOK}).ReadFrom(io.LimitReader(stream, testObjectBytes))
	return err
}

// blockedWriter reports its first write, and fails it once released is closed.
type blockedWriter struct {
	events   chan<- error
	released <-chan struct{}
}

func (w blockedWriter) Write([]byte) (int, error) {
	w.events <- nil
	<-w.released
	return 0, io.ErrClosedPipe
}

func measureLiveBytes() int64 {
	runtime.GC()
	runtime.GC() // The second collection empties every sync.Pool.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The test is not parallel, because it measures the heap of the process.
func TestBlockedDownloadHoldsTwoChunks(t *testing.T) {
	const downloadCount, maxHeldBytes = 128, 170 << 10
	service, events, released := writeTestObject(t), make(chan error, 2*downloadCount), make(chan struct{})
	initialBytes := measureLiveBytes()
	for range downloadCount {
		go func() { events <- copyTestObject(t, service, blockedWriter{events, released}) }()
		if err := <-events; err != nil {
			close(released)
			t.Fatal(err)
		}
	}
	heldBytes := (measureLiveBytes() - initialBytes) / downloadCount
	close(released)
	for range downloadCount {
		<-events
	}
	if heldBytes > maxHeldBytes {
		t.Errorf("each download holds %d bytes, expected at most %d", heldBytes, maxHeldBytes)
	}
	t.Logf("each download holds %d KiB", heldBytes>>10)
}

func BenchmarkDownloadObject(b *testing.B) {
	service := writeTestObject(b)
	b.SetBytes(testObjectBytes)
	b.ReportAllocs()
	for b.Loop() {
		if err := copyTestObject(b, service, io.Discard); err != nil {
			b.Fatal(err)
		}
	}
}
