package repostore

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/view/viewstate"
)

// Entries are derived from records, and neither a command nor an offset of the feed depends on them.
// So each member maintains the indexes of its own Schema, whatever the other members have, and
// describes them in a Catalog that is not replicated. See journal/decisions/online-indexes.md.

// StoredID is the position of an index in a member's Catalog. It names the index in keys and in the
// member's feed, and stays the same when the index moves to another viewstate.IndexID.
type StoredID uint8

// NoStoredID stands for an index that a member cannot supply. Every other StoredID is below it.
const NoStoredID StoredID = 255

// IndexState is the state of one StoredID. The states follow each other in a cycle.
type IndexState string

// The values of IndexState.
const (
	// IndexUnused has no rows.
	IndexUnused IndexState = ""
	// IndexBuilding has the entries of the records whose key is below its cursor.
	IndexBuilding IndexState = "building"
	// IndexReady has all entries.
	IndexReady IndexState = "ready"
	// IndexDropped may have obsolete rows, whose keys are at or above its cursor.
	IndexDropped IndexState = "dropped"
)

// pendingFeedOffset is replaced when the catalog is stored.
const pendingFeedOffset = -1

// CatalogEntry describes the rows of one StoredID.
type CatalogEntry struct {
	Name        string     `json:"name,omitempty"`
	Fingerprint string     `json:"fingerprint,omitempty"`
	State       IndexState `json:"state,omitempty"`
	Cursor      []byte     `json:"cursor,omitempty"`
	// FeedOffset is the offset after which the member's feed has every change of a ready index.
	FeedOffset int64 `json:"feedOffset,omitempty"`
	// HasNoList means that the index has always been Unlisted in this store, so a removal needs no tombstone. A release
	// that stores the list drops this field before it writes a row.
	HasNoList bool `json:"hasNoList,omitempty"`
}

// Catalog describes the indexes in one member's store.
type Catalog struct {
	// Member is the Options.MemberURL of the writer. Another one means that the store is a copy.
	Member  string         `json:"member,omitempty"`
	Entries []CatalogEntry `json:"entries"` // By StoredID.
}

// findIndex returns the building or ready index that has fingerprint, or NoStoredID.
func (c *Catalog) findIndex(fingerprint string) StoredID {
	for id := range c.Entries {
		if entry := &c.Entries[id]; entry.Fingerprint == fingerprint && entry.State != IndexDropped {
			return StoredID(id)
		}
	}
	return NoStoredID
}

// reconcile drops the indexes that schema lacks, and adds the missing ones in initialState.
func (c *Catalog) reconcile(schema *Schema, memberURL string, initialState IndexState) (addedIDs []StoredID, _ error) {
	for id := range c.Entries {
		switch entry := &c.Entries[id]; {
		case entry.State == IndexUnused || entry.State == IndexDropped:
		case !slices.Contains(schema.fingerprints, entry.Fingerprint):
			entry.State, entry.Cursor = IndexDropped, nil
		case c.Member != memberURL: // The earlier part of this member's feed followed another catalog.
			entry.FeedOffset = pendingFeedOffset
		}
	}
	c.Member = memberURL
	for id, fingerprint := range schema.fingerprints {
		if stored := c.findIndex(fingerprint); stored != NoStoredID {
			c.Entries[stored].HasNoList = c.Entries[stored].HasNoList && schema.indexes[id].Unlisted
			continue
		}
		added := CatalogEntry{Name: schema.indexes[id].Name, Fingerprint: fingerprint, State: initialState, FeedOffset: pendingFeedOffset, HasNoList: schema.indexes[id].Unlisted}
		switch unused := slices.IndexFunc(c.Entries, func(entry CatalogEntry) bool { return entry.State == IndexUnused }); {
		case unused >= 0:
			c.Entries[unused] = added
		case len(c.Entries) < int(NoStoredID):
			c.Entries = append(c.Entries, added)
		default:
			return nil, fmt.Errorf("index %q does not fit beside %d stored indexes; run with fewer apps until the dropped indexes are removed", added.Name, NoStoredID)
		}
		addedIDs = append(addedIDs, c.findIndex(fingerprint))
	}
	return addedIDs, nil
}

// MapFeedIndexes returns the StoredID of each fingerprint, or NoStoredID if the member's feed may
// lack changes of that index after afterOffset.
func (c *Catalog) MapFeedIndexes(fingerprints []string, afterOffset int64) []StoredID {
	storedIDs := make([]StoredID, len(fingerprints))
	for index, fingerprint := range fingerprints {
		id := c.findIndex(fingerprint)
		if id != NoStoredID && (c.Entries[id].State != IndexReady || c.Entries[id].FeedOffset > afterOffset) {
			id = NoStoredID
		}
		storedIDs[index] = id
	}
	return storedIDs
}

// Layout relates the indexes of a Schema to a Catalog.
type Layout struct {
	// StoredIDs is by viewstate.IndexID.
	StoredIDs []StoredID
	// Unready lists the indexes that cannot be read.
	Unready []viewstate.IndexID
	// IsUncounted is by StoredID.
	IsUncounted [256]bool
	// Version changes whenever a ready index has gained rows that the feed did not report.
	Version uint64
}

func newLayout(schema *Schema, catalog *Catalog) *Layout {
	layout, hash := new(Layout), xxhash.New()
	for index, fingerprint := range schema.fingerprints {
		id := catalog.findIndex(fingerprint)
		if layout.StoredIDs = append(layout.StoredIDs, id); id == NoStoredID || catalog.Entries[id].State != IndexReady {
			layout.Unready = append(layout.Unready, viewstate.IndexID(index))
		} else {
			layout.IsUncounted[id] = schema.indexes[index].Uncounted
			fmt.Fprintln(hash, index, id, catalog.Entries[id].FeedOffset)
		}
	}
	layout.Version = hash.Sum64()
	return layout
}

// GetIndexRange returns the indexes in [first, end) that query reads.
func GetIndexRange(query *viewstate.Query) (first, end int) {
	switch {
	case query.Kind == viewstate.QueryCounts:
		return 0, int(query.Index) + 1
	case query.Kind >= viewstate.QueryList && query.Kind <= viewstate.QuerySourceCount, query.Kind == viewstate.QuerySearch:
		return int(query.Index), int(query.Index) + 1
	}
	return 0, 0
}

// FindReadIndex returns the first of indexes that query reads.
func FindReadIndex(query *viewstate.Query, indexes []viewstate.IndexID) (_ viewstate.IndexID, found bool) {
	first, end := GetIndexRange(query)
	for _, index := range indexes {
		if first <= int(index) && int(index) < end {
			return index, true
		}
	}
	return 0, false
}

// isMaintained reports whether commands change the entries of record in index, which they do not
// until a build has passed the record.
func (w *repoWriter) isMaintained(index *indexSchema, record *viewstate.Record) bool {
	entry := &w.catalog.Entries[w.storedIDs[index.id]]
	return entry.State == IndexReady || bytes.Compare(newPathKey(tableRecord, record.DID, record.Path), entry.Cursor) < 0
}
