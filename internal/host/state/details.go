package state

import (
	"encoding/json"
	"fmt"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
)

// Details is the part of an account that a write does not need. Its row changes only in a command that
// also sets the Account, so Account.Version covers it.
type Details struct {
	// Moves are the signed moves that keep the account fenced.
	Moves []handover.Move `json:"moves,omitempty"`
}

// ReadDetails returns the zero value for an account that has no row.
func (s *Store) ReadDetails(did ids.DID) (details Details, err error) {
	row, err := s.ReadRow(DetailsKey(did))
	if row == nil {
		return details, err
	}
	if err := json.Unmarshal(row, &details); err != nil {
		return details, fmt.Errorf("decoding the stored details of %s: %w", did, err)
	}
	return details, nil
}

// SetDetails replaces the Details of the command's account.
func (c *Command) SetDetails(details Details) error {
	row, err := json.Marshal(details)
	c.Set(DetailsKey(c.DID), row)
	return err
}
