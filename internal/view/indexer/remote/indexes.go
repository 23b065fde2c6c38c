package remote

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// The nodes of a view may have different indexes. A caller lists its own in SchemaHeader. A member
// translates the queries of a fill, and tells the reader of a feed how to translate its entries.

// schemaPrefix tells an empty list of fingerprints from an absent header.
const schemaPrefix = "indexes:"

// FormatSchema returns the value of SchemaHeader.
func FormatSchema(schema *repostore.Schema) string {
	return schemaPrefix + strings.Join(schema.Fingerprints(), " ")
}

// FormatCollections returns a digest of collections, or "" for a full view, for which 68e91c97 sends no header.
func FormatCollections(collections viewstate.Collections) string {
	if !collections.IsPartial() {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256([]byte(collections.String())))
}

// ParseSchema returns the fingerprints in a value of SchemaHeader.
func ParseSchema(text string) (fingerprints []string, isValid bool) {
	list, isValid := strings.CutPrefix(text, schemaPrefix)
	fingerprints = strings.Fields(list)
	return fingerprints, isValid && len(fingerprints) <= viewstate.MaxIndexes
}

// FormatStoredIDs returns the value of StoredIDsHeader.
func FormatStoredIDs(storedIDs []repostore.StoredID) string { return fmt.Sprintf("%x", storedIDs) }

// EntryTranslator gives the entries of a member's feed the index numbers of its reader.
type EntryTranslator struct {
	// readerIDs is by repostore.StoredID. It is viewstate.MaxIndexes for an index that the reader lacks.
	readerIDs []viewstate.IndexID
	// missing lists the reader's indexes that the feed lacks.
	missing []viewstate.IndexID
}

// NewEntryTranslator takes the StoredID of each of the reader's indexes.
func NewEntryTranslator[ID ~uint8](storedIDs []ID) *EntryTranslator {
	translator := &EntryTranslator{readerIDs: slices.Repeat([]viewstate.IndexID{viewstate.MaxIndexes}, int(repostore.NoStoredID)+1)}
	for index, storedID := range storedIDs {
		if repostore.StoredID(storedID) == repostore.NoStoredID {
			translator.missing = append(translator.missing, viewstate.IndexID(index))
		} else {
			translator.readerIDs[storedID] = viewstate.IndexID(index)
		}
	}
	return translator
}

func parseStoredIDs(text string, schema *repostore.Schema) (*EntryTranslator, error) {
	storedIDs, err := hex.DecodeString(text)
	if indexCount := len(schema.Fingerprints()); err != nil || len(storedIDs) != indexCount {
		return nil, fmt.Errorf("%s is %.40q, expected %d bytes in hexadecimal", StoredIDsHeader, text, indexCount)
	}
	return NewEntryTranslator(storedIDs), nil
}

// translateEntries also removes the entries of the indexes that the reader lacks.
func (t *EntryTranslator) translateEntries(entries []viewstate.EntryChange) []viewstate.EntryChange {
	for index := range entries {
		entries[index].Index = t.readerIDs[entries[index].Index]
	}
	return slices.DeleteFunc(entries, func(entry viewstate.EntryChange) bool { return entry.Index == viewstate.MaxIndexes })
}
