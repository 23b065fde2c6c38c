package replication

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

func writeJSONFile(filesystem vfs.FS, path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return durable.WriteFile(filesystem, path, encoded)
}

// readJSONFile leaves value unchanged if the file is absent.
func readJSONFile(filesystem vfs.FS, path string, value any) error {
	encoded, err := durable.ReadFile(filesystem, path)
	if err == nil {
		err = json.Unmarshal(encoded, value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}
