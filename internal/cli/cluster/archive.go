package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
)

// archiveName names the default archive in the data directory, and its key among the secrets.
const archiveName = "archive"

// ArchiveOptions selects the archive that all nodes share. The zero value is a directory inside Options.DataDir.
type ArchiveOptions struct {
	URL string
	// KeyFile defaults to a key that is derived from the network's secret.
	KeyFile    string
	IsDisabled bool
}

// selectArchive completes Plan.Archive.
func (p *Plan) selectArchive() (err error) {
	archive := p.options.Archive
	switch {
	case archive.IsDisabled && archive.URL != "":
		return fmt.Errorf("--no-archive excludes --archive=%s", archive.URL)
	case archive.IsDisabled:
		p.Archive = ArchiveOptions{IsDisabled: true}
		return nil
	case len(p.options.Machines) > 0 && !strings.HasPrefix(strings.ToLower(archive.URL), "s3://"):
		return errors.New("a network that spans machines needs --archive s3://BUCKET/PREFIX, or --no-archive")
	}
	p.Archive.URL = cmp.Or(archive.URL, (&url.URL{Scheme: "file", Path: filepath.Join(p.DataDir, archiveName)}).String())
	p.Archive.KeyFile, err = filepath.Abs(cmp.Or(archive.KeyFile, p.locateServiceSecret(archiveName)))
	return err
}

// ListVariables returns the environment variables that give a command this archive, whichever it has inherited.
func (a ArchiveOptions) ListVariables() []string {
	if a.IsDisabled {
		return []string{"MUMBLE_NO_ARCHIVE=true", "MUMBLE_ARCHIVE="}
	}
	return []string{"MUMBLE_NO_ARCHIVE=false", "MUMBLE_ARCHIVE=" + a.URL, "MUMBLE_ARCHIVE_KEY_FILE=" + a.KeyFile}
}
