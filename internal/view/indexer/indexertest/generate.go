// Package indexertest is a model of a partition for tests: index definitions that use every
// feature, seeded random records, and checks of each query kind and of the change feed against
// results that are recomputed from scratch. Its types belong to one goroutine at a time.
package indexertest

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// Collections has two indexed collections whose order differs with and without the slash, one
// with its own index, and one without any.
var Collections = []string{"test.mumble.note", "test.mumble.note.draft", "test.mumble.vote", "test.mumble.other"}

// tagCount is small, so that duplicates are frequent.
const tagCount = 6

// Indexes returns the definitions that the model knows.
func Indexes() []viewstate.Index {
	return []viewstate.Index{
		{Name: "distinctTags", Collections: Collections[:3], Distinct: true, Extract: extractTags},
		{Name: "tags", Collections: Collections[1:3], Extract: extractTags},
		{Name: "byAuthor", Collections: Collections[:1], Local: true, Uncounted: true, Extract: func(record viewstate.Record, emit func(string, []byte)) {
			emit(string(record.DID), nil)
		}},
	}
}

func extractTags(record viewstate.Record, emit func(string, []byte)) {
	value := dagcbor.Value(record.Value)
	for tag := range value.Get("tags").Items() {
		emit(tag.Text(), value.Get("label").TextBytes())
	}
}

// baseTime is in the past, so that a record's sort time is its creation time.
var baseTime = time.Date(2024, 5, 1, 0, 0, 0, 0, time.UTC)

// NewPath returns one of about 4*keyCount paths, whose keys are TIDs and other texts that interleave.
func NewPath(random *rand.Rand, keyCount int) string {
	number := random.IntN(keyCount)
	key := ids.NewTID(baseTime.Add(time.Duration(number/3-2)*time.Millisecond), uint(number)).String()
	switch number % 8 {
	case 5:
		key += "-x"
	case 6:
		key = fmt.Sprint(number)
	case 7:
		key = fmt.Sprint("self~", number)
	}
	return Collections[random.IntN(len(Collections))] + "/" + key
}

// getCreationTime depends on the path alone, so it is the sort time whatever the path's history
// is. It has few values, so that ties are frequent.
func getCreationTime(path string) time.Time {
	hash := fnv.New32a()
	hash.Write([]byte(path))
	return baseTime.Add(time.Duration(hash.Sum32()%5) * time.Millisecond)
}

// NewRecord returns a random record for path, in the data model of dagcbor.Marshal.
func NewRecord(random *rand.Rand, path string) map[string]any {
	tags := []any{}
	for range random.IntN(4) {
		tags = append(tags, formatTag(random.IntN(tagCount)))
	}
	return map[string]any{
		"$type":     viewstate.Record{Path: path}.Collection(),
		"createdAt": getCreationTime(path).Format("2006-01-02T15:04:05.000Z"),
		"tags":      tags,
		"label":     []string{"", "a", "b"}[random.IntN(3)],
	}
}

func formatTag(number int) string { return fmt.Sprint("tag", number) }
