package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

// FormatVersion is the version of everything stored in a data directory.
const FormatVersion = 2

const formatFileName = "format.json"

type directoryFormat struct {
	Role    string `json:"role"`
	Version int    `json:"version"`
}

// OpenDataDirectory creates the directory if needed, locks it against other
// processes, and checks that it holds this role's data in a known format.
func OpenDataDirectory(filesystem vfs.FS, directory, role string) (lock io.Closer, err error) {
	if directory == "" {
		return nil, errors.New("--data-dir is required")
	}
	if err := durable.CreateDirectory(filesystem, directory); err != nil {
		return nil, fmt.Errorf("creating data directory %s: %w", directory, err)
	}
	lock, err = filesystem.Lock(filesystem.PathJoin(directory, "LOCK"))
	if err != nil {
		return nil, fmt.Errorf("data directory %s is in use by another process: %w", directory, err)
	}
	if err := checkFormat(filesystem, filesystem.PathJoin(directory, formatFileName), role); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}

// hasFormatFile reports whether an earlier process has used directory.
func hasFormatFile(filesystem vfs.FS, directory string) bool {
	_, err := filesystem.Stat(filesystem.PathJoin(directory, formatFileName))
	return err == nil
}

func checkFormat(filesystem vfs.FS, path, role string) error {
	expected := directoryFormat{Role: role, Version: FormatVersion}
	content, err := readFile(filesystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		content, _ = json.Marshal(expected)
		return writeFile(filesystem, path, content)
	}
	if err != nil {
		return err
	}
	var actual directoryFormat
	if err := json.Unmarshal(content, &actual); err != nil {
		return fmt.Errorf("%s is corrupt: %w", formatFileName, err)
	}
	if actual.Version != expected.Version {
		return fmt.Errorf("format version %d is unknown; this release reads version %d", actual.Version, expected.Version)
	}
	if actual.Role != expected.Role {
		return fmt.Errorf("it belongs to role %q, not %q", actual.Role, expected.Role)
	}
	return nil
}

func readFile(filesystem vfs.FS, path string) ([]byte, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// writeFile replaces the file at path atomically and durably.
func writeFile(filesystem vfs.FS, path string, content []byte) error {
	temporaryPath := path + ".tmp"
	file, err := durable.CreateFile(filesystem, temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := filesystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return durable.SyncDirectory(filesystem, filesystem.PathDir(path))
}
