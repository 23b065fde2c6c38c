package objectstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

// Package test/archive runs the same suite on an S3 server.
func TestStoresKeepTheContract(t *testing.T) {
	t.Run("memory", func(t *testing.T) {
		objectstoretest.CheckContract(t, objectstoretest.NewFaulty(objectstoretest.NewMemory()))
	})
	t.Run("directory", func(t *testing.T) {
		objectstoretest.CheckContract(t, objectstore.NewDirectory(filepath.Join(t.TempDir(), "new", "objects")))
	})
}

func TestUnmountedDirectoryIsAFailureAndNotEmpty(t *testing.T) {
	root := filepath.Join(t.TempDir(), "objects")
	store := objectstore.NewDirectory(root)
	if err := store.Swap(t.Context(), "a/b", objectstore.Absent, []byte("data")); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Rename(root, root+".away"), os.Mkdir(root, 0o700)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := store.Read(t.Context(), "a/b"); err == nil || errors.Is(err, objectstore.ErrNotFound) {
		t.Errorf("Read returned %v, expected a failure of the store", err)
	}
	if err := store.Swap(t.Context(), "a/b", objectstore.Absent, []byte("other")); err == nil {
		t.Error("Swap wrote into the empty mount point")
	}
}

func TestOpenAcceptsOnlyAbsoluteFileAndBucketURLs(t *testing.T) {
	for location, isValid := range map[string]bool{
		"file:///var/archive": true, " file:///var/with space/\r\n": true, "s3://bucket": true, "S3://bucket/a/b/": true,
		"file://relative/path": false, "/var/archive": false, "s3:///prefix": false, "https://bucket.test": false,
		"s3://key:secret@bucket": false, "s3://bucket?region=x": false,
	} {
		if _, err := objectstore.Open(t.Context(), location); (err == nil) != isValid {
			t.Errorf("%q: got %v, expected valid=%t", location, err, isValid)
		}
	}
}
