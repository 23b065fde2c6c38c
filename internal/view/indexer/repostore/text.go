package repostore

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/postings"
	"mumble.social/mumble/internal/view/viewstate"
)

// A Text index is a postings index in tableText, and is not in the feed. A record or a verified handle
// is one document, and its removal needs no terms.
// Invariant: each addition of a document is followed by at most one removal. See journal/decisions/search-segments.md.

// termsPerCost terms cost as much as one small record.
const termsPerCost = 16

func newTextPrefix(index StoredID) []byte { return []byte{tableText, byte(index)} }

// termCollector builds the terms of a document. Its buffer is reused.
type termCollector struct{ hashes []uint32 }

func (c *termCollector) addTerm(index *indexSchema, term string) {
	if len(c.hashes) < cmp.Or(index.MaxTerms, viewstate.MaxTermsPerRecord) {
		c.hashes = append(c.hashes, postings.HashTerm(term))
	}
}

// The version of a record is even, and that of a handle odd, because they can have one position.
func hashRecordVersion(record *viewstate.Record) uint32 {
	return uint32(xxhash.Sum64(record.Value)^xxhash.Sum64String(record.Path)) &^ 1
}

func hashHandleVersion(handle string) uint32 { return uint32(xxhash.Sum64String(handle)) | 1 }

// getTextPosition returns the position of the document of record.
func (index *indexSchema) getTextPosition(record *viewstate.Record) viewstate.Position {
	if index.ExtractHandle != nil {
		return index.getAccountPosition(record.DID)
	}
	return viewstate.Position{SortTime: record.SortTime, Source: record.DID, Path: record.Path}
}

func (index *indexSchema) getAccountPosition(did ids.DID) viewstate.Position {
	return viewstate.Position{Source: did, Path: index.pathPrefixes[0] + viewstate.AccountRecordKey}
}

// setDocument adds or removes a document of the open account.
func (w *repoWriter) setDocument(position viewstate.Position, entry *extractedEntry, isAdded bool) {
	w.keyBuffer = entry.index.appendPosition(w.keyBuffer[:0], position, w.account.alias)
	if isAdded {
		w.documents[entry.index.id].Add(w.keyBuffer, entry.version, entry.value)
	} else {
		w.documents[entry.index.id].Remove(w.keyBuffer, entry.version)
	}
	w.countErasedEntry()
}

// setHandleDocuments adds or removes the open account's handle: in a command where the handle is
// maintained, and in a build where it is not.
func (w *repoWriter) setHandleDocuments(isAdded, isBuild bool) {
	did, handle := w.account.did, w.account.claimedHandle
	for _, index := range w.schema.indexes {
		if index.ExtractHandle == nil || w.isHandleMaintained(index) == isBuild {
			continue
		}
		var collector termCollector
		if isAdded {
			index.ExtractHandle(did, handle, func(term string) { collector.addTerm(index, term) })
		}
		entry := extractedEntry{index: index, value: postings.NewTerms(collector.hashes), version: hashHandleVersion(handle)}
		w.setDocument(index.getAccountPosition(did), &entry, isAdded)
	}
}

// isHandleMaintained is isMaintained for the handle of the open account.
func (w *repoWriter) isHandleMaintained(index *indexSchema) bool {
	entry := &w.catalog.Entries[w.storedIDs[index.id]]
	return entry.State == IndexReady || bytes.Compare(newHandleKey(w.account.claimedHandle), entry.Cursor) < 0
}

// buildHandleDocuments handles a row of tableHandle in a build.
func (w *repoWriter) buildHandleDocuments(key, value []byte) error {
	did, _, err := compact.DecodeDID(value)
	if err == nil {
		err = w.switchAccount(did)
	}
	if err == nil {
		w.budget -= len(key) / termsPerCost // A handle has about one term per character.
		w.setHandleDocuments(true, true)
	}
	return err
}

// writeDocuments appends the changes that the command's writers collected to the logs of their indexes.
func (m *Machine) writeDocuments(tx Transaction) {
	for id, log := range m.textLogs {
		if log == nil || len(m.writers) == 0 {
			continue
		}
		changes := &m.writers[0].documents[id]
		for _, w := range m.writers[1:] {
			changes.Take(&w.documents[id])
		}
		if log.Append(tx, changes) {
			signal(m.textSignal)
		}
	}
}

// openTextLogs follows a Reload. It first deletes the text rows of every index that is dropped or new: a
// release without tableText keeps those that a snapshot gave it, and may give their StoredID to another index.
func (m *Machine) openTextLogs(tx Transaction) error {
	for start := []byte{tableText}; ; {
		key, found, err := findFirstKey(tx, start, []byte{tableText + 1})
		if err != nil {
			return err
		} else if !found {
			break
		}
		id := StoredID(key[1])
		if start = newTextPrefix(id + 1); !slices.Contains(m.storedIDs, id) || slices.Contains(m.addedIDs, id) {
			deletePrefix(tx, newTextPrefix(id))
		}
	}
	_, hasFormerQueue, err := findFirstKey(tx, []byte{tableFormerTerms}, []byte{tableFormerTerms + 1})
	if hasFormerQueue {
		deletePrefix(tx, []byte{tableFormerTerms})
		tx.Reclaim([]byte{tableFormerTerms}, []byte{tableFormerTerms + 1})
	}
	m.textLogs = make([]*postings.Log, len(m.schema.indexes))
	for id, index := range m.schema.indexes {
		if index.Text && err == nil {
			m.textLogs[id], err = postings.OpenLog(tx, newTextPrefix(m.storedIDs[id]))
		}
	}
	signal(m.textSignal)
	return err
}
