package command

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/objectstore"
)

// An unmounted volume looks like the location of a new archive, which a first start creates. Only the state of this
// machine can tell them apart: its mount table, and notes of the directories that have held an archive. One note is
// beside the key, which outlives the data directory. A new machine has no note, so a service with a URL off loopback creates an archive
// only where the mount table proves that a volume is mounted. A trial network often has its archive on the local disk.

const usedLocationsName = "archive-locations"

// guardArchiveVolume keeps a file:// store from being created in place of one that is not mounted.
func guardArchiveVolume(store objectstore.Store, command *cli.Command) {
	directory, isDirectory := store.(*objectstore.Directory)
	if !isDirectory {
		return
	}
	notePaths := []string{filepath.Join(command.String("data-dir"), usedLocationsName), command.String("archive-key-file") + "." + usedLocationsName}
	isRestore, isNewService := command.Name == "restore", command.Bool("new-service")
	publicURL := getURL(command, "public-url")
	isPublic := publicURL != "" && !netclient.IsLoopbackURL(publicURL) && !command.Bool("loopback-only")
	directory.CheckCreation = func(root string) error {
		mountLines := readLines("/proc/self/mounts")
		if mountPoint := findUnmountedVolume(root, readLines("/etc/fstab"), mountLines); mountPoint != "" {
			return fmt.Errorf("%s is absent or empty, and the volume %s of /etc/fstab is not mounted", root, mountPoint)
		}
		if isRestore {
			return fmt.Errorf("%s is absent or empty; correct --archive, or mount its volume: %w", root, objectstore.ErrNotFound)
		}
		for _, notePath := range notePaths {
			if !isNewService && slices.Contains(readLines(notePath), root) {
				return fmt.Errorf("%s is absent or empty, but %s shows that it has held an archive; mount its volume, "+
					"or, if that archive is lost, start once with --new-service", root, notePath)
			}
		}
		if isPublic && !isNewService && !isOnMountedVolume(root, mountLines) {
			return fmt.Errorf("%s is absent or empty, and is not at the top of a mounted volume; mount its volume, "+
				"or, for a new archive at that path, run `mkdir -p %[1]s/new`", root)
		}
		return nil
	}
	directory.OnOpen = func(root string) {
		for _, notePath := range notePaths {
			if !slices.Contains(readLines(notePath), root) {
				_ = appendLine(notePath, root) // The key's directory may be read-only, and the other checks remain.
			}
		}
	}
}

// forgetArchiveLocation removes an archive from the note beside its key, so that a network in a new data directory can create it again.
func forgetArchiveLocation(options cluster.ArchiveOptions) {
	location, err := url.Parse(strings.TrimSpace(options.URL))
	if err != nil || location.Scheme != "file" {
		return
	}
	notePath, root := options.KeyFile+"."+usedLocationsName, filepath.Clean(location.Path)
	if lines := readLines(notePath); slices.Contains(lines, root) {
		lines = slices.DeleteFunc(lines, func(line string) bool { return line == root })
		_ = os.WriteFile(notePath, []byte(strings.Join(lines, "\n")), 0o600) // After a failure, the nodes wait and name the note.
	}
}

// findUnmountedVolume returns a mount point of fstabLines that contains root and is not in mountLines, or "".
func findUnmountedVolume(root string, fstabLines, mountLines []string) string {
	mounted := listMountPoints(mountLines)
	for _, mountPoint := range listMountPoints(fstabLines) {
		resolved, _ := filepath.EvalSymlinks(mountPoint) // The kernel lists that form.
		if len(mounted) > 0 && strings.HasPrefix(root+"/", mountPoint+"/") && !slices.Contains(mounted, mountPoint) && !slices.Contains(mounted, resolved) {
			return mountPoint
		}
	}
	return ""
}

// isOnMountedVolume reports whether root cannot be in the place of an unmounted volume: it is a mount point, or is absent from
// one. Any other directory on its path could be an empty mount point.
func isOnMountedVolume(root string, mountLines []string) bool {
	resolved, err := filepath.EvalSymlinks(root)
	if _, linkErr := os.Lstat(root); linkErr != nil { // A dangling link leads into an unmounted volume.
		resolved, err = filepath.EvalSymlinks(filepath.Dir(root))
	}
	return err == nil && resolved != "/" && slices.Contains(listMountPoints(mountLines), resolved)
}

// listMountPoints takes lines in the format of fstab(5).
func listMountPoints(lines []string) (mountPoints []string) {
	for _, line := range lines {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			mountPoints = append(mountPoints, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return mountPoints
}

// readLines takes an unreadable file for an empty one.
func readLines(path string) []string {
	content, _ := os.ReadFile(path)
	return strings.Split(string(content), "\n")
}

func appendLine(path, line string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteString(line + "\n"); err != nil {
		return err
	}
	return file.Sync()
}
