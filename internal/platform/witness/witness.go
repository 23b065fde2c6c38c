// Package witness lets a restarted process prove that its disk is not an old copy. Nothing on a disk can prove that,
// so the process also records its durable position in shared memory, which a restart of the process preserves and a
// restore of the disk does not change.
//
// Each start writes a new random token to the disk, which names that start's witness file. A copy from an earlier
// start has another token, and a copy from the same start has a lower position. A reboot removes the proof.
// A witness cannot know what a process with the same identity did on another machine.
package witness

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"

	"mumble.social/mumble/internal/platform/durable"
)

// A witness file holds a big-endian position, followed by a subject as JSON.
const (
	positionBytes = 8
	// unknownPosition and lostPosition are above every position of a disk. The second keeps the result of IsDiskOld.
	unknownPosition = 1<<64 - 1
	lostPosition    = 1<<64 - 2
	fileSuffix      = ".witness"
	// oldMarkerSuffix names a file beside the token, which keeps the result of IsDiskOld through a reboot.
	oldMarkerSuffix = ".old"
	bootIDPath      = "/proc/sys/kernel/random/boot_id"
)

// Options names one log or store, and the directory of the witness files.
type Options struct {
	Directory string // Shared by one user's processes. It must not be restored together with the disk.
	TokenPath string // A file on the disk.
	DiskFS    vfs.FS // Holds TokenPath. Default: vfs.Default.
	// Identity is what others know the state by. A start invalidates the witness of any other disk with this identity.
	Identity string
}

type subject struct {
	TokenPath string `json:"tokenPath"`
	Identity  string `json:"identity"`
	BootID    string `json:"bootId"`
}

// Witness records the position of one log or store. The zero value records and proves nothing.
type Witness struct {
	file            *os.File
	isDiskCurrent   atomic.Bool
	isDiskOld       bool
	removeOldMarker func() error // Set if isDiskOld. Only its first call has an effect.
}

// GetDefaultDirectory returns this user's directory in Linux's shared memory.
func GetDefaultDirectory() string {
	return fmt.Sprintf("/dev/shm/mumble-%d", os.Geteuid())
}

// Open compares position, which the caller has recovered from its disk, with the last recorded one, and starts a new
// witness. It removes the witness files that no disk can match any longer.
func Open(options Options, position uint64) (*Witness, error) {
	options.DiskFS = cmp.Or(options.DiskFS, vfs.Default)
	tokenPath, pathErr := filepath.Abs(options.TokenPath)
	bootID, bootErr := os.ReadFile(bootIDPath)
	if err := errors.Join(pathErr, bootErr, createPrivateDirectory(options.Directory)); err != nil {
		return nil, err
	}
	own := subject{TokenPath: tokenPath, Identity: options.Identity, BootID: string(bytes.TrimSpace(bootID))}
	recordedPosition, recorded, err := readWitness(findWitnessPath(options, tokenPath))
	opened := new(Witness)
	markerPath := tokenPath + oldMarkerSuffix
	_, markerErr := options.DiskFS.Stat(markerPath)
	switch {
	case markerErr == nil:
		position, opened.isDiskOld = lostPosition, true
	case err != nil || recorded.BootID != own.BootID || recordedPosition == unknownPosition:
		position = unknownPosition
	case position < recordedPosition:
		position, opened.isDiskOld = lostPosition, true
	default:
		opened.isDiskCurrent.Store(true)
	}
	if opened.isDiskOld {
		if err := durable.WriteFile(options.DiskFS, markerPath, nil); err != nil {
			return nil, err
		}
		opened.removeOldMarker = sync.OnceValue(func() error {
			return errors.Join(options.DiskFS.RemoveAll(markerPath), durable.SyncDirectory(options.DiskFS, filepath.Dir(markerPath)))
		})
	}
	token := rand.Text()
	if err := durable.WriteFile(options.DiskFS, tokenPath, []byte(token)); err != nil {
		return nil, err
	}
	if err := removeObsoleteWitnesses(options); err != nil {
		return nil, err
	}
	encoded, _ := json.Marshal(own) // Strings always encode.
	path := filepath.Join(options.Directory, token+fileSuffix)
	content := append(binary.BigEndian.AppendUint64(nil, position), encoded...)
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(options.Directory)); err != nil {
		return nil, err
	}
	if opened.file, err = os.OpenFile(path, os.O_WRONLY, 0); err != nil {
		return nil, err
	}
	return opened, nil
}

// IsDiskCurrent reports whether the disk had, at Open, everything that the previous process recorded.
func (w *Witness) IsDiskCurrent() bool {
	return w.isDiskCurrent.Load()
}

// IsDiskOld reports whether the disk lacked, at this Open or an earlier one, a position that a process had recorded for it, and has
// not caught up since. Otherwise, after a reboot or for a copy from an earlier start, neither this nor IsDiskCurrent is true.
func (w *Witness) IsDiskOld() bool { return w.isDiskOld }

// Revoke withdraws the proof, for this start and the next, because the caller knows of a later run with another disk.
func (w *Witness) Revoke() error {
	w.isDiskCurrent.Store(false)
	return w.Record(unknownPosition)
}

// Record notes that position is durable, with one write to memory. Call it before anything up to position is
// acknowledged or shown, with positions that never decrease. Unless IsDiskCurrent, call it only once the state has
// caught up, because it makes the next start trust the disk.
func (w *Witness) Record(position uint64) error {
	if w.file == nil {
		return nil
	}
	if w.isDiskOld && position != unknownPosition {
		if err := w.removeOldMarker(); err != nil {
			return err
		}
	}
	_, err := w.file.WriteAt(binary.BigEndian.AppendUint64(make([]byte, 0, positionBytes), position), 0)
	return err
}

// Close keeps the witness file for the next process.
func (w *Witness) Close() error {
	if w.file == nil {
		return nil
	}
	return w.file.Close()
}

// createPrivateDirectory fails if another user could change the files in path.
func createPrivateDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err == nil && (int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() || info.Mode()&0o022 != 0) {
		return fmt.Errorf("directory %s is writable by another user", path)
	}
	return err
}

// findWitnessPath returns the witness file that the token at tokenPath names, or "" if there is no readable token.
func findWitnessPath(options Options, tokenPath string) string {
	token, err := durable.ReadFile(options.DiskFS, tokenPath)
	if err != nil {
		return ""
	}
	return filepath.Join(options.Directory, string(token)+fileSuffix)
}

func readWitness(path string) (position uint64, recorded subject, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		_, err = binary.Decode(content, binary.BigEndian, &position)
	}
	if err == nil {
		err = json.Unmarshal(content[positionBytes:], &recorded)
	}
	return position, recorded, err
}

// removeObsoleteWitnesses removes the witnesses of options.Identity, and those whose disk is gone or has a new token.
func removeObsoleteWitnesses(options Options) error {
	entries, err := os.ReadDir(options.Directory)
	for _, entry := range entries {
		path := filepath.Join(options.Directory, entry.Name())
		if filepath.Ext(path) != fileSuffix {
			continue
		}
		_, recorded, readErr := readWitness(path)
		if readErr != nil || recorded.Identity == options.Identity || findWitnessPath(options, recorded.TokenPath) != path {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}
