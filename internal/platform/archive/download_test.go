package archive_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

// outageStore fails or blocks every download until outageEnd, and counts the bytes that it delivers.
type outageStore struct {
	objectstore.Store
	isBlocking bool
	outageEnd  time.Time
	byteCount  int
}

func (s *outageStore) checkAvailable(ctx context.Context) error {
	if time.Now().After(s.outageEnd) {
		return nil
	} else if s.isBlocking {
		<-ctx.Done()
	}
	return io.ErrUnexpectedEOF
}

type outageBody struct {
	io.ReadCloser
	ctx   context.Context
	store *outageStore
}

func (b outageBody) Read(buffer []byte) (int, error) {
	if err := b.store.checkAvailable(b.ctx); err != nil {
		return 0, err
	}
	byteCount, err := b.ReadCloser.Read(buffer)
	b.store.byteCount += byteCount
	return byteCount, err
}

func (s *outageStore) Open(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	if err := s.checkAvailable(ctx); err != nil {
		return nil, 0, err
	}
	body, size, err := s.Store.Open(ctx, key, offset)
	return outageBody{body, ctx, s}, size, err
}

func TestDownloadContinuesAtItsOffsetAfterALongOutage(t *testing.T) {
	content := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, test := range []struct {
		isBlocking bool
		timeout    time.Duration
		expected   error
	}{{false, time.Hour, nil}, {true, time.Hour, nil}, {false, time.Minute, archive.ErrUnavailable}} {
		synctest.Test(t, func(t *testing.T) {
			store := &outageStore{Store: objectstoretest.NewMemory(), isBlocking: test.isBlocking}
			service := archivetest.OpenLocation(store).OpenService("host", "https://host.test", "")
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			if err := service.WriteStream(ctx, "snapshot", bytes.NewReader(content)); err != nil {
				t.Fatal(err)
			}
			download, err := service.OpenDownload(ctx, "snapshot", nil)
			if err != nil {
				t.Fatal(err)
			}
			defer download.Close()
			var received bytes.Buffer
			if _, err := io.CopyN(&received, download, 3<<20+1); err != nil {
				t.Fatal(err)
			}
			store.outageEnd = time.Now().Add(10 * time.Minute)
			if _, err := io.Copy(&received, download); !errors.Is(err, test.expected) {
				t.Fatalf("%+v: error = %v", test, err)
			}
			if test.expected == nil && (!bytes.Equal(received.Bytes(), content) || store.byteCount > len(content)+512<<10) {
				t.Errorf("%+v: received %d bytes, and the store sent %d, for %d bytes of content", test, received.Len(), store.byteCount, len(content))
			}
		})
	}
}
