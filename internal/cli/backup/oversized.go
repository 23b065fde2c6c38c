package backup

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"mumble.social/mumble/internal/atproto/cid"
)

// OversizedBlob is a blob that a host would refuse.
type OversizedBlob struct {
	CID        cid.CID
	SizeBytes  int64
	RecordPath string // One record that refers to it.
}

// ListOversizedBlobs returns the blobs above maxBytes that the backup's repository refers to.
func (b Backup) ListOversizedBlobs(maxBytes int64) (blobs []OversizedBlob, err error) {
	entries, err := os.ReadDir(filepath.Join(b.Directory, blobDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		if blob, err := cid.Parse(entry.Name()); err == nil && info.Size() > maxBytes {
			blobs = append(blobs, OversizedBlob{CID: blob, SizeBytes: info.Size()})
		}
	}
	if len(blobs) == 0 {
		return nil, nil
	}
	// A backup keeps the blobs of deleted records.
	repository, err := b.Inspect()
	for index, blob := range blobs {
		blobs[index].RecordPath = repository.recordPathByBlob[blob.CID]
	}
	return slices.DeleteFunc(blobs, func(blob OversizedBlob) bool { return blob.RecordPath == "" }), err
}
