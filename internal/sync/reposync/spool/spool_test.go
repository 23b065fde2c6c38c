package spool

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func expectValue(t *testing.T, extent Extent, expected []byte) {
	t.Helper()
	actual := make([]byte, extent.Len())
	if err := extent.Read(actual); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("Read() = %.20q, %v, expected %.20q", actual, err, expected)
	}
}

func TestValuesAreSharedByKeyAndFreedWithTheirLastExtent(t *testing.T) {
	for name, fs := range map[string]vfs.FS{"disk": vfs.Default, "memory": vfs.NewMem()} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			if err := fs.MkdirAll(directory, 0o700); err != nil {
				t.Fatal(err)
			}
			large, small := bytes.Repeat([]byte("ab"), segmentBytes/2), []byte("small")
			spool := New(fs, directory, 2*segmentBytes)
			defer spool.Close()
			first, firstErr := spool.Write([]Value{{1, large}})
			second, secondErr := spool.Write([]Value{{2, small}, {1, large}})
			if err := errors.Join(firstErr, secondErr); err != nil || spool.Size() != int64(len(large)+len(small)) {
				t.Fatalf("Size() = %d, error = %v, expected one copy of each value", spool.Size(), err)
			}
			if names, err := fs.List(directory); len(names) > 0 || err != nil {
				t.Errorf("List() = %v, %v, expected no file that a crash would leave behind", names, err)
			}
			first[0].Release()
			spool.Reclaim()
			expectValue(t, second[1], large)

			if _, err := spool.Write([]Value{{3, large}}); err != nil {
				t.Fatal(err)
			}
			if _, err := spool.Write([]Value{{4, small}}); !errors.Is(err, ErrFull) {
				t.Errorf("Write() error = %v at Size() = %d, expected %v", err, spool.Size(), ErrFull)
			}
			second[1].Release()
			spool.Reclaim()
			rewritten, err := spool.Write([]Value{{1, large}})
			if err != nil {
				t.Fatalf("Write() error = %v after Reclaim", err)
			}
			expectValue(t, rewritten[0], large)
			expectValue(t, second[0], small)
		})
	}
}
