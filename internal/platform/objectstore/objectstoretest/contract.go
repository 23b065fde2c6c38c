package objectstoretest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/iotest"

	"mumble.social/mumble/internal/platform/objectstore"
)

// CheckContract tests the promises of objectstore.Store on an empty store.
func CheckContract(t *testing.T, store objectstore.Store) {
	t.Run("conditions", func(t *testing.T) { checkConditions(t, store) })
	t.Run("concurrent swaps", func(t *testing.T) { checkConcurrentSwaps(t, store) })
	t.Run("uploads and ranges", func(t *testing.T) { checkUploads(t, store) })
	t.Run("listings", func(t *testing.T) { checkListings(t, store) })
}

func expectError(t *testing.T, action string, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("%s: got %v, expected %v", action, err, expected)
	}
}

func checkConditions(t *testing.T, store objectstore.Store) {
	const key = "conditions/object"
	ctx := t.Context()
	_, _, err := store.Read(ctx, key)
	expectError(t, "reading an absent object", err, objectstore.ErrNotFound)
	expectError(t, "creating", store.Swap(ctx, key, objectstore.Absent, []byte("first")), nil)
	expectError(t, "creating again", store.Swap(ctx, key, objectstore.Absent, []byte("other")), objectstore.ErrConditionFailed)
	_, first, err := store.Read(ctx, key)
	expectError(t, "reading", err, nil)
	expectError(t, "replacing", store.Swap(ctx, key, first, []byte("second")), nil)
	expectError(t, "replacing an outdated version", store.Swap(ctx, key, first, []byte("other")), objectstore.ErrConditionFailed)
	data, second, err := store.Read(ctx, key)
	if err != nil || string(data) != "second" {
		t.Fatalf("got %q and %v, expected second", data, err)
	}
	for range 2 {
		expectError(t, "deleting", store.Delete(ctx, key), nil)
	}
	expectError(t, "replacing a deleted object", store.Swap(ctx, key, second, []byte("other")), objectstore.ErrConditionFailed)
	_, _, err = store.Open(ctx, key, 0)
	expectError(t, "opening a deleted object", err, objectstore.ErrNotFound)
}

// checkConcurrentSwaps counts with compare-and-swap. Two writers that win the same version lose an increment.
func checkConcurrentSwaps(t *testing.T, store objectstore.Store) {
	const key, writerCount, incrementCount = "swaps/counter", 4, 10
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for successCount := 0; successCount < incrementCount; {
				data, version, err := store.Read(t.Context(), key)
				if err == nil || errors.Is(err, objectstore.ErrNotFound) {
					count, _ := strconv.Atoi(string(data)) // Zero for an absent object.
					err = store.Swap(t.Context(), key, version, []byte(strconv.Itoa(count+1)))
				}
				if err == nil {
					successCount++
				} else if !errors.Is(err, objectstore.ErrConditionFailed) {
					t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	if data, _, err := store.Read(t.Context(), key); string(data) != strconv.Itoa(writerCount*incrementCount) {
		t.Errorf("got %q and %v after %d increments", data, err, writerCount*incrementCount)
	}
}

func checkUploads(t *testing.T, store objectstore.Store) {
	for _, size := range []int{1, 8 << 20, 17<<20 + 3} {
		key, content := fmt.Sprint("uploads/", size), make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
		expectError(t, "uploading", store.Upload(t.Context(), key, bytes.NewReader(content)), nil)
		failing := io.MultiReader(bytes.NewReader(make([]byte, size)), iotest.ErrReader(ErrInjected))
		expectError(t, "uploading a failing body", store.Upload(t.Context(), key, failing), ErrInjected)
		for _, offset := range []int{0, size / 2, size - 1} {
			body, storedSize, err := store.Open(t.Context(), key, int64(offset))
			expectError(t, "opening", err, nil)
			data, err := io.ReadAll(body)
			if err = errors.Join(err, body.Close()); err != nil || storedSize != int64(size) || !bytes.Equal(data, content[offset:]) {
				t.Errorf("size=%d offset=%d: got %d bytes, size %d and %v", size, offset, len(data), storedSize, err)
			}
		}
	}
}

func checkListings(t *testing.T, store objectstore.Store) {
	keys := []string{"list/a/1", "list/a/2", "list/a/3", "list/ab", "list/b/c/1", "list2/a"}
	for _, key := range keys {
		expectError(t, "creating", store.Swap(t.Context(), key, objectstore.Absent, []byte(key)), nil)
	}
	for _, test := range []struct {
		prefix, startAfter string
		expected           []string
	}{
		{"list/", "", keys[:5]},
		{"list/a/", "", keys[:3]},
		{"list/a", "", keys[:4]},
		{"list/a/", "list/a/1", keys[1:3]},
		{"list/a/", "list/a/15", keys[1:3]},
		{"list/a/", "list/a/3", nil},
		{"list/absent/", "", nil},
	} {
		var listed []string
		for info, err := range store.List(t.Context(), test.prefix, test.startAfter) {
			if err != nil || info.Size != int64(len(info.Key)) || info.ModifiedAt.IsZero() {
				t.Fatalf("got %+v and %v", info, err)
			}
			listed = append(listed, info.Key)
		}
		if !slices.Equal(listed, test.expected) {
			t.Errorf("prefix=%q startAfter=%q: got %v, expected %v", test.prefix, test.startAfter, listed, test.expected)
		}
	}
}
