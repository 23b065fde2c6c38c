package backup

import (
	"bytes"
	"os"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
)

// deactivationSection ends the export file of a deactivated account, so that the status travels with that file. It is a block that
// nothing links to, which a reader of a repository must ignore.
var deactivationSection = func() []byte {
	block := dagcbor.AppendText(dagcbor.AppendText(dagcbor.AppendMapHeader(nil, 1), "$type"), "social.mumble.export#deactivated")
	return car.AppendBlock(nil, cid.SumCBOR(block), block)
}()

// ReadExportStatus returns the size of an export file without its status, and whether the account was deactivated.
func ReadExportStatus(file *os.File) (repositoryBytes int64, isDeactivated bool, err error) {
	info, err := file.Stat()
	if err != nil {
		return 0, false, err
	}
	offset, suffix := info.Size()-int64(len(deactivationSection)), make([]byte, len(deactivationSection))
	if offset < 0 {
		return info.Size(), false, nil
	}
	if _, err := file.ReadAt(suffix, offset); err != nil || !bytes.Equal(suffix, deactivationSection) {
		return info.Size(), false, err
	}
	return offset, true, nil
}

// isExportDeactivated is false for a file that cannot be read.
func isExportDeactivated(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, isDeactivated, _ := ReadExportStatus(file)
	return isDeactivated
}
