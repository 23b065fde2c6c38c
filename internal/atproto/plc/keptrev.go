package plc

import (
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
)

// The operation of a move can name the last revision that the new host has received. Only the mover knows it, and views need it
// to tell a kept write from a lost one. It is a service entry, which every directory accepts. See journal/decisions/a-move-names-its-revision.md.
const (
	keptRevServiceID   = "mumble_move"
	keptRevServiceType = "MumbleMovedRevision"
	keptRevPrefix      = "urn:mumble:rev:"
)

// KeptRev returns the revision of WithKeptRev, or zero. Later operations repeat it, including the moves of other tools.
func (d Data) KeptRev() ids.TID {
	text, hasPrefix := strings.CutPrefix(d.Services[keptRevServiceID].Endpoint, keptRevPrefix)
	if rev, err := ids.ParseTID(text); hasPrefix && err == nil {
		return rev
	}
	return 0
}

// WithKeptRev returns a copy that names rev. It names none if rev is zero, or if the identity has no room for another service.
func (d Data) WithKeptRev(rev ids.TID) Data {
	d = d.Clone()
	if delete(d.Services, keptRevServiceID); rev != 0 && len(d.Services) < maxCollectionEntries {
		d.Services[keptRevServiceID] = Service{Type: keptRevServiceType, Endpoint: keptRevPrefix + rev.String()}
	}
	return d
}
