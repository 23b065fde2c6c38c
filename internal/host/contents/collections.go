package contents

import (
	"bytes"

	"mumble.social/mumble/internal/host/state"
)

// HasCollection reports whether a repository has a record in one of collections. It seeks once for each.
func (r *Reader) HasCollection(storage state.StorageID, collections []string) (bool, error) {
	if err := r.entries.open(r.source, storage); err != nil {
		return false, err
	}
	for _, collection := range collections {
		if prefix := storage.RecordKey(collection + "/"); r.entries.SeekGE(prefix) && bytes.HasPrefix(r.entries.Key(), prefix) {
			return true, nil
		} else if err := r.entries.Error(); err != nil {
			return false, err
		}
	}
	return false, nil
}
