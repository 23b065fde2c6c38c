package postings

import (
	"bytes"
	"math/bits"
	"slices"

	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/wire"
)

const (
	// maintenanceItems is about how many additions wait in the log, where every search scans them.
	maintenanceItems = 1024
	// These bound the memory of one job, at about 100 MB.
	maxSealedDocuments = 1 << 17
	maxAppliedRemovals = 1 << 20
	maxMergedDocuments = 1 << 23
	// mergeFactor segments of similar size are merged. It must be 4; see getTier.
	mergeFactor = 4
	// Removals are applied once there is one for removalDivisor documents, because that can read all document keys.
	removalDivisor = 8
	// commitBytes of a new segment are written at a time.
	commitBytes = 256 << 10
)

// Maintainer does the background work of one index. Only one may run on an index at a time.
type Maintainer struct {
	Prefix []byte
	Reader writeback.Iterable
	// Commit applies writes atomically, and returns once Reader shows them.
	Commit func(write func(tx writeback.ReadWriter)) error
	// Yield is called after about a millisecond of work. Its error ends the work.
	Yield func() error
}

// job is one change of the manifest. It reads one state of the store, and writes nothing after an error.
type job struct {
	*Maintainer
	manifest
	rows *rowReader
}

func (m *Maintainer) runJob(work func(*job)) error {
	rows, err := openRows(m.Reader, m.Prefix)
	if err != nil {
		return err
	}
	work(&job{m, rows.loadManifest(), rows})
	return rows.close()
}

// Maintain runs the most urgent job that is due, if there is one.
func (m *Maintainer) Maintain() (hasWorked bool, err error) {
	err = m.runJob(func(j *job) {
		liveCount := 0
		for _, segment := range j.segments {
			liveCount += segment.countLive()
		}
		additionCount, removalCount := j.countAdditions()-j.sealedCount, int(j.countRemovals()-j.appliedCount)
		merged := selectMerge(j.segments)
		switch hasWorked = true; {
		case additionCount >= maintenanceItems/2 && (len(merged) == 0 || additionCount >= 4*maintenanceItems):
			j.seal()
		case len(merged) > 0:
			j.merge(merged)
		case removalCount >= min(max(maintenanceItems/2, liveCount/removalDivisor), maxAppliedRemovals):
			j.applyRemovals()
		default:
			hasWorked = false
		}
	})
	return hasWorked, err
}

// ApplyRemovals marks logged removals in the segments before Maintain would.
func (m *Maintainer) ApplyRemovals() error {
	return m.runJob(func(j *job) {
		if j.countRemovals() > j.appliedCount {
			j.applyRemovals()
		}
	})
}

// Erase deletes every row that has a part of a document whose removal is in the store.
func (m *Maintainer) Erase() error {
	var removedCount uint64
	var segmentIDs []uint64
	err := m.runJob(func(j *job) {
		removedCount = j.countRemovals()
		j.removeUnfinishedSegment()
	})
	for isApplied := false; !isApplied && err == nil; {
		err = m.runJob(func(j *job) {
			if isApplied = j.appliedCount >= removedCount; !isApplied {
				j.applyRemovals()
				return
			}
			for _, segment := range j.segments {
				segmentIDs = append(segmentIDs, segment.id)
			}
		})
	}
	for _, id := range segmentIDs {
		if err == nil {
			err = m.runJob(func(j *job) {
				if index := j.findSegment(id); index >= 0 && j.segments[index].deletedCount > 0 {
					j.merge([]segment{j.segments[index]})
				}
			})
		}
		if err == nil {
			_, err = m.Maintain() // The log must not grow meanwhile. A merge drops deleted documents too.
		}
	}
	return err
}

func (j *job) countAdditions() uint64 { return j.rows.countLogged(kindAdditions, j.sealedCount) }
func (j *job) countRemovals() uint64  { return j.rows.countLogged(kindRemovals, j.appliedCount) }

func (j *job) findSegment(id uint64) int {
	return slices.IndexFunc(j.segments, func(other segment) bool { return other.id == id })
}

func getTier(documentCount int) int { return bits.Len(uint(documentCount/(maintenanceItems/4))|1) / 2 }

// selectMerge returns the smallest mergeFactor segments of one tier, or else one that is mostly deleted, or none.
func selectMerge(segments []segment) []segment {
	var tiers [documentBits][]segment
	for _, candidate := range segments {
		if count := candidate.countLive(); count <= maxMergedDocuments/mergeFactor {
			tiers[getTier(count)] = append(tiers[getTier(count)], candidate)
		}
	}
	for _, tier := range tiers {
		if len(tier) >= mergeFactor {
			return tier[:mergeFactor]
		}
	}
	if index := slices.IndexFunc(segments, func(other segment) bool { return other.deletedCount >= 2*other.countLive() }); index >= 0 {
		return []segment{segments[index]}
	}
	return nil
}

func (j *job) commit(write func(tx writeback.ReadWriter)) {
	if j.rows.err == nil {
		j.rows.fail(j.Commit(write))
	}
}

// yieldPeriodically reports whether the job may continue with the item that has the given index.
func (j *job) yieldPeriodically(index int) bool {
	if index%4096 == 0 && j.rows.err == nil {
		j.rows.fail(j.Yield())
	}
	return j.rows.err == nil
}

func (j *job) deleteSegment(tx writeback.ReadWriter, id uint64) {
	tx.DeleteRange(newNumberKey(j.Prefix, kindSegment, id), newNumberKey(j.Prefix, kindSegment, id+1))
}

// removeUnfinishedSegment deletes the rows of a job that was interrupted.
func (j *job) removeUnfinishedSegment() {
	if key, _ := j.rows.seekRow(newNumberKey(j.Prefix, kindSegment, j.nextSegmentID), len(j.Prefix)+1); key != nil {
		j.commit(func(tx writeback.ReadWriter) { j.deleteSegment(tx, j.nextSegmentID) })
	}
}

// addSegment writes a segment, and stores the manifest with it, together with the writes of finish.
func (j *job) addSegment(build func(*segmentWriter), finish func(tx writeback.ReadWriter)) {
	j.removeUnfinishedSegment()
	var pending wire.Encoder
	writePending := func(tx writeback.ReadWriter) {
		for decoder := wire.NewDecoder(pending.Buffer); !decoder.IsAtEnd(); {
			tx.Set(decoder.ViewBytes(), decoder.ViewBytes())
		}
	}
	writer := &segmentWriter{segment: segment{id: j.nextSegmentID}, prefix: newNumberKey(j.Prefix, kindSegment, j.nextSegmentID)}
	writer.putRow = func(key, value []byte) {
		pending.PutBytes(key)
		if pending.PutBytes(value); len(pending.Buffer) >= commitBytes && j.rows.err == nil {
			if j.commit(writePending); j.rows.err == nil { // After an error, the commit may still read the buffer.
				pending.Buffer = pending.Buffer[:0]
			}
		}
	}
	build(writer)
	if j.rows.err != nil {
		return
	}
	if writer.finish(); writer.documentCount > 0 {
		j.segments, j.nextSegmentID = append(j.segments, writer.segment), j.nextSegmentID+1
	}
	j.commit(func(tx writeback.ReadWriter) {
		writePending(tx)
		finish(tx)
		tx.Set(newManifestKey(j.Prefix), j.encode())
	})
}

type document struct {
	key   []byte
	terms Terms
}

// seal turns the first additions into a segment.
func (j *job) seal() {
	var documents []document
	var logKeys [][]byte
	postingCount := 0
	j.rows.scanLog(kindAdditions, j.sealedCount, func(key []byte, items *wire.Decoder) bool {
		for !items.IsAtEnd() {
			added := document{items.ReadBytes(), items.ReadBytes()}
			documents, postingCount = append(documents, added), postingCount+added.terms.Len()
		}
		logKeys, j.sealedCount = append(logKeys, bytes.Clone(key)), parseKeyNumber(key)
		const usualTermCount = 32
		return max(len(documents), postingCount/usualTermCount) < maxSealedDocuments && j.yieldPeriodically(0)
	})
	slices.SortFunc(documents, func(a, b document) int { return bytes.Compare(a.key, b.key) })
	j.addSegment(func(writer *segmentWriter) {
		postings := make([]uint64, 0, postingCount)
		for _, added := range documents {
			number := writer.addDocument(added.key)
			for index := range added.terms.Len() {
				postings = append(postings, newPosting(added.terms.getHash(index), number))
			}
		}
		for index, posting := range j.sortByTerm(postings) {
			if writer.addPosting(posting); !j.yieldPeriodically(index) {
				return
			}
		}
	}, func(tx writeback.ReadWriter) { deleteKeys(tx, logKeys) })
}

// sortByTerm is a stable radix sort, which is several times as fast as comparisons here.
func (j *job) sortByTerm(postings []uint64) []uint64 {
	const digitBits, digitMask = 11, 1<<11 - 1
	sorted := make([]uint64, len(postings))
	for shift := documentBits; shift < documentBits+8*termBytes && j.yieldPeriodically(0); shift += digitBits {
		var offsets [digitMask + 2]int
		for _, posting := range postings {
			offsets[posting>>shift&digitMask+1]++
		}
		for digit := range digitMask {
			offsets[digit+1] += offsets[digit]
		}
		for _, posting := range postings {
			offset := &offsets[posting>>shift&digitMask]
			sorted[*offset] = posting
			*offset++
		}
		postings, sorted = sorted, postings
	}
	return postings
}

func deleteKeys(tx store.Writer, keys [][]byte) {
	for _, key := range keys {
		tx.Delete(key)
	}
}

// mergeInput is one segment of a merge.
type mergeInput struct {
	postingCursor
	// newNumbers has, for each document read so far, its number in the output, or -1 if it is deleted.
	newNumbers []int32
	key        []byte // Of the next document, or nil.
	posting    uint64 // The next one, with its new number, or noPosting.
}

func (in *mergeInput) readDocument() {
	for len(in.newNumbers) < in.segment.documentCount && in.segment.isDeleted(len(in.newNumbers)) {
		in.newNumbers = append(in.newNumbers, -1)
	}
	in.key = in.segment.getKey(len(in.newNumbers))
}

// readPosting moves to the first posting of a live document from posting on.
func (in *mergeInput) readPosting(posting uint64) {
	for in.posting = posting; in.posting != noPosting; in.posting = in.next() {
		if document := int(in.posting & documentMask); document >= len(in.newNumbers) {
			in.segment.rows.fail(errCorrupt)
		} else if in.newNumbers[document] >= 0 {
			in.posting = in.posting&^documentMask | uint64(in.newNumbers[document])
			return
		}
	}
}

// merge replaces segments with one that has their live documents.
func (j *job) merge(segments []segment) {
	var inputs []*mergeInput
	for _, merged := range segments {
		if j.segments = slices.Delete(j.segments, j.findSegment(merged.id), j.findSegment(merged.id)+1); merged.countLive() > 0 {
			inputs = append(inputs, &mergeInput{postingCursor: postingCursor{segment: j.rows.openSequentialSegment(merged)}, newNumbers: make([]int32, 0, merged.documentCount)})
		}
	}
	j.addSegment(func(writer *segmentWriter) {
		j.mergeDocuments(inputs, writer)
		j.mergePostings(inputs, writer)
		for _, input := range inputs {
			j.rows.closeSequentialSegment(input.segment)
		}
	}, func(tx writeback.ReadWriter) {
		for _, merged := range segments {
			j.deleteSegment(tx, merged.id)
		}
	})
}

func (j *job) mergeDocuments(inputs []*mergeInput, writer *segmentWriter) {
	for _, input := range inputs {
		input.readDocument()
	}
	for j.yieldPeriodically(writer.documentCount) {
		var first *mergeInput
		for _, input := range inputs {
			if input.key != nil && (first == nil || bytes.Compare(input.key, first.key) < 0) {
				first = input
			}
		}
		if first == nil {
			return
		}
		first.newNumbers = append(first.newNumbers, int32(writer.addDocument(first.key)))
		first.readDocument()
	}
}

// mergePostings relies on the new numbers being in the order of the old ones.
func (j *job) mergePostings(inputs []*mergeInput, writer *segmentWriter) {
	for _, input := range inputs {
		input.readPosting(input.seek(0))
	}
	for count := 0; len(inputs) > 0 && j.yieldPeriodically(count); count++ {
		first := inputs[0]
		for _, input := range inputs[1:] {
			if input.posting < first.posting {
				first = input
			}
		}
		if first.posting == noPosting {
			return
		}
		writer.addPosting(first.posting)
		first.readPosting(first.next())
	}
}

// applyRemovals marks the documents of the first removals as deleted. Those documents may still be in
// the log of additions, so it first seals that, as it is in this job's state of the store.
func (j *job) applyRemovals() {
	var keys, logKeys [][]byte
	addedCount, appliedCount := j.countAdditions(), j.appliedCount
	j.rows.scanLog(kindRemovals, appliedCount, func(key []byte, items *wire.Decoder) bool {
		for buffer := make([]byte, 0, items.Len()); !items.IsAtEnd(); {
			start := len(buffer)
			buffer = append(buffer, items.ViewBytes()...)
			keys = append(keys, buffer[start:])
		}
		logKeys, appliedCount = append(logKeys, bytes.Clone(key)), parseKeyNumber(key)
		return len(keys) < maxAppliedRemovals && j.yieldPeriodically(0)
	})
	slices.SortFunc(keys, bytes.Compare)
	for isSealed := false; !isSealed && j.rows.err == nil; {
		j.rows.fail(j.runJob(func(next *job) {
			if isSealed = next.sealedCount >= addedCount; !isSealed {
				next.seal()
				return
			}
			next.appliedCount = appliedCount
			next.markDeleted(keys, logKeys)
		}))
	}
}

// markDeleted makes one commit, because applying a removal twice could delete two documents.
func (j *job) markDeleted(keys, logKeys [][]byte) {
	bitmaps, isApplied := make(map[string][]byte), make([]bool, len(keys))
	for index := range j.segments {
		segment := j.rows.openSequentialSegment(j.segments[index])
		document, changedNumber := 0, -1
		for rank := 0; rank < len(keys) && j.yieldPeriodically(rank); rank++ {
			if isApplied[rank] {
				continue
			}
			document = max(document, segment.findDocument(keys[rank]))
			for bytes.Equal(segment.getKey(document), keys[rank]) && segment.isDeleted(document) {
				document++
			}
			key := segment.getKey(document)
			if key == nil {
				break
			} else if !bytes.Equal(key, keys[rank]) {
				rank += countKeysBelow(keys[rank:], key) - 1
				continue
			}
			bits, mask := segment.locateBit(document)
			*bits, isApplied[rank] = *bits|mask, true
			if segment.deletedCount++; changedNumber != segment.bitmapNumber {
				bitmaps[string(segment.getBitmapKey())], changedNumber = segment.bitmap, segment.bitmapNumber
			}
		}
		j.segments[index] = segment.segment
		j.rows.closeSequentialSegment(segment)
	}
	j.commit(func(tx writeback.ReadWriter) {
		for key, bitmap := range bitmaps {
			tx.Set([]byte(key), bitmap)
		}
		deleteKeys(tx, logKeys)
		tx.Set(newManifestKey(j.Prefix), j.encode())
	})
}

// countKeysBelow is fastest if few of the sorted keys are below target.
func countKeysBelow(keys [][]byte, target []byte) int {
	end := 1
	for end < len(keys) && bytes.Compare(keys[end], target) < 0 {
		end *= 2
	}
	count, _ := slices.BinarySearchFunc(keys[end/2:min(end, len(keys))], target, bytes.Compare)
	return end/2 + count
}
