package backup

import (
	"bytes"
	"os"
	"slices"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

// deactivationSection ends the export file of a deactivated account, so that the status travels with that file. It is a block that
// nothing links to, which a reader of a repository must ignore.
var deactivationSection = func() []byte {
	block := dagcbor.AppendText(dagcbor.AppendText(dagcbor.AppendMapHeader(nil, 1), "$type"), "social.mumble.export#deactivated")
	return car.AppendBlock(nil, cid.SumCBOR(block), block)
}()

// appendLostSection appends such a block for one range of lost revisions. All have the same length, and end with their two revisions.
func appendLostSection(dst []byte, revs hostapi.RevRange) []byte {
	block := dagcbor.AppendText(dagcbor.AppendText(dagcbor.AppendMapHeader(nil, 2), "$type"), "social.mumble.export#lostRevisions")
	block = dagcbor.AppendText(dagcbor.AppendText(block, "range"), revs.First.String()+revs.Last.String())
	return car.AppendBlock(dst, cid.SumCBOR(block), block)
}

// ExportStatus is what an export file records after its repository.
type ExportStatus struct {
	IsDeactivated bool
	LostRevs      []hostapi.RevRange
}

func (s ExportStatus) encode() (sections []byte) {
	for _, revs := range s.LostRevs {
		sections = appendLostSection(sections, revs)
	}
	if s.IsDeactivated {
		sections = append(sections, deactivationSection...)
	}
	return sections
}

// ReadExportStatus returns the size of an export file without its status, and that status.
func ReadExportStatus(file *os.File) (repositoryBytes int64, status ExportStatus, err error) {
	info, err := file.Stat()
	if err != nil {
		return 0, status, err
	}
	maxBytes := int64(len(deactivationSection) + hostapi.MaxLostRevRanges*len(appendLostSection(nil, hostapi.RevRange{})))
	suffix := make([]byte, min(info.Size(), maxBytes))
	offset := info.Size() - int64(len(suffix))
	if _, err := file.ReadAt(suffix, offset); err != nil {
		return 0, status, err
	}
	suffix, status.IsDeactivated = bytes.CutSuffix(suffix, deactivationSection)
	for revLength := len(ids.TID(0).String()); len(suffix) >= 2*revLength; {
		text := string(suffix[len(suffix)-2*revLength:])
		first, firstErr := ids.ParseTID(text[:revLength])
		last, lastErr := ids.ParseTID(text[revLength:])
		revs := hostapi.RevRange{First: first, Last: last}
		rest, isSection := bytes.CutSuffix(suffix, appendLostSection(nil, revs))
		if firstErr != nil || lastErr != nil || !isSection {
			break
		}
		suffix, status.LostRevs = rest, append(status.LostRevs, revs)
	}
	slices.Reverse(status.LostRevs)
	return offset + int64(len(suffix)), status, nil
}

// isExportDeactivated is false for a file that cannot be read.
func isExportDeactivated(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, status, _ := ReadExportStatus(file)
	return status.IsDeactivated
}
