package state

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/ids"
)

// Details is the part of an account that a write does not need. Its row changes only in a command that
// also sets the Account, so Account.Version covers it.
type Details struct {
	// Moves are the signed moves that keep the account fenced.
	Moves []handover.Move `json:"moves,omitempty"`
	// IsStatusFrozen is that of handover.Hosting.
	IsStatusFrozen bool `json:"statusFrozen,omitempty"`
	// AppPasswords are in the order of their IDs.
	AppPasswords   []AppPassword `json:"appPasswords,omitempty"`
	EmailConfirmed bool          `json:"emailConfirmed,omitempty"`
	// Takedowns are the sorted paths of the records, and CIDs of the blobs, that the operator has taken down.
	Takedowns []string `json:"takedowns,omitempty"`
	// TakedownRef is the operator's reference for the takedown of the account itself.
	TakedownRef string `json:"takedownRef,omitempty"`
	// OutdatedRev is the revision of a head that an activation must sign again, because consumers may have lost commits above it.
	OutdatedRev ids.TID `json:"outdatedRev,omitzero"`
	// PendingImport is zero unless the head is an import that has not been signed again.
	PendingImport PendingImport `json:"pendingImport,omitzero"`
}

// PendingImport shows a restored host that it lacks an import, which is in no event.
type PendingImport struct {
	// Commit is the CID of the imported head.
	Commit string `json:"commit"`
	// FetchedRev is the revision that the head had once the previous host's last commits were fetched.
	FetchedRev ids.TID `json:"fetchedRev,omitzero"`
	// ReportedRev is what the host with ReportedKey first reported after the move, so no commit from before the move is above it.
	ReportedRev ids.TID `json:"reportedRev,omitzero"`
	ReportedKey string  `json:"reportedKey,omitempty"`
}

// AppPassword opens sessions that cannot manage the account.
type AppPassword struct {
	ID         int       `json:"id"` // The lowest that was free, from 1.
	Name       string    `json:"name"`
	Hash       []byte    `json:"hash"`
	CreatedAt  time.Time `json:"createdAt"`
	Privileged bool      `json:"privileged,omitempty"` // It also allows direct messages.
}

// IsTakendown reports whether a record path or a blob CID is among the Takedowns.
func (d Details) IsTakendown(item string) bool {
	_, found := slices.BinarySearch(d.Takedowns, item)
	return found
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

// DecodeDetails returns the zero value for an empty row.
func DecodeDetails(row []byte) (details Details, err error) {
	if len(row) > 0 {
		err = json.Unmarshal(row, &details)
	}
	return details, err
}

// SetDetails replaces the Details of the command's account.
func (c *Command) SetDetails(details Details) error {
	row, err := json.Marshal(details)
	c.Set(DetailsKey(c.DID), row)
	return err
}
