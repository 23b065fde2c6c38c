package apps_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/view/query/querytest"
)

// BenchmarkEvents reads pages of 20 through HTTP, after checking each against the generated events. Its reader follows
// the given number of accounts, which are half of the authors, and reads through its host.
func BenchmarkEvents(b *testing.B) {
	for _, size := range []struct{ eventCount, followCount int }{{1000, 50}, {100_000, 5000}} {
		b.Run(fmt.Sprintf("events=%d,follows=%d", size.eventCount, size.followCount), func(b *testing.B) {
			network, random := startEvents(b), rand.New(rand.NewPCG(3, 4))
			reader, days := network.CreateAccount("reader"), random.Perm(size.eventCount)
			var follows []object
			var followedDays []int
			for authorDays := range slices.Chunk(days, size.eventCount/size.followCount/2) {
				author := network.CreateAccount(fmt.Sprint("author", authorDays[0]))
				var events []object
				for _, day := range authorDays {
					events = append(events, newEvent(fmt.Sprint("day ", day), day))
				}
				if author.CreateAll(eventCollection, events); len(follows) < size.followCount {
					follows, followedDays = append(follows, object{"subject": author.DID}), append(followedDays, authorDays...)
				}
			}
			reader.CreateAll("app.bsky.graph.follow", follows)
			getJSON(b, network.Query, "social.mumble.event.searchEvents", "q", "absent")
			slices.Sort(days)
			slices.Sort(followedDays)
			middle := len(followedDays) / 2
			measurePage(b, "upcoming", network.Query, days, getEvents)
			measurePage(b, "range", network.Query, days[len(days)/2:], getEvents, "since", formatDay(len(days)/2))
			measurePage(b, "following", reader.Query, followedDays, getEvents, "following", "true")
			measurePage(b, "followingRange", reader.Query, followedDays[middle:], getEvents, "following", "true", "since", formatDay(followedDays[middle]))
			measurePage(b, "search", network.Query, []int{777}, "social.mumble.event.searchEvents", "q", "day 777")
		})
	}
}

func measurePage(b *testing.B, name string, query queryFunc, days []int, nsid string, params ...string) {
	params = append(params, "limit", "20")
	var expected []string
	for _, day := range days[:min(len(days), 20)] {
		expected = append(expected, fmt.Sprint("day ", day))
	}
	start := time.Now()
	page := getJSON(b, query, nsid, params...)
	coldTime := time.Since(start)
	expectEqual(b, name, querytest.CollectTexts(page.Items("events"), "record.name"), expected...)
	b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			start := time.Now()
			if err := query(nil, nsid, params...); err != nil {
				b.Fatal(err)
			}
			durations = append(durations, time.Since(start))
		}
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
		b.ReportMetric(coldTime.Seconds()*1000, "cold-ms")
	})
}
