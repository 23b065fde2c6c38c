package state

import (
	"bytes"
	"encoding/binary"

	"mumble.social/mumble/internal/atproto/ids"
)

// ReadChangeTime returns the time of the account's last change other than a commit, a sign-in or a refresh. It is 0 for
// an account that has not changed since format 2.
func (s *Store) ReadChangeTime(did ids.DID) (ids.TID, error) {
	row, err := s.ReadRow(buildTextKey(tableChangeTime, did))
	if row == nil {
		return 0, err
	}
	return ids.TID(binary.BigEndian.Uint64(row)), nil
}

// SetChangeTime stores the result of ReadChangeTime for the command's account.
func (c *Command) SetChangeTime(changedAt ids.TID) {
	c.Set(buildTextKey(tableChangeTime, c.DID), binary.BigEndian.AppendUint64(nil, uint64(changedAt)))
}

// HasChangedSince reports whether a differs from previous by more than a sign-in or a refresh.
func (a *Account) HasChangedSince(previous *Account) bool {
	compared := *a
	compared.Version, compared.Sessions = previous.Version, previous.Sessions
	return len(a.Sessions) < len(previous.Sessions) || !bytes.Equal(compared.encode(nil), previous.encode(nil))
}
