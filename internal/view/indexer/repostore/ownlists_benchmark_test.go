package repostore

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/viewstate"
)

type headBuilder struct{ head feedhead.Head }

func (b *headBuilder) VisitEntry(position viewstate.Position, value []byte) bool {
	b.head = b.head.Apply(position.SortTime, position.Path, value, false)
	return b.head.RestBound() == 0
}

func (b *headBuilder) FinishList(ids.DID, bool) bool {
	b.head = feedhead.NewEmpty(b.head)
	return false
}

func (b *headBuilder) Flush() error { return nil }

// BenchmarkScanOwnLists reads the feed heads of accounts with six posts and six follows each.
func BenchmarkScanOwnLists(b *testing.B) {
	const accountCount = 100_000
	random, h, start := rand.New(rand.NewPCG(1, 2)), newUnpublishedHarness(b, bsky.Indexes()), time.Date(2024, 5, 1, 0, 0, 0, 0, time.UTC)
	drawDID := func() ids.DID { return ids.DID(ids.PackedPLC{random.Uint64() >> 4, 0}.Append(nil)) }
	for range accountCount / 1000 {
		updates := make([]Update, 1000)
		for index := range updates {
			did := drawDID()
			var writes []Write
			for number := range 12 {
				collection, createdAt := []string{bsky.PostCollection, bsky.FollowCollection}[number/6], start.Add(time.Duration(number)*24*time.Hour+time.Duration(random.Int64N(1e12)))
				record := map[string]any{"$type": collection, "text": "", "subject": string(drawDID()), "createdAt": createdAt.Format(time.RFC3339)}
				writes = append(writes, h.newPut(did, collection+"/"+ids.NewTID(createdAt, 0).String(), record))
			}
			updates[index] = h.newUpdate(did, writes...)
		}
		h.submit(updates...)
	}
	h.publish()
	h.check(h.db.Compact(b.Context(), []byte{0}, []byte{0xff}))
	var before, after syscall.Rusage
	h.check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for b.Loop() {
		h.check(h.reader.ScanOwnLists(b.Context(), h.db, h.loadMetadata().Layout, bsky.IndexAuthorFeed, admitWorker, func() OwnListVisitor { return &headBuilder{feedhead.NewEmpty(nil)} }))
	}
	h.check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N*accountCount), "cpu-ns/account")
}
