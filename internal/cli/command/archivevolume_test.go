package command

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/platform/archive"
)

func TestUnmountedVolumeDoesNotBecomeANewArchive(t *testing.T) {
	mountPoint, dataDir, keyPath, otherKeyPath := filepath.Join(t.TempDir(), "volume"), t.TempDir(), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	requireNoError(t, errors.Join(createKeyFile(keyPath), createKeyFile(otherKeyPath)))
	readRecord := func(dataDir, keyPath string, flags ...string) error {
		command := &cli.Command{
			Name: "relay", Flags: append(newArchiveFlags(), &cli.StringFlag{Name: "data-dir"}, &cli.BoolFlag{Name: "new-service"}),
			Action: func(ctx context.Context, command *cli.Command) error {
				location, err := openArchive(ctx, command)
				requireNoError(t, err)
				_, err = location.OpenService("relay", "https://relay.test", "").ReadRecord(ctx)
				return err
			},
		}
		return command.Run(t.Context(), append([]string{"relay", "--archive", "file://" + mountPoint + "/archive", "--archive-key-file", keyPath, "--data-dir", dataDir}, flags...))
	}
	expectError := func(name string, err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Errorf("%s: got %v, expected %v", name, err, expected)
		}
	}
	expectError("a first start", readRecord(dataDir, keyPath), archive.ErrNotFound)
	requireNoError(t, errors.Join(os.Rename(mountPoint, mountPoint+".away"), os.Mkdir(mountPoint, 0o700)))
	expectError("an empty data directory", readRecord(t.TempDir(), keyPath), archive.ErrUnavailable)
	expectError("no note beside the key", readRecord(dataDir, otherKeyPath), archive.ErrUnavailable)
	userShell{t, t.TempDir()}.expect(exitFailure, "mount its volume", "restore", "--archive", "file://"+mountPoint, "--archive-key-file", otherKeyPath,
		"--data-dir", t.TempDir(), "--role", "host", "--public-url", "https://host.test")
	if entries, err := os.ReadDir(mountPoint); len(entries) > 0 || err != nil {
		t.Errorf("the mount point has %v, and error %v", entries, err)
	}
	expectError("--new-service", readRecord(dataDir, keyPath, "--new-service"), archive.ErrNotFound)
	expectError("a later start", readRecord(dataDir, keyPath), archive.ErrNotFound)
}

func TestMountTableShowsAnUnmountedVolume(t *testing.T) {
	fstab := strings.Split("/dev/a / ext4\n# /dev/b /mnt/old ext4\nnfs:/x /mnt/my\\040volume/ nfs\n/dev/c /mnt/up ext4\n/dev/d none swap", "\n")
	mounts := []string{"/dev/a / ext4", "/dev/c /mnt/up ext4"}
	for root, expected := range map[string]string{
		"/mnt/my volume": "/mnt/my volume", "/mnt/my volume/a": "/mnt/my volume", "/mnt/my volumes": "", "/mnt/old/a": "", "/mnt/up/a": "",
	} {
		if mountPoint := findUnmountedVolume(root, fstab, mounts); mountPoint != expected {
			t.Errorf("root=%q: got %q, expected %q", root, mountPoint, expected)
		}
	}
}
