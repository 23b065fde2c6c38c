package daemon

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/platform/durable"
)

// FormatVersion is the version of a role's format before its first migration.
const FormatVersion = 2

const (
	formatFileName = "format.json"
	// layoutVersion is the version of the format file itself. A file of FormatVersion has no Parts.
	layoutVersion = 3
)

// directoryFormat is the content of the format file.
type directoryFormat struct {
	Role    string `json:"role"`
	Version int    `json:"version"`
	// Parts has the format version of each part of the directory that is past FormatVersion.
	Parts map[string]int `json:"parts,omitempty"`
}

// Migration converts files from one format version to the next. Its result must be durable when it returns. It runs
// again after a crash, and also in a new data directory, so it must accept its own partial result and absent files.
// A nil Migration only raises the version, which makes earlier releases refuse the directory.
type Migration func() error

// MigrateFormat brings one part of the data directory to version FormatVersion+len(migrations), and refuses a later
// version. The package that owns the part calls it during OpenFunc, before it uses the files.
func (n *Node) MigrateFormat(part string, migrations ...Migration) error {
	format, err := readFormat(n.FS, n.DataDir, n.Role)
	if err != nil {
		return err
	}
	n.formatParts = append(n.formatParts, part)
	version, latestVersion := max(format.Parts[part], FormatVersion), FormatVersion+len(migrations)
	if version > latestVersion {
		return fmt.Errorf("data directory %s: %s format version %d is unknown; this release reads versions %d to %d",
			n.DataDir, part, version, FormatVersion, latestVersion)
	}
	for ; version < latestVersion; version++ {
		if migrate := migrations[version-FormatVersion]; migrate != nil {
			if err := migrate(); err != nil {
				return fmt.Errorf("data directory %s: migrate %s to format version %d: %w", n.DataDir, part, version+1, err)
			}
		}
		format.Parts[part] = version + 1
		if err := writeFormat(n.FS, n.DataDir, format); err != nil {
			return err
		}
	}
	return nil
}

// checkFormatParts refuses a data directory with a part that no call of MigrateFormat has named.
func (n *Node) checkFormatParts() error {
	format, err := readFormat(n.FS, n.DataDir, n.Role)
	for part, version := range format.Parts {
		if !slices.Contains(n.formatParts, part) {
			return fmt.Errorf("data directory %s: %s format version %d is unknown to this release", n.DataDir, part, version)
		}
	}
	return err
}

// hasFormatFile reports whether an earlier process has used directory.
func hasFormatFile(filesystem vfs.FS, directory string) bool {
	_, err := filesystem.Stat(filesystem.PathJoin(directory, formatFileName))
	return err == nil
}

// readFormat returns the format of a directory of role. A directory without a format file has FormatVersion.
func readFormat(filesystem vfs.FS, directory, role string) (directoryFormat, error) {
	format := directoryFormat{Parts: make(map[string]int)}
	content, err := durable.ReadFile(filesystem, filesystem.PathJoin(directory, formatFileName))
	if errors.Is(err, fs.ErrNotExist) {
		format.Role, format.Version = role, FormatVersion
		return format, nil
	}
	if err != nil {
		return directoryFormat{}, err
	}
	if err := json.Unmarshal(content, &format); err != nil {
		return directoryFormat{}, fmt.Errorf("%s is corrupt: %w", formatFileName, err)
	}
	if format.Version < FormatVersion || format.Version > layoutVersion {
		return directoryFormat{}, fmt.Errorf("format version %d is unknown; this release reads versions %d to %d", format.Version, FormatVersion, layoutVersion)
	}
	if format.Role != role {
		return directoryFormat{}, fmt.Errorf("it belongs to role %q, not %q", format.Role, role)
	}
	return format, nil
}

func writeFormat(filesystem vfs.FS, directory string, format directoryFormat) error {
	format.Version = layoutVersion
	content, _ := json.Marshal(format) // Strings and integers always encode.
	return durable.WriteFile(filesystem, filesystem.PathJoin(directory, formatFileName), content)
}
