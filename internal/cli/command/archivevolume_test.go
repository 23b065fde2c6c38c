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
	"mumble.social/mumble/internal/testing/knownissue"
)

// readRelayRecord sends the first request of a relay whose archive is in root.
func readRelayRecord(t *testing.T, root, dataDir, keyPath string, flags ...string) error {
	command := &cli.Command{
		Name: "relay", Flags: append(newArchiveFlags(), &cli.StringFlag{Name: "data-dir"}, &cli.BoolFlag{Name: "new-service"}, &cli.StringFlag{Name: "public-url"},
			&cli.BoolFlag{Name: "allow-private-network"}),
		Action: func(ctx context.Context, command *cli.Command) error {
			location, err := openArchive(ctx, command)
			requireNoError(t, err)
			_, err = location.OpenService("relay", "https://relay.test", "").ReadRecord(ctx)
			return err
		},
	}
	return command.Run(t.Context(), append([]string{"relay", "--archive", "file://" + root, "--archive-key-file", keyPath, "--data-dir", dataDir}, flags...))
}

func TestUnmountedVolumeDoesNotBecomeANewArchive(t *testing.T) {
	mountPoint, dataDir, keyPath, otherKeyPath := filepath.Join(t.TempDir(), "volume"), t.TempDir(), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	requireNoError(t, errors.Join(createKeyFile(keyPath), createKeyFile(otherKeyPath)))
	readRecord := func(dataDir, keyPath string, flags ...string) error {
		return readRelayRecord(t, mountPoint+"/archive", dataDir, keyPath, flags...)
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

func TestNewNetworkCreatesAnArchiveInPlaceOfADeletedOne(t *testing.T) {
	dataDir, keyPath, otherRoot := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "key"), t.TempDir()
	root := filepath.Join(dataDir, "archive")
	requireNoError(t, createKeyFile(keyPath))
	expectStart := func(name string, expected error) {
		t.Helper()
		up := newUpCommand()
		up.Action = func(_ context.Context, command *cli.Command) error {
			plan, err := planNetwork(command)
			if err == nil {
				plan.Release()
			}
			return err
		}
		requireNoError(t, up.Run(t.Context(), []string{"up", "--data-dir", dataDir, "--archive-key-file", keyPath, "--base-port", "0"}))
		if err := readRelayRecord(t, root, t.TempDir(), keyPath); !errors.Is(err, expected) {
			t.Errorf("%s: got %v, expected %v", name, err, expected)
		}
	}
	_ = readRelayRecord(t, otherRoot, t.TempDir(), keyPath) // It adds a line to the note.
	expectStart("a first start", archive.ErrNotFound)
	requireNoError(t, errors.Join(os.RemoveAll(root), os.RemoveAll(otherRoot)))
	expectStart("an existing network", archive.ErrUnavailable)
	requireNoError(t, os.RemoveAll(dataDir))
	expectStart("a deleted data directory", archive.ErrNotFound)
	if err := readRelayRecord(t, otherRoot, t.TempDir(), keyPath); !errors.Is(err, archive.ErrUnavailable) {
		t.Errorf("another archive of the key: got %v, expected %v", err, archive.ErrUnavailable)
	}
}

func TestPublicServiceOnANewMachineCreatesNoArchiveUnderAMountPoint(t *testing.T) {
	mountPoint, keyPath := t.TempDir(), filepath.Join(t.TempDir(), "key")
	requireNoError(t, createKeyFile(keyPath))
	readRecord := func(root string) error {
		return readRelayRecord(t, root, t.TempDir(), keyPath, "--public-url", "https://relay.test")
	}
	for _, root := range []string{mountPoint, mountPoint + "/archive", mountPoint + "/mumble/archive"} {
		if err := readRecord(root); !errors.Is(err, archive.ErrUnavailable) || !strings.Contains(err.Error(), "mount its volume") {
			t.Errorf("root=%s: got %v, expected %v", root, err, archive.ErrUnavailable)
		}
	}
	if entries, err := os.ReadDir(mountPoint); len(entries) > 0 || err != nil {
		t.Errorf("the mount point has %v, and error %v", entries, err)
	}
	requireNoError(t, os.MkdirAll(mountPoint+"/archive/new", 0o700))
	if err := readRecord(mountPoint + "/archive"); !errors.Is(err, archive.ErrNotFound) {
		t.Errorf("after the advised command: got %v, expected %v", err, archive.ErrNotFound)
	}
}

func TestServiceOnAPrivateNetworkCreatesNoArchiveUnderAMountPoint(t *testing.T) {
	keyPath := filepath.Join(t.TempDir(), "key")
	requireNoError(t, createKeyFile(keyPath))
	err := readRelayRecord(t, t.TempDir()+"/archive", t.TempDir(), keyPath, "--public-url", "http://10.0.0.1:4200", "--allow-private-network")
	if !errors.Is(err, archive.ErrUnavailable) || !strings.Contains(err.Error(), "mount its volume") {
		t.Errorf("got %v, expected %v", err, archive.ErrUnavailable)
	}
}

func TestMountTableProvesAMountedVolume(t *testing.T) {
	volume, err := filepath.EvalSymlinks(t.TempDir())
	requireNoError(t, errors.Join(err, os.Mkdir(volume+"/empty", 0o700), os.Symlink(volume, volume+"/link"), os.Symlink(volume+"/absent/a", volume+"/dangling")))
	for root, expected := range map[string]bool{
		volume: true, volume + "/archive": true, volume + "/link/archive": true,
		volume + "/empty": false, volume + "/empty/archive": false, volume + "/absent/archive": false, volume + "/dangling": false, "/absent-archive": false,
	} {
		if actual := isOnMountedVolume(root, []string{"/dev/a / ext4", "/dev/b " + volume + " ext4"}); actual != expected {
			t.Errorf("root=%s: got %t, expected %t", root, actual, expected)
		}
	}
}

// The relay has no public URL.
func TestKnownIssueUnmountedVolumeBecomesANewArchiveOnANewMachine(t *testing.T) {
	mountPoint, keyPath, copiedKeyPath := filepath.Join(t.TempDir(), "volume"), filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "key")
	requireNoError(t, errors.Join(createKeyFile(keyPath), os.Link(keyPath, copiedKeyPath)))
	_ = readRelayRecord(t, mountPoint+"/archive", t.TempDir(), keyPath) // It creates the archive.
	requireNoError(t, errors.Join(os.Rename(mountPoint, mountPoint+".away"), os.Mkdir(mountPoint, 0o700)))
	var violation error
	if err := readRelayRecord(t, mountPoint+"/archive", t.TempDir(), copiedKeyPath); errors.Is(err, archive.ErrNotFound) {
		violation = errors.New("the relay takes the mount point for a new archive")
	}
	knownissue.ExpectFailure(t, violation)
}
