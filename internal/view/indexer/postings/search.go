package postings

import (
	"bytes"
	"slices"

	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/wire"
)

// stepsPerTurn bounds how far one segment is searched while others may have an earlier match.
const stepsPerTurn = 64

// Query selects the positions that have one term of each clause.
type Query struct {
	Clauses [][]uint32
	// JoinsDocuments lets different documents at one position satisfy different clauses, which is slower.
	JoinsDocuments bool
	// End, unless it is nil, is above every result.
	End []byte
	// MaxReads bounds the rows that the search reads.
	MaxReads int
}

// Search is one Query on one state of an index. Its results include the documents whose removal is still in the log.
type Search struct {
	query Query
	rows  *rowReader
	// A position is a result if one matcher of each group has it.
	groups [][]*matcher
}

// matcher finds the matches in one segment, or in the log of additions. It has none between the last target and bound.
type matcher struct {
	bound   []byte // A position, or nil if there is no further match.
	isMatch bool
	// advance sets bound to a position at or above target, which is a match or above the previous bound.
	advance func(target []byte)
}

// NewSearch starts a search of the index whose keys start with prefix. The caller must close it.
func NewSearch(reader writeback.Iterable, prefix []byte, query Query) (*Search, error) {
	rows, err := openRows(reader, prefix)
	if err != nil {
		return nil, err
	}
	search, manifest, groupSize := &Search{query: query, rows: rows}, rows.loadManifest(), len(query.Clauses)
	if query.JoinsDocuments {
		groupSize = 1
	}
	groups := slices.Collect(slices.Chunk(query.Clauses, groupSize))
	var segments []*segmentReader
	for _, segment := range manifest.segments {
		segments = append(segments, rows.openSegment(segment))
	}
	for index, positions := range searchLog(rows, manifest.sealedCount, groups) {
		matchers := []*matcher{newListMatcher(positions)}
		for _, segment := range segments {
			matchers = append(matchers, newSegmentMatcher(segment.fork(), groups[index]))
		}
		search.groups = append(search.groups, matchers)
	}
	return search, nil
}

// Close returns the error that ended the search early, if there was one.
func (s *Search) Close() error { return s.rows.close() }

// CountRead counts one read of the caller towards MaxReads, and reports whether that limit is reached.
func (s *Search) CountRead() (isExhausted bool) {
	s.rows.readCount++
	return s.isExhausted()
}

func (s *Search) isExhausted() bool { return s.rows.readCount >= s.query.MaxReads }

// FindNext returns the first result at or above target, or nil. target must not decrease. Once MaxReads
// is reached, it returns the position of some document before which there is no result.
func (s *Search) FindNext(target []byte) []byte {
	for index, agreeingCount := 0, 0; ; index = (index + 1) % len(s.groups) {
		first := s.seekGroup(s.groups[index], target)
		if first == nil {
			return nil
		}
		if agreeingCount++; !bytes.Equal(first, target) {
			target, agreeingCount = bytes.Clone(first), 1
		}
		if agreeingCount == len(s.groups) || s.isExhausted() {
			return target
		}
	}
}

// seekGroup advances only the matcher with the lowest bound, so a page of recent matches reads no old segment.
func (s *Search) seekGroup(matchers []*matcher, target []byte) []byte {
	for s.rows.err == nil {
		var first *matcher
		for _, other := range matchers {
			if other.bound != nil && (first == nil || bytes.Compare(other.bound, first.bound) < 0) {
				first = other
			}
		}
		if first == nil || s.query.End != nil && bytes.Compare(first.bound, s.query.End) >= 0 {
			break
		}
		if bytes.Compare(first.bound, target) >= 0 && (first.isMatch || s.isExhausted()) {
			return first.bound
		}
		first.advance(target)
	}
	return nil
}

// searchLog returns, for each group of clauses, the positions of the unsealed documents that satisfy it.
func searchLog(rows *rowReader, sealedCount uint64, groups [][][]uint32) [][][]byte {
	positions := make([][][]byte, len(groups))
	rows.scanLog(kindAdditions, sealedCount, func(_ []byte, items *wire.Decoder) bool {
		for !items.IsAtEnd() {
			key, terms := items.ViewBytes(), Terms(items.ViewBytes())
			for index, clauses := range groups {
				if !slices.ContainsFunc(clauses, func(clause []uint32) bool { return !slices.ContainsFunc(clause, terms.contains) }) {
					positions[index] = append(positions[index], bytes.Clone(getPosition(key)))
				}
			}
		}
		return true
	})
	return positions
}

func newListMatcher(positions [][]byte) *matcher {
	slices.SortFunc(positions, bytes.Compare)
	m := &matcher{isMatch: true}
	m.advance = func(target []byte) {
		m.bound = nil
		if index, _ := slices.BinarySearchFunc(positions, target, bytes.Compare); index < len(positions) {
			m.bound = positions[index]
		}
	}
	m.advance(nil)
	return m
}

func newSegmentMatcher(segment *segmentReader, clauses [][]uint32) *matcher {
	m, document := &matcher{bound: getPosition(segment.firstKey)}, 0
	var cursors [][]postingCursor // By clause and term. Most searches never read most segments.
	seekClause := func(clause int) int {
		if clause == len(cursors) {
			cursors = append(cursors, slices.Repeat([]postingCursor{{segment: segment}}, len(clauses[clause])))
		}
		first := segment.documentCount
		for index, term := range clauses[clause] {
			if posting := cursors[clause][index].seek(newPosting(term, document)); posting>>documentBits == uint64(term) {
				first = min(first, int(posting&documentMask))
			}
		}
		return first
	}
	m.advance = func(target []byte) {
		if bytes.Compare(target, m.bound) > 0 {
			document = max(document, segment.findDocument(target))
		}
		m.isMatch = false
		for step := 0; step < stepsPerTurn && document < segment.documentCount && !m.isMatch; step++ {
			candidate := document
			for clause := 0; clause < len(clauses) && document < segment.documentCount; clause++ {
				document = seekClause(clause)
			}
			if m.isMatch = document == candidate; m.isMatch && segment.isDeleted(document) {
				m.isMatch, document = false, document+1
			}
		}
		m.bound = getPosition(segment.getKey(document))
	}
	return m
}
