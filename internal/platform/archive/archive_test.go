package archive_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

const prefix = "host/https_host.test/"

func openService(store objectstore.Store) *archive.Archive {
	return archivetest.OpenLocation(store).OpenService("host", "https://host.test", "")
}

func expectError(t testing.TB, action string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s: got %v, expected %v", action, err, expected)
	}
}

func generateContent(seed uint64, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(content)
	return content
}

func readStream(ctx context.Context, service *archive.Archive, name string) ([]byte, error) {
	stream, err := service.OpenStream(ctx, name)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return io.ReadAll(stream)
}

func TestCreationIsRepeatableAndExclusive(t *testing.T) {
	store := objectstoretest.NewFaulty(objectstoretest.NewMemory())
	service := openService(store)
	store.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
		return objectstoretest.Fault{LosesResponse: request.Key == prefix+"log/1"}
	})
	expectError(t, "a lost response", service.CreateObject(t.Context(), "log/1", []byte("first")), archive.ErrUnavailable)
	store.SetFault(objectstoretest.Fault{})
	expectError(t, "the repetition", service.CreateObject(t.Context(), "log/1", []byte("first")), nil)
	expectError(t, "another writer", service.CreateObject(t.Context(), "log/1", []byte("other")), archive.ErrExists)
	if data, err := service.ReadObject(t.Context(), "log/1"); string(data) != "first" {
		t.Errorf("got %q and %v", data, err)
	}
}

func TestStreamsReturnEveryRange(t *testing.T) {
	service, random := openService(objectstoretest.NewMemory()), rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, 65535, 65536, 65537, 2 << 20, 3<<20 + 17} {
		content := generateContent(1, size)
		expectError(t, "writing", service.WriteStream(t.Context(), "blob", bytes.NewReader(content)), nil)
		if data, err := readStream(t.Context(), service, "blob"); err != nil || !bytes.Equal(data, content) {
			t.Fatalf("size=%d: got %d bytes and %v", size, len(data), err)
		}
		stream, err := service.OpenStream(t.Context(), "blob")
		expectError(t, "opening", err, nil)
		for range 20 {
			start := random.IntN(size + 1)
			expected := content[start : start+random.IntN(size-start+1)]
			data, err := io.ReadAll(io.NewSectionReader(stream, int64(start), int64(len(expected))))
			if err != nil || !bytes.Equal(data, expected) {
				t.Fatalf("size=%d start=%d: got %d bytes and %v, expected %d", size, start, len(data), err, len(expected))
			}
		}
		expectError(t, "closing", stream.Close(), nil)
	}
}

func TestFailingContentStoresNothing(t *testing.T) {
	service := openService(objectstoretest.NewMemory())
	content := io.MultiReader(strings.NewReader("part"), iotest.ErrReader(io.ErrUnexpectedEOF))
	expectError(t, "writing", service.WriteStream(t.Context(), "blob", content), io.ErrUnexpectedEOF)
	_, err := service.OpenStream(t.Context(), "blob")
	expectError(t, "opening", err, archive.ErrNotFound)
}

func TestStoreFailureDuringAStreamIsNotDamage(t *testing.T) {
	store := objectstoretest.NewFaulty(objectstoretest.NewMemory())
	service := openService(store)
	expectError(t, "writing", service.WriteStream(t.Context(), "blob", bytes.NewReader(make([]byte, 3<<20))), nil)
	stream, err := service.OpenStream(t.Context(), "blob")
	expectError(t, "opening", err, nil)
	defer stream.Close()
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	_, err = io.ReadAll(stream)
	expectError(t, "reading", err, archive.ErrUnavailable)
}

func TestChangedObjectsAreNeverReturned(t *testing.T) {
	store, random := objectstoretest.NewMemory(), rand.New(rand.NewPCG(3, 4))
	service := openService(store)
	expectError(t, "writing", service.CreateObject(t.Context(), "a", generateContent(2, 140_000)), nil)
	stored, _, _ := store.Read(t.Context(), prefix+"a")
	expectDamage := func(description, name string, ciphertext []byte) {
		expectError(t, "storing", store.Upload(t.Context(), prefix+name, bytes.NewReader(ciphertext)), nil)
		_, err := service.ReadObject(t.Context(), name)
		expectError(t, "ReadObject after "+description, err, archive.ErrDamaged)
		_, err = readStream(t.Context(), service, name)
		expectError(t, "OpenStream after "+description, err, archive.ErrDamaged)
	}
	expectDamage("a rename", "b", stored)
	expectDamage("an extension", "a", append(bytes.Clone(stored), 0))
	for attempt := range 500 {
		offset := attempt // Every byte of the header, and then random ones.
		if attempt > 300 {
			offset = random.IntN(len(stored))
		}
		changed := bytes.Clone(stored)
		changed[offset] ^= 1 << random.IntN(8)
		expectDamage(fmt.Sprint("a flipped bit at ", offset), "a", changed)
		expectDamage(fmt.Sprint("a truncation to ", offset), "a", stored[:offset])
	}
}

func FuzzReadObject(f *testing.F) {
	store := objectstoretest.NewMemory()
	service := openService(store)
	expectError(f, "writing", service.CreateObject(f.Context(), "a", []byte("content")), nil)
	stored, _, _ := store.Read(f.Context(), prefix+"a")
	f.Add(stored)
	f.Fuzz(func(t *testing.T, ciphertext []byte) {
		expectError(t, "storing", store.Upload(t.Context(), prefix+"a", bytes.NewReader(ciphertext)), nil)
		if data, err := readStream(t.Context(), service, "a"); err == nil && string(data) != "content" {
			t.Errorf("got %q", data)
		}
	})
}

func TestWrongKeyIsAnErrorAndNotANewService(t *testing.T) {
	store := objectstoretest.NewMemory()
	register := func(record *archive.Record) error { record.ServiceID = "id"; return nil }
	_, err := openService(store).UpdateRecord(t.Context(), register)
	expectError(t, "registering", err, nil)
	key, _ := archive.NewKey(strings.Repeat("x", archive.MinSecretLength))
	_, err = archive.NewLocation(store, key).OpenService("host", "https://host.test", "").UpdateRecord(t.Context(), register)
	expectError(t, "another key", err, archive.ErrWrongKey)
}

func TestConcurrentUpdatesOfTheRecordAreAllKept(t *testing.T) {
	const writerCount = 16
	service := openService(objectstoretest.NewMemory())
	var writers sync.WaitGroup
	for index := range writerCount {
		writers.Go(func() {
			if _, err := service.UpdateRecord(t.Context(), func(record *archive.Record) error {
				return record.SetSection(fmt.Sprint(index), index)
			}); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if record, err := service.ReadRecord(t.Context()); len(record.Sections) != writerCount {
		t.Errorf("got %+v and %v, expected %d sections", record, err, writerCount)
	}
}

// unconditionalStore ignores the conditions for which ignores returns true.
type unconditionalStore struct {
	objectstore.Store
	ignores func(expected objectstore.Version) bool
}

func (s unconditionalStore) Swap(ctx context.Context, key string, expected objectstore.Version, data []byte) error {
	if s.ignores(expected) {
		return s.Upload(ctx, key, bytes.NewReader(data))
	}
	return s.Store.Swap(ctx, key, expected, data)
}

func TestStoreWithoutConditionalWritesIsRefused(t *testing.T) {
	for _, ignoresAbsent := range []bool{true, false} {
		store := unconditionalStore{objectstoretest.NewMemory(), func(expected objectstore.Version) bool {
			return (expected == objectstore.Absent) == ignoresAbsent
		}}
		expectError(t, "creating", openService(store).CreateObject(t.Context(), "a", []byte("data")), archive.ErrUnsupportedStore)
	}
}

func TestArchivedPoliciesOverrideThoseOfAnOldDisk(t *testing.T) {
	store := objectstoretest.NewMemory()
	service := openService(store)
	expectError(t, "writing", service.WritePolicies(t.Context(), archive.Policies{"ban a.test": "1", "ban b.test": "1"}), nil)
	expectError(t, "reversing", service.WritePolicies(t.Context(), archive.Policies{"ban b.test": ""}), nil)
	expected := archive.Policies{"ban a.test": "1", "ban b.test": "", "ban c.test": "1"}
	for _, disk := range []archive.Policies{{"ban b.test": "1", "ban c.test": "1"}, nil} {
		if merged, err := service.MergePolicies(t.Context(), disk); !maps.Equal(merged, expected) {
			t.Errorf("disk=%v: got %v and %v, expected %v", disk, merged, err, expected)
		}
	}
	for info := range store.List(t.Context(), "", "") {
		if data, _, _ := store.Read(t.Context(), info.Key); bytes.Contains(data, []byte("a.test")) {
			t.Errorf("%s has a policy in plain text", info.Key)
		}
	}
}

// refusingStore fails every write that has a version as its condition.
type refusingStore struct {
	objectstore.Store
	err error
}

func (s refusingStore) Swap(ctx context.Context, key string, expected objectstore.Version, data []byte) error {
	if expected != objectstore.Absent {
		return s.err
	}
	return s.Store.Swap(ctx, key, expected, data)
}

func TestStoreThatRefusesValidConditionsIsNoOutage(t *testing.T) {
	for storeErr, expected := range map[error]error{
		errors.ErrUnsupported: archive.ErrUnsupportedStore, objectstore.ErrConditionFailed: archive.ErrUnsupportedStore, objectstoretest.ErrInjected: archive.ErrUnavailable,
	} {
		expectError(t, storeErr.Error(), openService(refusingStore{objectstoretest.NewMemory(), storeErr}).CheckStore(t.Context()), expected)
	}
}

func TestForeignObjectAmongThePoliciesIsIgnored(t *testing.T) {
	store := objectstoretest.NewMemory()
	expectError(t, "storing", store.Upload(t.Context(), prefix+"policies/Thumbs.db", strings.NewReader("")), nil)
	_, err := openService(store).MergePolicies(t.Context(), nil)
	expectError(t, "merging", err, nil)
}
