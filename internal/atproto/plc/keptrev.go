package plc

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
)

// The operation of a move can name the last revision that the new host has received. Only the mover knows it, and views need it
// to tell a kept write from a lost one. It is a service entry, which every directory accepts. See journal/decisions/a-move-names-its-revision.md.
const (
	keptRevServiceID   = "mumble_move"
	keptRevServiceType = "MumbleMovedRevision"
	keptRevPrefix      = "urn:mumble:rev:"
	// interimPrefix precedes the signing key with which a recovery revokes the old host, before it names a new one.
	interimPrefix = "urn:mumble:interim:"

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
	text, _, _ = strings.Cut(text, "?")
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

// WithCopyEpoch follows WithKeptRev. It binds the revision to the operation that follows prev, so that it counts even if an earlier
// move has named it too. epoch is the time of the last operation whose key has signed the copy, which no later move has affected.
// Earlier releases read no revision from such an entry, so it is only for the moves that they would misread.
func (d Data) WithCopyEpoch(prev cid.CID, epoch ids.TID) Data {
	if rev := d.KeptRev(); rev != 0 {
		d = d.Clone()
		d.Services[keptRevServiceID] = Service{Type: keptRevServiceType, Endpoint: keptRevPrefix + rev.String() + formatEpochPrefix(prev) + epoch.String()}
	}
	return d
}

func formatEpochPrefix(prev cid.CID) string { return "?prev=" + prev.String() + "&epoch=" }

// CopyEpoch returns the epoch of WithCopyEpoch, or zero if the operation has none or only repeats an earlier one's entry.
func (o *Operation) CopyEpoch() ids.TID {
	endpoint := o.Data.Services[keptRevServiceID].Endpoint
	if !strings.Contains(endpoint, "?") {
		return 0
	}
	_, text, _ := strings.Cut(endpoint, formatEpochPrefix(o.Prev))
	if epoch, err := ids.ParseTID(text); err == nil && o.Data.KeptRev() != 0 {
		return epoch
	}
	return 0
}

// WithInterimMarker returns a copy which says that no host holds its signing key, if the identity has room for that. It names no revision.
func (d Data) WithInterimMarker() Data {
	if d = d.WithKeptRev(0); len(d.Services) < maxCollectionEntries {
		d.Services[keptRevServiceID] = Service{Type: keptRevServiceType, Endpoint: interimPrefix + d.SigningKey()}
	}
	return d
}

// HasInterimMarker reports whether d still has the signing key of WithInterimMarker.
func (d Data) HasInterimMarker() bool {
	key, hasPrefix := strings.CutPrefix(d.Services[keptRevServiceID].Endpoint, interimPrefix)
	return hasPrefix && key == d.SigningKey()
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
