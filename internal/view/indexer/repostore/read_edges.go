package repostore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// A first read needs all of a reader's follows and likes. Their subjects are at fixed offsets of their packed records, so
// they are copied from there, without unpacking or Extract. See journal/decisions/first-read.md.

const (
	edgeBytes      = 32
	recordKeyBytes = 8
	// maxScannedEdges bounds the entries from which a page selects the newest posts, and the duplicates that it loads.
	maxScannedEdges = 20_000
)

// prepareEdges lets the page have edges, if query and the index allow that.
func (s *sourceScan) prepareEdges(query *viewstate.Query) error {
	if !query.AllowsEdges || !s.index.HasSubjectKeys || s.account.duplicateCount > maxScannedEdges {
		return nil
	}
	storedID := s.storedIDs[s.index.id]
	entryCount := s.account.getEntryCount(storedID)
	if query.AllowsOmission && query.Path == "" && entryCount <= maxScannedEdges {
		s.limit = max(s.limit, int(entryCount)+1)
	}
	s.edgeCollection, s.result.Edges = s.index.Collections[0], make([]viewstate.Edge, 0, min(int64(s.limit), entryCount))
	if s.account.duplicateCount == 0 {
		return nil
	}
	prefix := append(newDIDKey(tableDuplicate, s.account.did), byte(storedID))
	locatorStart := len(newGroupKey(tableDuplicate, s.account.did, groupID{}))
	err := s.scanPage(store.PrefixBounds(prefix), false, func(key, _ []byte) (bool, error) {
		if recordKey := key[locatorStart+1:]; len(recordKey) == recordKeyBytes {
			s.duplicateKeys = append(s.duplicateKeys, ids.TID(binary.BigEndian.Uint64(recordKey)))
		}
		return true, nil
	})
	slices.Sort(s.duplicateKeys)
	return err
}

// addEdge returns false, and does nothing, if the row at encodedPath must be decoded.
func (s *sourceScan) addEdge(encodedPath, value []byte) bool {
	if s.edgeCollection == "" || len(encodedPath) != len(s.edgeCollection)+len("/")+recordKeyBytes || bytes.HasPrefix(value, takedownMarker) {
		return false
	}
	_, headerBytes := binary.Varint(value)
	edge := viewstate.Edge{RecordKey: ids.TID(binary.BigEndian.Uint64(encodedPath[len(encodedPath)-recordKeyBytes:]))}
	var isUsual bool
	if edge.Account, edge.PostKey, isUsual = compact.ReadSubject(value[max(headerBytes, 0):], s.edgeCollection); !isUsual {
		return false
	}
	if _, isDuplicate := slices.BinarySearch(s.duplicateKeys, edge.RecordKey); isDuplicate {
		s.skippedCount++
	} else {
		s.result.Edges = append(s.result.Edges, edge)
	}
	return true
}

// omitOldEdges keeps half of query.Limit of a page that has more, so that the caller has room for later entries. If that
// is impossible, it leaves a page whose cursor is valid, and which may exceed the limit.
func (s *sourceScan) omitOldEdges(query *viewstate.Query) {
	result, keptCount := s.result, query.Limit/2
	if !query.AllowsOmission || query.Path != "" || result.More || len(result.Edges)+len(result.Entries) <= query.Limit || len(result.Edges) <= keptCount {
		return
	}
	slices.SortFunc(result.Edges, func(a, b viewstate.Edge) int { return cmp.Compare(b.PostKey, a.PostKey) })
	if result.Edges[len(result.Edges)-1].PostKey != 0 {
		result.Edges, result.OmittedPostKey = result.Edges[:keptCount], result.Edges[keptCount].PostKey
	}
}
