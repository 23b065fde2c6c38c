package state

import (
	"encoding/json"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

// DisplacedCommits are the last run of an account's commits whose writes a recovery has repeated on another head.
type DisplacedCommits struct {
	Revs    hostapi.RevRange `json:"revs"`
	LastCID string           `json:"lastCid"`
}

func buildDisplacedCommitsKey(did ids.DID) []byte { return append(DetailsKey(did), "displaced"...) }

// ReadDisplacedCommits returns the zero value if the account has none.
func (s *Store) ReadDisplacedCommits(did ids.DID) (displaced DisplacedCommits, _ error) {
	err := s.ReadJSONRow(buildDisplacedCommitsKey(did), &displaced)
	return displaced, err
}

// SetDisplacedCommits replaces those of the command's account.
func (c *Command) SetDisplacedCommits(displaced DisplacedCommits) {
	row, _ := json.Marshal(displaced) // Revisions and a string always encode.
	c.Set(buildDisplacedCommitsKey(c.DID), row)
}
