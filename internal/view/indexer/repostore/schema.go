package repostore

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/postings"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxIndexCollections keeps collection codes between the alias markers.
const maxIndexCollections = 126

// Schema is a validated list of index definitions. It is immutable.
type Schema struct {
	indexes       []*indexSchema
	byCollection  map[string][]*indexSchema
	fingerprints  []string
	reportFailure FailureFunc
}

type indexSchema struct {
	viewstate.Index
	id           viewstate.IndexID
	pathPrefixes []string // Each collection with its slash, sorted.
}

// FailureFunc receives the cause of a panic in the Extract function of an index, or else the Rejection that it has set.
// It must be safe for concurrent use.
type FailureFunc func(indexName string, record viewstate.Record, cause any, isPanic bool)

// NewSchema validates indexes. reportFailure may be nil.
func NewSchema(indexes []viewstate.Index, reportFailure FailureFunc) (*Schema, error) {
	if len(indexes) > viewstate.MaxIndexes {
		return nil, fmt.Errorf("%d indexes are defined, more than %d", len(indexes), viewstate.MaxIndexes)
	}
	schema := &Schema{byCollection: make(map[string][]*indexSchema), reportFailure: reportFailure}
	for id, definition := range indexes {
		index, err := newIndexSchema(viewstate.IndexID(id), definition)
		if err != nil {
			return nil, fmt.Errorf("index %d (%q): %w", id, definition.Name, err)
		}
		if slices.ContainsFunc(schema.indexes, func(other *indexSchema) bool { return other.Name == index.Name }) {
			return nil, fmt.Errorf("two indexes are named %q", index.Name)
		}
		schema.indexes = append(schema.indexes, index)
		for _, prefix := range index.pathPrefixes {
			collection := strings.TrimSuffix(prefix, "/")
			schema.byCollection[collection] = append(schema.byCollection[collection], index)
		}
		schema.fingerprints = append(schema.fingerprints, hashDefinition(index.Name, index.formatDefinition()))
	}
	return schema, nil
}

func newIndexSchema(id viewstate.IndexID, definition viewstate.Index) (*indexSchema, error) {
	count := len(definition.Collections)
	if definition.Name == "" || definition.Extract == nil || count == 0 || count > maxIndexCollections {
		return nil, fmt.Errorf("an index needs a Name, an Extract function and 1 to %d Collections", maxIndexCollections)
	}
	if definition.Unlisted && !definition.Uncounted {
		return nil, errors.New("an Unlisted index must be Uncounted")
	}
	index := &indexSchema{Index: definition, id: id}
	for _, collection := range definition.Collections {
		if _, err := syntax.ParseNSID(collection); err != nil {
			return nil, fmt.Errorf("collection %q: %w", collection, err)
		}
		index.pathPrefixes = append(index.pathPrefixes, collection+"/")
	}
	slices.Sort(index.pathPrefixes)
	index.pathPrefixes = slices.Compact(index.pathPrefixes)
	return index, nil
}

// formatDefinition describes everything but the name on which the rows of the index depend. It omits Unlisted, so
// that a release which still stores the list shares the index; see CatalogEntry.HasNoList.
func (index *indexSchema) formatDefinition() string {
	definition := fmt.Sprintf("%d %q %t %t%s", index.Version, index.pathPrefixes, index.Distinct, index.Uncounted, index.Digest)
	if index.Text {
		definition += " segments"
	}
	if index.ExtractSortTime != nil {
		definition += " sorted"
	}
	if index.DistinctByValue || index.IncludesHidden || index.ReadsSortTime {
		definition += fmt.Sprintf(" %t %t %t", index.DistinctByValue, index.IncludesHidden, index.ReadsSortTime)
	}
	return definition
}

func hashDefinition(name, definition string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %s", name, definition))
	return base64.RawURLEncoding.EncodeToString(digest[:6])
}

// Fingerprints returns a hash of each definition, by viewstate.IndexID. Nodes with different schemas
// match their indexes by it. The caller must not modify the slice.
func (s *Schema) Fingerprints() []string { return s.fingerprints }

// NewUnreadyError returns the error of a read from an index that is not built.
func (s *Schema) NewUnreadyError(index viewstate.IndexID) error {
	return fmt.Errorf("%w: the index %q is not built yet", viewstate.ErrUnavailable, s.indexes[index].Name)
}

// FillReadyQueries calls fill with the queries that read none of the unready indexes, and gives each
// other query a result with an error.
func (s *Schema) FillReadyQueries(queries []viewstate.Query, unready []viewstate.IndexID, fill func([]viewstate.Query) (viewstate.FillResponse, error)) (viewstate.FillResponse, error) {
	if len(unready) == 0 {
		return fill(queries)
	}
	results, ready := make([]viewstate.Result, len(queries)), make([]viewstate.Query, 0, len(queries))
	for position := range queries {
		if index, isUnready := FindReadIndex(&queries[position], unready); isUnready {
			results[position].Err = s.NewUnreadyError(index)
		} else {
			ready = append(ready, queries[position])
		}
	}
	response, err := fill(ready)
	if err != nil {
		return viewstate.FillResponse{}, err
	}
	for position := range results {
		if results[position].Err == nil {
			results[position], response.Results = response.Results[0], response.Results[1:]
		}
	}
	response.Results = results
	return response, nil
}

// findCollectionCode returns a byte that sorts like the collection of path. The index's own
// collections have even codes, and any other has the odd code between its neighbors.
func (index *indexSchema) findCollectionCode(path string) (code byte, isIndexed bool) {
	rank, isIndexed := slices.BinarySearch(index.pathPrefixes, path[:strings.IndexByte(path, '/')+1])
	if isIndexed {
		return byte(2*rank + 2), true
	}
	rank, _ = slices.BinarySearch(index.pathPrefixes, path)
	return byte(2*rank + 1), false
}

// decodeCollection returns the collection whose code is the first byte of data.
func (index *indexSchema) decodeCollection(data []byte) (string, error) {
	if len(data) == 0 || data[0] < 2 || int(data[0]/2) > len(index.pathPrefixes) {
		return "", fmt.Errorf("index %q has no collection code %x", index.Name, data)
	}
	return strings.TrimSuffix(index.pathPrefixes[data[0]/2-1], "/"), nil
}

// extractedEntry is an entry without its position, which comes from its record.
type extractedEntry struct {
	index *indexSchema
	key   string
	list  listHash
	value []byte
	// sortTime is the result of ExtractSortTime, if the index has that function.
	sortTime int64
	// In a Text index, a record has one entry, whose value is its postings.Terms.
	version uint32
}

func (e *extractedEntry) equals(other extractedEntry) bool {
	return e.index == other.index && e.list == other.list && e.sortTime == other.sortTime && bytes.Equal(e.value, other.value)
}

func (e *extractedEntry) getGroup(source ids.DID, index StoredID) groupID {
	if e.index.DistinctByValue {
		return groupID{index, fingerprintList(source, hashListKey(string(e.list[:])+string(e.value)))}
	}
	return groupID{index, fingerprintList(source, e.list)}
}

func (e *extractedEntry) toEntry(record *viewstate.Record) viewstate.Entry {
	position := viewstate.Position{SortTime: record.SortTime, Source: record.DID, Path: record.Path}
	if e.index.ExtractSortTime != nil {
		position.SortTime = e.sortTime
	}
	return viewstate.Entry{Index: e.index.id, Key: e.key, Position: position, Value: e.value}
}

func (s *Schema) readsSortTime(collection string) bool {
	return slices.ContainsFunc(s.byCollection[collection], func(index *indexSchema) bool { return index.ReadsSortTime })
}

// extractEntries returns the entries of record in all indexes.
func (s *Schema) extractEntries(record viewstate.Record) []extractedEntry {
	return s.extractFrom(s.byCollection[record.Collection()], record)
}

// extractRemovedEntries is extractEntries for entries that will only be removed, which need no terms.
func (s *Schema) extractRemovedEntries(record viewstate.Record) []extractedEntry {
	return s.appendEntries(nil, s.byCollection[record.Collection()], &record, false)
}

// extractFrom returns the entries of record in indexes.
func (s *Schema) extractFrom(indexes []*indexSchema, record viewstate.Record) []extractedEntry {
	return s.appendEntries(nil, indexes, &record, true)
}

// appendEntries appends the entries of record in indexes, which do not alias its Value.
func (s *Schema) appendEntries(dst []extractedEntry, indexes []*indexSchema, record *viewstate.Record, needsTerms bool) []extractedEntry {
	if len(indexes) == 0 || record.IsTakenDown {
		return dst
	}
	collector := collectorPool.Get().(*entryCollector)
	collector.entries = collector.entries[:0]
	collector.memo, record.Memo = viewstate.Memo{}, &collector.memo
	for _, index := range indexes {
		if index.Text && !needsTerms {
			collector.entries = append(collector.entries, extractedEntry{index: index, version: hashRecordVersion(record)})
		} else {
			s.collectEntries(collector, index, record)
		}
	}
	dst, record.Memo = append(dst, collector.entries...), nil
	collectorPool.Put(collector)
	return dst
}

// collectEntries adds no entry if Extract panics. Anyone can publish such a record, and replaying
// the log would otherwise crash every member forever.
func (s *Schema) collectEntries(collector *entryCollector, index *indexSchema, record *viewstate.Record) {
	collector.index, collector.start, collector.terms.hashes = index, len(collector.entries), collector.terms.hashes[:0]
	defer func() {
		if cause := recover(); cause != nil {
			if collector.entries = collector.entries[:collector.start]; s.reportFailure != nil {
				s.reportFailure(index.Name, *record, cause, true)
			}
		}
	}()
	collector.memo.Rejection = nil
	if index.Extract(*record, collector.emit); collector.memo.Rejection != nil && s.reportFailure != nil {
		s.reportFailure(index.Name, *record, collector.memo.Rejection, false)
	}
	if own := collector.entries[collector.start:]; index.ExtractSortTime != nil && len(own) > 0 {
		sortTime := index.ExtractSortTime(*record)
		for position := range own {
			own[position].sortTime = sortTime
		}
	}
	if len(collector.terms.hashes) > 0 {
		collector.entries = append(collector.entries, extractedEntry{index: index, value: postings.NewTerms(collector.terms.hashes), version: hashRecordVersion(record)})
	}
}

type entryCollector struct {
	entries []extractedEntry
	terms   termCollector
	memo    viewstate.Memo
	lists   listHashCache
	index   *indexSchema
	start   int                            // entries[start:] belong to index.
	emit    func(key string, value []byte) // The method add, which would otherwise be allocated for each record.
}

var collectorPool = sync.Pool{New: func() any {
	collector := new(entryCollector)
	collector.emit = collector.add
	return collector
}}

func (c *entryCollector) add(key string, value []byte) {
	if c.index.Text {
		c.terms.addTerm(c.index, key)
		return
	}
	own := c.entries[c.start:]
	if len(own) == viewstate.MaxEntriesPerRecord || len(key) > viewstate.MaxKeyBytes || len(value) > viewstate.MaxEntryValueBytes {
		return
	}
	if slices.ContainsFunc(own, func(entry extractedEntry) bool { return entry.key == key }) {
		return
	}
	c.entries = append(c.entries, extractedEntry{index: c.index, key: key, list: c.lists.hashKey(key), value: append([]byte(nil), value...)})
}
