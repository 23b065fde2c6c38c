package repostore

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// In a Text index, a record has one extractedEntry, whose value is the hashes of its terms. Each term
// has a row in tableEntry, a posting, so postings are bulk-loaded, built and dropped like other entries.
// They are not in the feed, and are removed later than their record: see staleterms.go.
// Invariant: every term of an indexed record or a verified handle has its posting. See journal/search-index.md.

const (
	// termHashBytes suffices, because a collision only adds a candidate, which the reader rejects.
	termHashBytes = 8
	// postingsPerCost postings cost as much as one small record.
	postingsPerCost = 4
)

// termCollector builds the value of an entry. Its buffer is reused.
type termCollector struct{ hashes []uint64 }

func (c *termCollector) addTerm(term string) {
	if len(c.hashes) < viewstate.MaxTermsPerRecord {
		c.hashes = append(c.hashes, xxhash.Sum64String(term))
	}
}

// takeTerms returns the distinct hashes, and empties the collector.
func (c *termCollector) takeTerms() []byte {
	slices.Sort(c.hashes)
	terms := make([]byte, 0, termHashBytes*len(c.hashes))
	for _, hash := range slices.Compact(c.hashes) {
		terms = binary.BigEndian.AppendUint64(terms, hash)
	}
	c.hashes = c.hashes[:0]
	return terms
}

// appendTermKey appends the prefix of the postings of the term that has the given hash.
func appendTermKey(dst []byte, index StoredID, hash []byte) []byte {
	var list listHash
	copy(list[:], hash)
	return appendListKey(dst, index, list)
}

func measurePostings(terms []byte) (cost int) { return len(terms) / termHashBytes / postingsPerCost }

// getTextPosition returns the position of the postings of record.
func (index *indexSchema) getTextPosition(record *viewstate.Record) viewstate.Position {
	if index.ExtractHandle != nil {
		return index.getAccountPosition(record.DID)
	}
	return viewstate.Position{SortTime: record.SortTime, Source: record.DID, Path: record.Path}
}

func (index *indexSchema) getAccountPosition(did ids.DID) viewstate.Position {
	return viewstate.Position{Source: did, Path: index.pathPrefixes[0] + viewstate.AccountRecordKey}
}

// extractHandleTerms returns the hashes of the terms of the account's verified handle, if it has one.
func (index *indexSchema) extractHandleTerms(account *account) []byte {
	var collector termCollector
	if index.ExtractHandle != nil && account.isHandleVerified {
		index.ExtractHandle(account.did, account.claimedHandle, collector.addTerm)
	}
	return collector.takeTerms()
}

// setPostings inserts or removes the postings of terms. alias is that of the position's source.
func (w *repoWriter) setPostings(index *indexSchema, position viewstate.Position, alias aliasKind, terms []byte, isListed bool) {
	storedID := w.storedIDs[index.id]
	w.keyBuffer = index.appendPosition(appendTermKey(w.keyBuffer[:0], storedID, nil), position, alias)
	for hash := range slices.Chunk(terms, termHashBytes) {
		appendTermKey(w.keyBuffer[:0], storedID, hash)
		w.lists.add(listChange{key: w.keyBuffer, isListed: isListed})
	}
}

// isHandleMaintained is isMaintained for the handle of the open account.
func (w *repoWriter) isHandleMaintained(index *indexSchema) bool {
	entry := &w.catalog.Entries[w.storedIDs[index.id]]
	return entry.State == IndexReady || bytes.Compare(newHandleKey(w.account.claimedHandle), entry.Cursor) < 0
}

// addHandlePostings indexes the open account's verified handle: in a command where the handle is
// maintained, and in a build where it is not.
func (w *repoWriter) addHandlePostings(isBuild bool) {
	for _, index := range w.schema.indexes {
		if index.ExtractHandle != nil && w.isHandleMaintained(index) != isBuild {
			w.setPostings(index, index.getAccountPosition(w.account.did), w.account.alias, index.extractHandleTerms(w.account), true)
		}
	}
}

// removeHandlePostings must be called while the open account's handle is still verified.
func (w *repoWriter) removeHandlePostings() {
	for _, index := range w.schema.indexes {
		if index.ExtractHandle != nil && w.isHandleMaintained(index) {
			w.queueStaleTerms(index, index.getAccountPosition(w.account.did), index.extractHandleTerms(w.account))
		}
	}
}

// buildHandlePostings handles a row of tableHandle in a build.
func (w *repoWriter) buildHandlePostings(key, value []byte) error {
	did, _, err := compact.DecodeDID(value)
	if err == nil {
		err = w.switchAccount(did)
	}
	if err == nil {
		w.budget -= len(key) / postingsPerCost // A handle has about one term per character.
		w.addHandlePostings(true)
	}
	return err
}
