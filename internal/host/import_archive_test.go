package host_test

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

// measuringStore is a slow store that records its largest segment, which is what a change may have had to wait for.
type measuringStore struct {
	objectstore.Store
	maxSegmentBytes atomic.Int64
}

func (s *measuringStore) Swap(ctx context.Context, key string, expected objectstore.Version, data []byte) error {
	if strings.Contains(key, "/log/") {
		s.maxSegmentBytes.Store(max(s.maxSegmentBytes.Load(), int64(len(data))))
		time.Sleep(time.Duration(len(data)) * time.Second / (8 << 20))
	}
	return s.Store.Swap(ctx, key, expected, data)
}

func TestImportDoesNotOutrunTheArchive(t *testing.T) {
	store := &measuringStore{Store: objectstoretest.NewMemory()}
	f := newFixtureWithPassword(t, func(h *hosttest.Host) { h.Config.Archive = archivetest.OpenLocation(store) })
	content := make([]byte, 75_000)
	for range 60 {
		_, _ = rand.Read(content) // It never fails.
		_, err := f.alice.Write(t.Context(), "createRecord", object{
			"collection": "test.example.note", "record": object{"$type": "test.example.note", "text": base64.StdEncoding.EncodeToString(content)},
		})
		f.check(err)
	}
	export := f.export(f.alice)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.check(f.importArchive(f.alice, export))
	if byteCount := store.maxSegmentBytes.Load(); byteCount > 1<<20 {
		t.Errorf("an import of %d bytes left a backlog of %d, expected at most 1 MiB", len(export), byteCount)
	}
}
