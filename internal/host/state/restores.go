package state

import (
	"encoding/json"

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

func buildLostRevsKey(did ids.DID) []byte { return MetadataKey("lost revisions " + string(did)) }

// ReadLostRevs returns the ranges of revisions that the host may have signed for did, and that its history has skipped
// since a restore.
func (s *Store) ReadLostRevs(did ids.DID) (ranges []hostapi.RevRange, err error) {
	row, err := s.ReadRow(buildLostRevsKey(did))
	if row != nil {
		err = json.Unmarshal(row, &ranges)
	}
	return ranges, err
}

// SetLostRevs stores the result of ReadLostRevs for the command's account.
func (c *Command) SetLostRevs(ranges []hostapi.RevRange) {
	row, _ := json.Marshal(ranges) // It has only revisions.
	c.Set(buildLostRevsKey(c.DID), row)
}

// ListAccountsWithLostRevs returns the accounts for which ReadLostRevs is not empty.
func (s *Store) ListAccountsWithLostRevs() ([]ids.DID, error) {
	return s.ListDIDs(buildLostRevsKey(""))
}
