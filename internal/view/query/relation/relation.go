// Package relation has compact maps from the subjects of one account's records, such as its follows, to their record keys.
package relation

import (
	"cmp"
	"math/bits"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
)

// RecordKey is a TID or any other text. The zero value stands for no record.
type RecordKey struct {
	TID  ids.TID
	Text string
}

// textFlag marks a stored record key that is an offset in Set.texts, above a length of 16 bits.
const textFlag = 1 << 63

// ParseRecordKey takes a text of less than 64 KiB.
func ParseRecordKey(text string) RecordKey {
	if len(text) == ids.TIDLength {
		if tid, err := ids.ParseTID(text); err == nil && tid != 0 && tid < textFlag {
			return RecordKey{TID: tid}
		}
	}
	return RecordKey{Text: text}
}

// IsZero reports whether k stands for no record.
func (k RecordKey) IsZero() bool { return k.TID == 0 && k.Text == "" }

// Append appends the text form to dst.
func (k RecordKey) Append(dst []byte) []byte {
	if k.TID != 0 {
		return k.TID.Append(dst)
	}
	return append(dst, k.Text...)
}

// Subject identifies what a record refers to.
type Subject interface{ ~uint32 | ~uint64 }

// Edge is one element of a Set.
type Edge[S Subject] struct {
	Subject   S
	RecordKey RecordKey
}

func compareEdges[S Subject](a, b Edge[S]) int { return cmp.Compare(a.Subject, b.Subject) }

// Set takes the size of a subject and 8 bytes for each record whose key is a TID. The zero value is empty. Readers may share one.
type Set[S Subject] struct {
	// filter is empty unless the subjects are hashes, most of whose searches find nothing.
	filter Filter
	// These three are never modified.
	subjects   []S // Ascending.
	recordKeys []uint64
	texts      []byte
	// changes override those, so that a change does not copy a large set. They are sorted by subject.
	changes []Edge[S]
	count   int
}

// NewSet keeps one edge of each subject.
func NewSet[S Subject](edges []Edge[S]) Set[S] {
	s := Set[S]{subjects: make([]S, 0, len(edges)), recordKeys: make([]uint64, 0, len(edges))}
	for _, index := range orderEdges(edges) {
		if edge := &edges[index]; len(s.subjects) == 0 || edge.Subject != s.subjects[len(s.subjects)-1] {
			s.appendEdge(*edge)
		}
	}
	s.buildFilter()
	return s
}

func isHash[S Subject]() bool { return ^S(0)>>31 > 1 }

func (s *Set[S]) buildFilter() {
	if isHash[S]() {
		s.filter = newFilter(s.subjects)
	}
}

// GetFilter returns a filter that has every subject, if those are hashes.
func (s *Set[S]) GetFilter() Filter { return s.filter }

// orderEdges returns the indexes of edges, sorted by subject. Subjects are about uniform, so a counting sort by their
// leading bits leaves little for the comparisons, whose branches are unpredictable.
func orderEdges[S Subject](edges []Edge[S]) []uint32 {
	var allBits S
	for index := range edges {
		allBits |= edges[index].Subject
	}
	shift := max(0, bits.Len64(uint64(allBits))-bits.Len(uint(len(edges))))
	ends, order := make([]uint32, uint64(allBits)>>shift+2), make([]uint32, len(edges))
	for index := range edges {
		ends[uint64(edges[index].Subject)>>shift+1]++
	}
	for bucket := 1; bucket < len(ends); bucket++ {
		ends[bucket] += ends[bucket-1]
	}
	for index := range edges {
		end := &ends[uint64(edges[index].Subject)>>shift]
		order[*end] = uint32(index)
		*end++
	}
	var start uint32
	for _, end := range ends {
		if end-start > 1 {
			slices.SortFunc(order[start:end], func(a, b uint32) int { return cmp.Compare(edges[a].Subject, edges[b].Subject) })
		}
		start = end
	}
	return order
}

func (s *Set[S]) appendEdge(edge Edge[S]) {
	stored := uint64(edge.RecordKey.TID)
	if text := edge.RecordKey.Text; text != "" {
		stored, s.texts = textFlag|uint64(len(s.texts))<<16|uint64(len(text)), append(s.texts, text...)
	}
	if stored != 0 {
		s.subjects, s.recordKeys, s.count = append(s.subjects, edge.Subject), append(s.recordKeys, stored), s.count+1
	}
}

func (s *Set[S]) getRecordKey(index int) RecordKey {
	stored := s.recordKeys[index]
	if stored < textFlag {
		return RecordKey{TID: ids.TID(stored)}
	}
	return RecordKey{Text: string(s.texts[(stored-textFlag)>>16:][:uint16(stored)])}
}

// Len returns the number of subjects.
func (s *Set[S]) Len() int { return s.count }

// GetArrays returns the memory that Find reads, for prefetching.
func (s *Set[S]) GetArrays() (subjects []S, recordKeys []uint64) { return s.subjects, s.recordKeys }

// Find returns the zero RecordKey if the set lacks subject.
func (s *Set[S]) Find(subject S) RecordKey {
	if len(s.changes) > 0 {
		if index, isChanged := slices.BinarySearchFunc(s.changes, Edge[S]{Subject: subject}, compareEdges); isChanged {
			return s.changes[index].RecordKey
		}
	}
	// This is a binary search without branches on the values.
	subjects, index, length := s.subjects, 0, len(s.subjects)
	if isHash[S]() && length > 4*estimateLength {
		if first := estimateRange(subjects, subject); subjects[first] <= subject && subject < subjects[first+estimateLength] {
			index, length = first, estimateLength
		}
	}
	for ; length > 1; length -= length / 2 {
		_, isBefore := bits.Sub64(uint64(subject), uint64(subjects[index+length/2]), 0)
		index += length / 2 & int(isBefore-1)
	}
	if len(subjects) == 0 || subjects[index] != subject {
		return RecordKey{}
	}
	return s.getRecordKey(index)
}

// estimateLength is about twice the error of estimateRange in 10,000 hashes.
const estimateLength = 16

// estimateRange returns the start of the estimateLength hashes that probably include subject, by two interpolations.
func estimateRange[S Subject](hashes []S, subject S) int {
	interpolate := func(hash S) int {
		index, _ := bits.Mul64(uint64(hash), uint64(len(hashes)))
		return int(index)
	}
	guess := interpolate(subject)
	return min(max(2*guess-interpolate(hashes[guess])-estimateLength/2, 0), len(hashes)-estimateLength-1)
}

// Clone returns a set that Put can change without affecting s.
func (s *Set[S]) Clone() Set[S] {
	cloned := *s
	cloned.changes = slices.Clone(s.changes)
	return cloned
}

// Put sets the record key of subject or, if that is zero, removes subject.
func (s *Set[S]) Put(subject S, recordKey RecordKey) {
	if wasAbsent := s.Find(subject).IsZero(); wasAbsent && recordKey.IsZero() {
		return
	} else if wasAbsent {
		s.count++
	} else if recordKey.IsZero() {
		s.count--
	}
	change := Edge[S]{subject, recordKey}
	if index, isChanged := slices.BinarySearchFunc(s.changes, change, compareEdges); isChanged {
		s.changes[index] = change
	} else {
		s.changes = slices.Insert(s.changes, index, change)
	}
	// A merge and an insertion then cost about the same for each change. A small set has no changes.
	const minSubjectsPerChange = 1024
	if len(s.changes)*len(s.changes) > len(s.subjects) || len(s.subjects) < minSubjectsPerChange {
		s.mergeChanges()
	} else if isHash[S]() {
		s.filter.addHash(uint64(subject))
	}
}

func (s *Set[S]) mergeChanges() {
	merged := Set[S]{subjects: make([]S, 0, s.count), recordKeys: make([]uint64, 0, s.count)}
	s.visitParts(func(start, end int) {
		if len(s.texts) > 0 {
			for index := start; index < end; index++ {
				merged.appendEdge(Edge[S]{s.subjects[index], s.getRecordKey(index)})
			}
			return
		}
		merged.subjects, merged.recordKeys = append(merged.subjects, s.subjects[start:end]...), append(merged.recordKeys, s.recordKeys[start:end]...)
	}, merged.appendEdge)
	merged.count = len(merged.subjects)
	merged.buildFilter()
	*s = merged
}

// visitParts visits, in order, the unchanged ranges of s.subjects and the changes between them.
func (s *Set[S]) visitParts(visitRange func(start, end int), visitChange func(Edge[S])) {
	start := 0
	for _, change := range s.changes {
		length, isReplaced := slices.BinarySearch(s.subjects[start:], change.Subject)
		visitRange(start, start+length)
		visitChange(change)
		if start += length; isReplaced {
			start++
		}
	}
	visitRange(start, len(s.subjects))
}

// ListSubjects returns the subjects in ascending order. The caller must not modify them.
func (s *Set[S]) ListSubjects() []S {
	if len(s.changes) == 0 {
		return s.subjects
	}
	subjects := make([]S, 0, s.count)
	s.visitParts(func(start, end int) { subjects = append(subjects, s.subjects[start:end]...) }, func(change Edge[S]) {
		if !change.RecordKey.IsZero() {
			subjects = append(subjects, change.Subject)
		}
	})
	return subjects
}
