package objectstore_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/objectstore"
)

func TestCopyOfADirectoryHasAnotherIdentity(t *testing.T) {
	root := filepath.Join(t.TempDir(), "archive")
	readIdentity := func() string {
		store := objectstore.NewDirectory(root)
		if err := store.Upload(t.Context(), "a/b", strings.NewReader("content")); err != nil {
			t.Fatal(err)
		}
		return objectstore.GetIdentity(store)
	}
	original := readIdentity()
	if reopened := readIdentity(); original == "" || reopened != original {
		t.Errorf("the identity is %q, and then %q", original, reopened)
	}
	if err := os.Rename(root, root+".original"); err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(root, os.DirFS(root+".original")); err != nil {
		t.Fatal(err)
	}
	if copied := readIdentity(); copied == original {
		t.Errorf("a copy at the same path has the identity %q too", copied)
	}
}
