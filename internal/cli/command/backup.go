package command

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/google/renameio/v2"
	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/backupfile"
)

// backupKeyFileName is the file in --config-dir whose key encrypts the backups of nodes without an archive.
const backupKeyFileName = "backup-key"

func newBackupCommand() *cli.Command {
	return &cli.Command{
		Name:  "backup",
		Usage: "copy the state of a running directory, host, indexer or view of one process to an encrypted file",
		Description: "The file holds every write acknowledged before the command started. It is encrypted with the key of the node's archive. " +
			"For a node without one, the key is --archive-key-file, or else " + backupKeyFileName + " in --config-dir, which the first backup creates.",
		ArgsUsage: "FILE",
		Category:  categoryOperate,
		Flags: append(newNodeAdminFlags(), newConfigDirectoryFlag(),
			&cli.StringFlag{Name: "archive-key-file", Usage: "`FILE` with the key for the backup of a node that has no archive"}),
		Action: writeBackup,
	}
}

// checkBackupPath refuses the names that other programs take for standard output or for a remote location.
func checkBackupPath(path string) error {
	if path == "" || path == "-" || strings.Contains(path, "://") {
		return newUsageError("a backup is a local file, and %q is not the name of one; for an object store, see --archive", path)
	}
	return nil
}

func writeBackup(ctx context.Context, command *cli.Command) error {
	if command.NArg() != 1 {
		return newUsageError("`mumble backup` takes the name of the file to write")
	}
	if err := checkBackupPath(command.Args().First()); err != nil {
		return err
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
	var start bytes.Buffer
	header, err := replication.ReadBackupHeader(io.TeeReader(response.Body, &start))
	if err == nil {
		err = checkSameOrigin(path, header.Origin)
	}
	if err == nil && header.Key == nil {
		header.Key, err = deriveLocalBackupKey(command)
	}
	var size int64
	if err == nil {
		size, err = storeBackup(path, header, io.MultiReader(&start, response.Body))
	}
	if err != nil {
		return fmt.Errorf("%s was not changed: %w", path, err)
	}
	fmt.Fprintf(command.Root().Writer, "Wrote and verified %s (%s).\nA restore needs the key in %s, so keep a copy of that on another machine.\n",
		path, humanize.IBytes(uint64(size)), terminal.Escape(cmp.Or(header.Key.Path, "the node's --archive-key-file")))
	return nil
}

// storeBackup verifies content, and atomically replaces path by its encryption.
func storeBackup(path string, header replication.BackupHeader, content io.Reader) (size int64, err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return 0, err
	}
	defer file.Cleanup()
	encrypter, err := backupfile.NewWriter(file, *header.Key, header.Origin)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(replication.VerifyBackup(io.TeeReader(content, encrypter)), encrypter.Close()); err != nil {
		return 0, err
	}
	if size, err = file.Seek(0, io.SeekCurrent); err != nil {
		return 0, err
	}
	return size, file.CloseAtomicallyReplace()
}

func deriveLocalBackupKey(command *cli.Command) (*backupfile.Key, error) {
	path := command.String("archive-key-file")
	if path == "" {
		configuration, err := getCredentialsStore(command)
		if err != nil {
			return nil, err
		}
		path = filepath.Join(configuration.Directory, backupKeyFileName)
		if err := createKeyFile(path); err != nil {
			return nil, fmt.Errorf("create a key for backups: %w", err)
		}
	}
	key, err := readKeyFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the key for backups: %w", err)
	}
	return new(backupfile.DeriveKey(key)), nil
}

// createKeyFile never replaces a key, even that of a concurrent command.
func createKeyFile(path string) error {
	directory := filepath.Dir(path)
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := durable.CreateDirectory(vfs.Default, directory); err != nil {
		return err
	}
	temporaryPath := path + "." + rand.Text()
	defer os.Remove(temporaryPath)
	if err := renameio.WriteFile(temporaryPath, []byte(rand.Text()+rand.Text()+"\n"), 0o600, renameio.WithTempDir(directory)); err != nil {
		return err
	}
	if err := os.Link(temporaryPath, path); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return durable.SyncDirectory(vfs.Default, directory)
}

// resolveSymbolicLink returns path unless it is a link. It fails if the target is absent, as on a volume that is not mounted.
func resolveSymbolicLink(path string) (string, error) {
	if _, err := os.Readlink(path); err != nil {
		return path, nil
	}
	return filepath.EvalSymlinks(path)
}

// checkSameOrigin keeps a node that has started on an empty disk from replacing the backup of its lost state.
func checkSameOrigin(path, origin string) error {
	existing, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer existing.Close()
	if existingOrigin := readBackupOrigin(existing); existingOrigin != "" && existingOrigin != origin {
		return fmt.Errorf("it is the backup of an unrelated state (%q, and the node has %q); "+
			"restore it if the node has lost its disk, or else move it away or choose another FILE", existingOrigin, origin)
	}
	return nil
}

// readBackupOrigin returns "" for a file without a valid header, which cannot be restored.
func readBackupOrigin(input io.Reader) string {
	file, err := backupfile.Open(input)
	if err != nil {
		return ""
	}
	if file.Header != nil {
		return file.Header.Origin
	}
	content, _ := file.Decrypt(nil)
	header, _ := replication.ReadBackupHeader(content)
	return header.Origin
}
