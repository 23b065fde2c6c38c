package state

import (
	"encoding/json"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

func buildInheritedRevsKey(did ids.DID) []byte { return append(DetailsKey(did), "lost"...) }

// ReadInheritedRevs returns the revisions that the repository of did had lost before its last import, on any host.
func (s *Store) ReadInheritedRevs(did ids.DID) ([]hostapi.RevRange, error) {
	return s.readRevRanges(buildInheritedRevsKey(did))
}

// SetInheritedRevs stores the result of ReadInheritedRevs for the command's account.
func (c *Command) SetInheritedRevs(ranges []hostapi.RevRange) {
	row, _ := json.Marshal(ranges) // It has only revisions.
	c.Set(buildInheritedRevsKey(c.DID), row)
}
