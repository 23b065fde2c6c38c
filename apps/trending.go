package apps

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"time"

	"mumble.social/mumble/app"
)

// A ranking must cost the same at any rate of likes, so it is estimated from a sample. Each like or
// repost is in one of levelCount lists, chosen by its hash, and each list gets a quarter of the
// entries of the one before. The newest samplesPerLevel entries of every list then cover the recent
// past completely, and older periods ever more sparsely. The ranking is exact as long as no list is
// longer than that. See journal/trending-by-multilevel-sampling.md.
const (
	levelCount      = 10
	samplesPerLevel = 200
	repostWeight    = 2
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
		Name:    name,
		Indexes: []app.Index{{Name: "engagement", Collections: []string{"app.bsky.feed.like", repostCollection}, Extract: extractEngagement}},
		Feeds: []app.Feed{{
			Name:        name,
			DisplayName: "Trending",
			Description: fmt.Sprintf("Posts with the most likes and reposts. Their weight halves every %s.", text),
			Rank:        func(reader app.Reader, asOf time.Time) []string { return rankPosts(reader, asOf, halfLife) },
		}},
	}, nil
}

// extractEngagement emits the weight as one byte, and then the post's URI. The level does not depend
// on the record key, so that repeating a like gives no further chance of a sparse level.
func extractEngagement(record app.Record, emit func(key, value string)) {
	post := record.Value.Get("subject").Get("uri").Text()
	if post == "" {
		return
	}
	value := "\x01" + post
	if record.Collection == repostCollection {
		value = string(rune(repostWeight)) + post
	}
	hash := sha256.Sum256([]byte(record.DID + value))
	level := min(bits.TrailingZeros64(binary.BigEndian.Uint64(hash[:]))/2, levelCount-1)
	emit(strconv.Itoa(level), value)
}

func getLevelProbability(level int) float64 {
	if level == levelCount-1 {
		return math.Pow(0.25, float64(level))
	}
	return 0.75 * math.Pow(0.25, float64(level))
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
// unbiased estimate of each post's decayed total.
func rankPosts(reader app.Reader, asOf time.Time, halfLife time.Duration) []string {
	var levels sample
	var newest time.Time
	for level := range levels {
		levels[level] = reader.Scan(app.List{Index: "engagement", Key: strconv.Itoa(level)}, asOf, samplesPerLevel)
		if len(levels[level]) > 0 && levels[level][0].Time.After(newest) {
			newest = levels[level][0].Time
		}
	}
	scores, isCounted := make(map[string]float64), make(map[[2]string]bool)
	for _, entries := range levels {
		for _, entry := range entries {
			if identity := [2]string{entry.DID, entry.Value}; !isCounted[identity] {
				isCounted[identity] = true
				// Decaying from the newest entry gives the same order, and no underflow when idle.
				decay := math.Exp2(-float64(newest.Sub(entry.Time)) / float64(halfLife))
				scores[entry.Value[1:]] += float64(entry.Value[0]) * decay / levels.getInclusionProbability(entry.Time)
			}
		}
	}
	return slices.SortedFunc(maps.Keys(scores), func(a, b string) int {
		return cmp.Or(cmp.Compare(scores[b], scores[a]), cmp.Compare(b, a))
	})
}
