package apps

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/app"
)

// A ranking must cost the same at any rate of likes, so it is estimated from a sample. Each like or
// repost is in one of levelCount lists, chosen by its hash, and each list gets a quarter of the
// entries of the one before. The newest samplesPerLevel entries of every list then cover the recent
// past completely, and older periods ever more sparsely. The ranking is exact as long as no list is
// longer than that. See journal/decisions/trending-by-multilevel-sampling.md.
const (
	levelCount            = 10
	samplesPerLevel       = 200
	repostWeight          = 2
	maxSampledRecordBytes = 1 << 10
)

const repostCollection = "app.bsky.feed.repost"

// newTrending ranks posts by their likes and reposts, whose weight halves with each half-life.
func newTrending(name string, options app.Options) (app.App, error) {
	text := options.Get("half-life", "1h")
	halfLife, err := time.ParseDuration(text)
	if err != nil || halfLife <= 0 {
		return app.App{}, fmt.Errorf("half-life is %q, expected a positive duration such as 30m", text)
	}
	return app.App{
		Name: name,
		Indexes: []app.Index{{
			Name: "engagement", Version: 1, Collections: []string{"app.bsky.feed.like", repostCollection}, Uncounted: true, Extract: extractEngagement,
		}},
		Feeds: []app.Feed{{
			Name:        name,
			DisplayName: "Trending",
			Description: fmt.Sprintf("Posts with the most likes and reposts. Their weight halves every %s.", text),
			Rank:        func(reader app.Reader, asOf time.Time) []string { return rankPosts(reader, asOf, halfLife) },
		}},
	}, nil
}

// engagement is a like or a repost, without its record key, so that repeating it changes nothing.
type engagement struct{ source, collection, post string }

func parseEngagement(record app.Record) engagement {
	return engagement{record.DID, record.Collection, record.Value.Get("subject").Get("uri").Text()}
}

func (e engagement) getWeight() float64 {
	if e.collection == repostCollection {
		return repostWeight
	}
	return 1
}

// extractEngagement emits the post only for a large record: few entries are ever sampled, and a ranking reads the others.
func extractEngagement(record app.Record, emit func(key, value string)) {
	parsed := parseEngagement(record)
	hash := sha256.Sum256([]byte(parsed.source + parsed.collection + parsed.post))
	level := min(bits.TrailingZeros64(binary.BigEndian.Uint64(hash[:]))/2, levelCount-1)
	if len(record.Value) <= maxSampledRecordBytes {
		emit(strconv.Itoa(level), "")
	} else if parsed.post != "" {
		emit(strconv.Itoa(level), parsed.post)
	}
}

func readEngagement(reader app.Reader, entry app.Entry) (_ engagement, isFound bool) {
	if entry.Value != "" {
		collection, _, _ := strings.Cut(strings.TrimPrefix(entry.URI, "at://"+entry.DID+"/"), "/")
		return engagement{entry.DID, collection, entry.Value}, true
	}
	record, isFound := reader.Record(entry.URI)
	return parseEngagement(record), isFound
}

func getLevelProbability(level int) float64 {
	if level == levelCount-1 {
		return 1 / float64(int(1)<<(2*level))
	}
	return 0.75 / float64(int(1)<<(2*level))
}

// sample holds the newest entries of each level.
type sample [levelCount][]app.Entry

// getInclusionProbability returns the probability that an entry of the given time is in the sample.
func (s *sample) getInclusionProbability(entryTime time.Time) float64 {
	probability := 0.0
	for level, entries := range s {
		if len(entries) < samplesPerLevel || !entryTime.Before(entries[len(entries)-1].Time) {
			probability += getLevelProbability(level)
		}
	}
	return probability
}

// rankPosts weights each sampled entry by the inverse of its inclusion probability, which gives an
// unbiased estimate of each post's decayed total. The largest term of a post counts only as the one entry that
// it proves, because a single like can otherwise stand for thousands.
func rankPosts(reader app.Reader, asOf time.Time, halfLife time.Duration) []string {
	var levels sample
	var newest time.Time
	for level := range levels {
		levels[level] = reader.Scan(app.List{Index: "engagement", Key: strconv.Itoa(level)}, asOf, samplesPerLevel)
		if len(levels[level]) > 0 && levels[level][0].Time.After(newest) {
			newest = levels[level][0].Time
		}
	}
	const expectedCount = levelCount * samplesPerLevel / 2
	scores, postIndexes, isCounted := make([]postScore, 0, expectedCount), make(map[string]int, expectedCount), make(map[engagement]bool, expectedCount)
	for _, entries := range levels {
		for _, entry := range entries {
			parsed, isFound := readEngagement(reader, entry)
			if !isFound || isCounted[parsed] {
				continue
			}
			isCounted[parsed] = true
			index, isScored := postIndexes[parsed.post]
			if !isScored {
				index, postIndexes[parsed.post] = len(scores), len(scores)
				scores = append(scores, postScore{uri: parsed.post})
			}
			// Decaying from the newest entry gives the same order, and no underflow when idle.
			weight := parsed.getWeight() * math.Exp2(-float64(newest.Sub(entry.Time))/float64(halfLife))
			estimate, score := weight/levels.getInclusionProbability(entry.Time), &scores[index]
			score.total, score.largestExcess = score.total+estimate, max(score.largestExcess, estimate-weight)
		}
	}
	slices.SortFunc(scores, func(a, b postScore) int {
		if order := cmp.Compare(b.total-b.largestExcess, a.total-a.largestExcess); order != 0 {
			return order
		}
		return cmp.Compare(b.uri, a.uri)
	})
	uris := make([]string, len(scores))
	for index := range scores {
		uris[index] = scores[index].uri
	}
	return uris
}

type postScore struct {
	uri                  string
	total, largestExcess float64
}
