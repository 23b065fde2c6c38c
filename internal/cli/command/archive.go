package command

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/objectstore"
	"mumble.social/mumble/internal/platform/textfile"
)

// newArchiveFlags returns the flags that openArchive reads.
func newArchiveFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringFlag{Name: "archive", Usage: "`URL` of the object store that outlives this machine: file:///PATH or s3://BUCKET/PREFIX"},
		&cli.StringFlag{Name: "archive-key-file", Usage: "`FILE` with at least 32 random characters, which encrypt the archive"},
	}
}

// openArchive returns nil without --archive. It sends no request.
func openArchive(ctx context.Context, command *cli.Command) (*archive.Location, error) {
	if command.String("archive") == "" {
		return nil, nil
	}
	store, err := objectstore.Open(ctx, command.String("archive"))
	if err != nil {
		return nil, newUsageError("--archive: %w", err)
	}
	if command.String("archive-key-file") == "" {
		return nil, newUsageError("--archive requires --archive-key-file; create one with `head -c 32 /dev/urandom | base64 > FILE`, and keep a copy off this machine")
	}
	key, err := readArchiveKey(command)
	if err != nil {
		return nil, err
	}
	guardArchiveVolume(store, command)
	return archive.NewLocation(store, key), nil
}

// openDaemonArchive makes the operator of a public service with state choose between --archive and --no-archive.
func openDaemonArchive(ctx context.Context, command *cli.Command) (*archive.Location, error) {
	location, publicURL := command.String("archive"), getURL(command, "public-url")
	hasState := slices.Contains([]string{"directory", "host", "relay", "indexer", "view"}, command.Name) && len(command.StringSlice("indexer")) == 0
	switch isDisabled := command.Bool("no-archive"); {
	case isDisabled && location != "" && (location != os.Getenv(formatVariable("archive")) || !hasArgument(command, "no-archive")):
		return nil, newUsageError("--no-archive excludes --archive=%s; remove one of them from the command line, the environment or the file of --config", location)
	case isDisabled && location != "": // A flag overrides a variable.
		fmt.Fprintf(command.Root().ErrWriter, "mumble: --no-archive overrides %s, so nothing is archived\n", formatVariable("archive"))
		return nil, nil
	case isDisabled || !hasState:
		return nil, nil
	case location == "" && publicURL != "" && !netclient.IsLoopbackURL(publicURL):
		return nil, newUsageError("the %s at %s needs --archive URL and --archive-key-file FILE, so that its data outlives this machine; "+
			"--no-archive runs it without one", command.Name, publicURL)
	}
	return openArchive(ctx, command)
}

// hasArgument reports whether the command line itself has the flag with name.
func hasArgument(command *cli.Command, name string) bool {
	return slices.ContainsFunc(command.Root().Args().Slice(), func(argument string) bool {
		flag, _, _ := strings.Cut(argument, "=")
		return flag == "--"+name || flag == "-"+name
	})
}

func readKeyFile(path string) (*archive.Key, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	key, err := archive.NewKey(strings.TrimSpace(string(content)))
	if err == nil {
		key.Path, err = filepath.Abs(path)
	}
	return key, err
}

func readArchiveKey(command *cli.Command) (*archive.Key, error) {
	key, err := readKeyFile(command.String("archive-key-file"))
	if err != nil {
		return nil, fmt.Errorf("--archive-key-file: %w", err)
	}
	return key, nil
}
