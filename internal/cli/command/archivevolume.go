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
	"mumble.social/mumble/internal/platform/objectstore"
)

// An unmounted volume looks like the location of a new archive, which a first start creates. Only the state of this
// machine can tell them apart: its mount table, and notes of the directories that have held an archive. One note is
// beside the key, which outlives the data directory.

const usedLocationsName = "archive-locations"

// guardArchiveVolume keeps a file:// store from being created in place of one that is not mounted.
func guardArchiveVolume(store objectstore.Store, command *cli.Command) {
	directory, isDirectory := store.(*objectstore.Directory)
	if !isDirectory {
		return
	}
	notePaths := []string{filepath.Join(command.String("data-dir"), usedLocationsName), command.String("archive-key-file") + "." + usedLocationsName}
	isRestore, isNewService := command.Name == "restore", command.Bool("new-service")
	directory.CheckCreation = func(root string) error {
		if mountPoint := findUnmountedVolume(root, readLines("/etc/fstab"), readLines("/proc/self/mounts")); mountPoint != "" {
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
