package state

import (
	"encoding/json"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
)

func buildLastImportKey(did ids.DID) []byte { return append(DetailsKey(did), "import"...) }

// SetLastImport replaces the result of ReadLastImport.
func (c *Command) SetLastImport(lastImport hostapi.Import) {
	row, _ := json.Marshal(lastImport) // It has only revisions.
	c.Set(buildLastImportKey(c.DID), row)
}

// ReadLastImport returns the last import of did whose head this host has signed, or the zero value.
func (s *Store) ReadLastImport(did ids.DID) (lastImport hostapi.Import, err error) {
	row, err := s.ReadRow(buildLastImportKey(did))
	if row != nil {
		err = json.Unmarshal(row, &lastImport)
	}
	return lastImport, err
}
