package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/urfave/cli/v3"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/backupfile"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

const restoreRequestTimeout, retryReportInterval = 10 * time.Second, 5 * time.Second

func newRestoreCommand() *cli.Command {
	return &cli.Command{
		Name:  "restore",
		Usage: "create a data directory from a service's archive, or from a backup",
		Description: "With --archive, --public-url and --role, it restores a host or a directory from its archive, and stops that service " +
			"wherever it still runs. With FILE, it restores a backup, which catches up from the service's archive when it starts.",
		ArgsUsage: "[FILE]",
		Category:  categoryOperate,
		Flags: append(newArchiveFlags(), newConfigDirectoryFlag(),
			&cli.StringFlag{Name: "data-dir", Required: true, Usage: "new or empty `DIRECTORY` to restore into"},
			newURLFlag("public-url", "public `URL` of the service in the archive", false),
			&cli.StringFlag{Name: "role", Usage: "`ROLE` of that service: host or directory"},
			&cli.StringFlag{Name: "at", Usage: "restore the state at `TIME`, such as 2027-01-31T12:00:00Z, and give up the later changes"},
		),
		Action: func(ctx context.Context, command *cli.Command) error {
			switch {
			case command.NArg() == 0:
				return restoreArchive(ctx, command)
			case command.NArg() > 1:
				return newUsageError("`mumble restore` takes the name of one file that `mumble backup` wrote, or --archive")
			case command.IsSet("at"):
				return newUsageError("--at selects a point in the archive, and excludes a backup FILE")
			}
			return restoreBackup(ctx, command)
		},
	}
}

func restoreArchive(ctx context.Context, command *cli.Command) error {
	role, publicURL, dataDir := command.String("role"), getURL(command, "public-url"), command.String("data-dir")
	switch {
	case command.String("archive") == "" || role == "" || publicURL == "":
		return newUsageError("`mumble restore` takes the name of a file that `mumble backup` wrote, or --archive, --archive-key-file, --public-url and --role")
	case command.IsSet("at") && strings.TrimSpace(command.String("at")) == "":
		return newUsageError("--at is empty; omit it to restore the latest state")
	case role != "host" && role != "directory":
		return newUsageError("--role=%s is neither host nor directory; a relay or a view starts on an empty disk, and takes its policies from the archive", role)
	}
	at, err := parseRestoreTime(command.String("at"), time.Now())
	if err != nil {
		return err
	}
	location, err := openArchive(ctx, command)
	if err != nil {
		return err
	}
	progress, retryReports := command.Root().ErrWriter, rate.Sometimes{Interval: retryReportInterval}
	fmt.Fprintf(progress, "Reading the archive at %s\n", terminal.Escape(command.String("archive")))
	log := logarchive.New(location.OpenService(role, publicURL, ""), logarchive.Options{RequestTimeout: restoreRequestTimeout, OnRetry: func(err error) {
		retryReports.Do(func() { fmt.Fprintf(progress, "Retrying: %s\n", terminal.Escape(err.Error())) })
	}}, time.Now)
	newOption := host.NewRestoreOption
	if role == "directory" {
		newOption = directory.NewRestoreOption
	}
	report, err := replication.RestoreArchive(ctx, vfs.Default, dataDir, role, log, at, newOption())
	if err != nil {
		return fmt.Errorf("restore the %s at %s: %w", role, publicURL, err)
	}
	output, lastChangeAt := command.Root().Writer, logarchive.FormatTime(report.LastChangeAt)
	fmt.Fprintf(output, "Restored the %s at %s as of %s, as incarnation %d.\nNot restored:\n", role, publicURL, lastChangeAt, report.Incarnation)
	switch {
	case !report.EarlierRestoreAt.IsZero():
		fmt.Fprintf(output, "- every change after %s, which an earlier restore with --at has given up; --at %s brings them back\n",
			lastChangeAt, logarchive.FormatTime(report.EarlierRestoreAt.Add(-time.Microsecond)))
	case report.IsPointInTime:
		fmt.Fprintf(output, "- every change after %s, which a restore with a later --at can still bring back for a while\n", lastChangeAt)
	case role == "host":
		fmt.Fprintf(output, "- commits after %s, which were acknowledged only with --archive-commits async; the host fetches those that its relays and views have, and logs the accounts that stay behind\n", lastChangeAt)
	default:
		fmt.Fprintln(output, "- nothing that the directory has acknowledged")
	}
	if role == "directory" && report.IsPointInTime {
		fmt.Fprintln(output, "  (at its start, the directory takes back the later operations that a relay has)")
	}
	if role == "host" {
		fmt.Fprintln(output, "- sessions, so everyone signs in again")
	}
	if role == "host" && report.IsPointInTime {
		fmt.Fprintln(output, "- passwords and app passwords that were replaced later; their owners set new ones")
		fmt.Fprintln(output, "- blobs that had been deleted for longer than --archive-retention")
	}
	printStartCommand(command, role)
	return nil
}

// parseRestoreTime returns the zero time for empty text.
func parseRestoreTime(text string, now time.Time) (time.Time, error) {
	if text = strings.TrimSpace(text); text == "" {
		return time.Time{}, nil
	}
	at, err := time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1))
	switch {
	case err != nil || at.IsZero():
		return at, newUsageError("--at=%q is not a time with a zone, such as %s", text, now.UTC().Format(time.RFC3339))
	case at.After(now.Add(time.Minute)):
		return at, newUsageError("--at=%s is in the future; omit it to restore the latest state", text)
	}
	return at, nil
}

func restoreBackup(ctx context.Context, command *cli.Command) error {
	path := command.Args().First()
	if err := checkBackupPath(path); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var role string
	content, err := decryptBackup(command, file)
	if err == nil {
		role, err = replication.Restore(ctx, vfs.Default, command.String("data-dir"), content)
	}
	if err != nil {
		return fmt.Errorf("restore %s: %w", path, err)
	}
	fmt.Fprintln(command.Root().Writer, "Restored the backup. If the service has an archive, keep --archive: the later changes and the blobs come from there.")
	printStartCommand(command, role)
	return nil
}

func decryptBackup(command *cli.Command, input io.Reader) (io.Reader, error) {
	file, err := backupfile.Open(input)
	if err != nil {
		return nil, err
	}
	if file.Header == nil {
		return file.Decrypt(nil)
	}
	path := command.String("archive-key-file")
	if path == "" {
		path = findBackupKey(command, file.Header.Path)
	}
	key, err := readKeyFile(path)
	var content io.Reader
	if err == nil {
		if content, err = file.Decrypt(key); !errors.Is(err, backupfile.ErrWrongKey) {
			return content, err
		}
	}
	return nil, fmt.Errorf("%w; pass --archive-key-file with the key that was in %q when the backup was taken", err, file.Header.Path)
}

// findBackupKey returns the file that had a backup's key, or its copy in --config-dir.
func findBackupKey(command *cli.Command, formerPath string) string {
	configuration, err := getCredentialsStore(command)
	if info, statErr := os.Stat(formerPath); err != nil || statErr == nil && info.Mode().IsRegular() {
		return formerPath
	}
	return filepath.Join(configuration.Directory, backupKeyFileName)
}

func printStartCommand(command *cli.Command, role string) {
	fmt.Fprintf(command.Root().Writer, "Start it with `mumble %s --data-dir %s` and its usual flags.\n", terminal.Escape(role), command.String("data-dir"))
}
