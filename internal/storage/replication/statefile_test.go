package replication_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"mumble.social/mumble/internal/storage/replication"
)

func createBackup(t testing.TB) []byte {
	source := newStandalone(t, replication.Config{})
	source.Config.LogOutput = io.Discard
	source.Start()
	appendValue(t, source, "a=1")
	var backup bytes.Buffer
	requireNoError(t, source.Service.Backup(t.Context(), &backup, replication.BackupOptions{}))
	requireNoError(t, source.Stop())
	return backup.Bytes()
}

func TestVerifyBackupDetectsTruncationAndDamage(t *testing.T) {
	backup := createBackup(t)
	requireNoError(t, replication.VerifyBackup(bytes.NewReader(backup)))
	for offset := range backup {
		damaged := bytes.Clone(backup)
		damaged[offset] ^= 0x10
		if replication.VerifyBackup(bytes.NewReader(backup[:offset])) == nil || replication.VerifyBackup(bytes.NewReader(damaged)) == nil {
			t.Fatalf("a backup truncated or damaged at offset %d of %d was accepted", offset, len(backup))
		}
	}
}

// FuzzRestore mutates the frames inside the checksummed stream.
func FuzzRestore(f *testing.F) {
	frames, err := io.ReadAll(s2.NewReader(bytes.NewReader(createBackup(f))))
	requireNoError(f, err)
	f.Add(frames)
	f.Fuzz(func(t *testing.T, frames []byte) {
		var backup bytes.Buffer
		compressor := s2.NewWriter(&backup, s2.WriterBlockSize(64<<10))
		requireNoError(t, compressor.EncodeBuffer(frames))
		requireNoError(t, compressor.Close())
		disk := vfs.NewMem()
		_, restoreErr := replication.Restore(t.Context(), disk, "/data", &backup)
		if _, err := disk.Stat("/data/replica"); (err == nil) != (restoreErr == nil) {
			t.Fatalf("Restore error = %v, but Stat error = %v", restoreErr, err)
		}
	})
}
