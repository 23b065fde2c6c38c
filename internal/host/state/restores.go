package state

import (
	"cmp"
	"encoding/json"
	"slices"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

var incarnationKey = MetadataKey("generation")

// ReadIncarnation returns the time of the host's last restore, or 0 if it has never been restored.
func (s *Store) ReadIncarnation() (ids.TID, error) {
	row, err := s.ReadRow(incarnationKey)
	if row == nil {
		return 0, err
	}
	return ids.ParseTID(string(row))
}

// SetIncarnation stores the result of ReadIncarnation.
func (c *Command) SetIncarnation(number ids.TID) { c.Set(incarnationKey, number.Append(nil)) }

var listingEpochKey = MetadataKey("listing epoch")

// SetListingEpoch takes the time of a start at which the state may have been old. It resets every cursor of ListChanges.
func (c *Command) SetListingEpoch(start ids.TID) { c.Set(listingEpochKey, start.Append(nil)) }

// readListingEpoch returns a value that each restore and each SetListingEpoch changes.
func (s *Store) readListingEpoch() (ids.TID, error) {
	incarnation, incarnationErr := s.ReadIncarnation()
	row, err := s.ReadRow(listingEpochKey)
	if err := cmp.Or(incarnationErr, err); row == nil || err != nil {
		return incarnation, err
	}
	start, err := ids.ParseTID(string(row))
	return incarnation + start, err
}

func buildLostRevsKey(did ids.DID) []byte { return MetadataKey("lost revisions " + string(did)) }

// ReadLostRevs returns the ranges of revisions that the host may have signed for did, and that its history has skipped
// since a restore.
func (s *Store) ReadLostRevs(did ids.DID) ([]hostapi.RevRange, error) {
	return s.readRevRanges(buildLostRevsKey(did))
}

func (s *Store) readRevRanges(key []byte) (ranges []hostapi.RevRange, err error) {
	row, err := s.ReadRow(key)
	if row != nil {
		err = json.Unmarshal(row, &ranges)
	}
	return ranges, err
}

// SetLostRevs stores the result of ReadLostRevs for the command's account.
func (c *Command) SetLostRevs(ranges []hostapi.RevRange) {
	c.setRevRanges(buildLostRevsKey(c.DID), ranges)
}

// maxRevRanges bounds the results of ReadLostRevs and ReadSkippedRevs, which every getHeads returns.
const maxRevRanges = 8

func (c *Command) setRevRanges(key []byte, ranges []hostapi.RevRange) {
	row, _ := json.Marshal(ranges[max(0, len(ranges)-maxRevRanges):]) // It has only revisions.
	c.Set(key, row)
}

func buildSkippedRevsKey(did ids.DID) []byte { return MetadataKey("skipped revisions " + string(did)) }

// ReadSkippedRevs returns the range that the first commit of did after each start without a proof has skipped. Unlike ReadLostRevs, it is
// no evidence of a loss.
func (s *Store) ReadSkippedRevs(did ids.DID) ([]hostapi.RevRange, error) {
	return s.readRevRanges(buildSkippedRevsKey(did))
}

// SetSkippedRevs stores the result of ReadSkippedRevs for the command's account. It joins the oldest of too many ranges,
// because a view may refuse a revision that was kept, but must not meet one that was lost.
func (c *Command) SetSkippedRevs(ranges []hostapi.RevRange) {
	if excessCount := len(ranges) - maxRevRanges; excessCount > 0 {
		ranges = slices.Clone(ranges)
		for _, older := range ranges[:excessCount] {
			ranges[excessCount] = hostapi.RevRange{First: min(older.First, ranges[excessCount].First), Last: max(older.Last, ranges[excessCount].Last)}
		}
	}
	c.setRevRanges(buildSkippedRevsKey(c.DID), ranges)
}

// ListAccountsWithLostRevs returns the accounts for which ReadLostRevs is not empty.
func (s *Store) ListAccountsWithLostRevs() ([]ids.DID, error) {
	return s.ListDIDs(buildLostRevsKey(""))
}
