package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/replication"
)

func newBackupCommand() *cli.Command {
	return &cli.Command{
		Name:        "backup",
		Usage:       "copy the state of a running directory, host or indexer to a file",
		Description: "The file holds every write acknowledged before the command started. A host's backup holds its signing keys.",
		ArgsUsage:   "FILE",
		Category:    categoryOperate,
		Flags:       newNodeAdminFlags(),
		Action:      writeBackup,
	}
}

func writeBackup(ctx context.Context, command *cli.Command) error {
	if command.NArg() != 1 {
		return newUsageError("`mumble backup` takes the name of the file to write")
	}
	path, err := resolveSymbolicLink(command.Args().First())
	if err != nil {
		return err
	}
	client, err := newNodeAdminClient(command)
	if err != nil {
		return err
	}
	response, err := client.Send(ctx, xrpc.Request{NSID: replication.GetBackupNSID})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer file.Cleanup()
	if err := replication.VerifyBackup(io.TeeReader(response.Body, file)); err != nil {
		return fmt.Errorf("%s was not changed: %w", path, err)
	}
	size, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return err
	}
	if err := checkSameOrigin(path, io.NewSectionReader(file, 0, size)); err != nil {
		return fmt.Errorf("%s was not changed: %w", path, err)
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	fmt.Fprintf(command.Root().Writer, "Wrote and verified %s (%s).\n", path, humanize.IBytes(uint64(size)))
	return nil
}

// resolveSymbolicLink returns path unless it is a link. It fails if the target is absent, as on a volume that is not mounted.
func resolveSymbolicLink(path string) (string, error) {
	if _, err := os.Readlink(path); err != nil {
		return path, nil
	}
	return filepath.EvalSymlinks(path)
}

// checkSameOrigin keeps a node that has started on an empty disk from replacing the backup of its lost state.
func checkSameOrigin(path string, replacement io.Reader) error {
	existing, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer existing.Close()
	existingOrigin, _ := replication.ReadBackupOrigin(existing) // A file without a valid header cannot be restored.
	origin, err := replication.ReadBackupOrigin(replacement)
	if err == nil && existingOrigin != "" && existingOrigin != origin {
		return fmt.Errorf("it is the backup of an unrelated state (%q, and the node has %q); "+
			"restore it if the node has lost its disk, or else move it away or choose another FILE", existingOrigin, origin)
	}
	return err
}

func newRestoreCommand() *cli.Command {
	return &cli.Command{
		Name:      "restore",
		Usage:     "create a data directory from a backup",
		ArgsUsage: "FILE",
		Category:  categoryOperate,
		Flags:     []cli.Flag{&cli.StringFlag{Name: "data-dir", Required: true, Usage: "new or empty `DIRECTORY` to restore into"}},
		Action:    restoreBackup,
	}
}

func restoreBackup(ctx context.Context, command *cli.Command) error {
	if command.NArg() != 1 {
		return newUsageError("`mumble restore` takes the name of a file that `mumble backup` wrote")
	}
	file, err := os.Open(command.Args().First())
	if err != nil {
		return err
	}
	defer file.Close()
	dataDir := command.String("data-dir")
	role, err := replication.Restore(ctx, vfs.Default, dataDir, file)
	if err != nil {
		return fmt.Errorf("restore %s: %w", file.Name(), err)
	}
	fmt.Fprintf(command.Root().Writer, "Restored. Start it with `mumble %s --data-dir %s` and its usual flags.\n", role, dataDir)
	return nil
}
