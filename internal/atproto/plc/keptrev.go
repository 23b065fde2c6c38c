package plc

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
)

// The operation of a move can name the last revision that the new host has received. Only the mover knows it, and views need it
// to tell a kept write from a lost one. It is a service entry, which every directory accepts. See journal/decisions/a-move-names-its-revision.md.
const (
	keptRevServiceID   = "mumble_move"
	keptRevServiceType = "MumbleMovedRevision"
	keptRevPrefix      = "urn:mumble:rev:"

	// A second entry has the ranges below that revision which the repository had lost earlier, for a host that cannot report them.
	lostRevsServiceID   = "mumble_lost"
	lostRevsServiceType = "MumbleLostRevisions"
	lostRevsPrefix      = "urn:mumble:revs:"
	maxLostRanges       = 8
)

// RevRange is the revisions from First through Last.
type RevRange struct{ First, Last ids.TID }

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
	delete(d.Services, lostRevsServiceID)
	if delete(d.Services, keptRevServiceID); rev != 0 && len(d.Services) < maxCollectionEntries {
		d.Services[keptRevServiceID] = Service{Type: keptRevServiceType, Endpoint: keptRevPrefix + rev.String()}
	}
	return d
}

// ListLostRevs returns the ranges of WithLostRevs. It omits malformed ones, and those that do not precede KeptRev.
func (d Data) ListLostRevs() (ranges []RevRange) {
	list, hasPrefix := strings.CutPrefix(d.Services[lostRevsServiceID].Endpoint, lostRevsPrefix)
	for text := range strings.SplitSeq(list, ",") {
		firstText, lastText, _ := strings.Cut(text, "-")
		first, firstErr := ids.ParseTID(firstText)
		last, lastErr := ids.ParseTID(lastText)
		if hasPrefix && firstErr == nil && lastErr == nil && 0 < first && first <= last && last < d.KeptRev() && len(ranges) < maxLostRanges {
			ranges = append(ranges, RevRange{first, last})
		}
	}
	return ranges
}

// WithLostRevs follows WithKeptRev, and takes sorted, disjoint ranges. It joins the lowest ones if there are too many.
// If the identity has no room for them, it names no kept revision either.
func (d Data) WithLostRevs(ranges []RevRange) Data {
	ranges = slices.DeleteFunc(slices.Clone(ranges), func(revs RevRange) bool { return revs.Last >= d.KeptRev() })
	if len(ranges) == 0 {
		return d
	}
	if len(d.Services) >= maxCollectionEntries {
		return d.WithKeptRev(0)
	}
	if excessCount := len(ranges) - maxLostRanges; excessCount > 0 {
		ranges[excessCount].First = ranges[0].First
		ranges = ranges[excessCount:]
	}
	texts := make([]string, len(ranges))
	for index, revs := range ranges {
		texts[index] = revs.First.String() + "-" + revs.Last.String()
	}
	d = d.Clone()
	d.Services[lostRevsServiceID] = Service{Type: lostRevsServiceType, Endpoint: lostRevsPrefix + strings.Join(texts, ",")}
	return d
}
