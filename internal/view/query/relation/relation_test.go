package relation

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
)

func checkSet(t *testing.T, set *Set[uint32], expected map[uint32]string, subjectLimit uint32) {
	t.Helper()
	if subjects := set.ListSubjects(); !slices.Equal(subjects, slices.Sorted(maps.Keys(expected))) || set.Len() != len(expected) {
		t.Fatalf("the set lists %d subjects and counts %d, expected others or %d", len(subjects), set.Len(), len(expected))
	}
	for subject := range subjectLimit + 1 {
		recordKey := set.Find(subject)
		if recordKey.TID != 0 {
			recordKey.Text = recordKey.TID.String()
		}
		if recordKey.Text != expected[subject] {
			t.Fatalf("subject %d has %q, expected %q", subject, recordKey.Text, expected[subject])
		}
	}
}

func TestSetAndItsClonesEqualMaps(t *testing.T) {
	for seed := range uint64(12) {
		random, subjectLimit := rand.New(rand.NewPCG(seed, 0)), []uint32{1, 20, 4000}[seed%3]
		drawRecordKey := func() string {
			if seed%2 == 0 {
				return ids.TID(1 + random.Int64N(1<<62)).String()
			}
			return []string{ids.TID(random.Uint64()).String(), ids.TID(0).String(), fmt.Sprint(random.Int())}[random.IntN(3)]
		}
		expected := make(map[uint32]string)
		var edges []Edge[uint32]
		for range subjectLimit {
			subject := random.Uint32N(subjectLimit)
			if expected[subject] == "" {
				expected[subject] = drawRecordKey()
			}
			edges = append(edges, Edge[uint32]{subject, ParseRecordKey(expected[subject])})
		}
		set := NewSet(edges)
		for range 20 {
			previous, previousExpected := set, maps.Clone(expected)
			set = set.Clone()
			for range random.IntN(40) {
				subject := random.Uint32N(1 + random.Uint32N(subjectLimit))
				if expected[subject] = drawRecordKey(); random.IntN(2) == 0 {
					delete(expected, subject)
				}
				set.Put(subject, ParseRecordKey(expected[subject]))
			}
			checkSet(t, &set, expected, subjectLimit)
			checkSet(t, &previous, previousExpected, subjectLimit)
		}
	}
}

func TestSetOfHashesFindsItsSubjectsWhateverTheirDistribution(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{64, 65, 1000, 10_000} {
		for _, shift := range []int{0, 1, 30} {
			var edges []Edge[uint64]
			for index := range length {
				edges = append(edges, Edge[uint64]{Subject: random.Uint64() >> shift &^ 1, RecordKey: RecordKey{TID: ids.TID(index + 1)}})
			}
			set := NewSet(append([]Edge[uint64](nil), edges...))
			for _, edge := range edges {
				if found := set.Find(edge.Subject); found != edge.RecordKey || !set.Find(edge.Subject+1).IsZero() {
					t.Fatalf("length=%d, shift=%d: Find(%d) = %v, expected %v, and nothing for the next subject", length, shift, edge.Subject, found, edge.RecordKey)
				}
			}
		}
	}
}

func TestFilterHasTheSubjectsOfASetAndOfItsClonesAndFewOthers(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var set Set[uint64]
	var subjects []uint64
	for length := 1; length <= 3000; length++ {
		previous := set
		set, subjects = set.Clone(), append(subjects, random.Uint64())
		set.Put(subjects[length-1], RecordKey{TID: 1})
		if removedIndex := length / 2; length%3 == 0 {
			set.Put(subjects[removedIndex], RecordKey{})
		}
		for _, version := range []*Set[uint64]{&previous, &set} {
			for _, subject := range []uint64{subjects[length-1], subjects[length/2], subjects[random.IntN(length)]} {
				if !version.Find(subject).IsZero() && !version.GetFilter().MayContain(subject) {
					t.Fatalf("length=%d: the filter lacks the subject %x", length, subject)
				}
			}
		}
	}
	falsePositiveCount := 0
	for range 10_000 {
		if set.GetFilter().MayContain(random.Uint64()) {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > 400 {
		t.Errorf("%d of 10,000 other hashes pass the filter, expected at most 400", falsePositiveCount)
	}
}
