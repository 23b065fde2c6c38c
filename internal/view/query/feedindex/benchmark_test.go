package feedindex

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/viewstate"
)

// BenchmarkMerge takes 31 items from the feeds of follows among 30 million accounts, which are drawn by Zipf's law.
func BenchmarkMerge(b *testing.B) {
	const accountCount, now, day = 30_000_000, 1_700_000_000_000_000, 86_400_000_000
	random, snapshot := rand.New(rand.NewPCG(1, 2)), Snapshot{accounts: accountid.NewTable(), store: newStore()}
	heads, path := make([]feedhead.Head, 100_000), bsky.PostCollection+"/"+ids.TID(1).String()
	for index := range heads {
		interval := int64(day / (2 + 20*math.Exp(random.NormFloat64()-0.5)))
		head := feedhead.NewEmpty(nil)
		for sortTime := now - random.Int64N(interval); head.RestBound() == 0; sortTime -= interval {
			head = head.Apply(sortTime, path, nil, false)
		}
		heads[index] = head
	}
	for index := range accountCount {
		snapshot.store.replaceHead(snapshot.accounts.Intern(ids.DID(ids.PackedPLC{random.Uint64() >> 4, 0}.Append(nil))), 0, heads[index%len(heads)])
		snapshot.store.reclaim(0)
	}
	for _, followCount := range []int{400, 50_000} {
		readers := make([][]accountid.ID, 40_000_000/followCount)
		for index := range readers {
			for range followCount * 21 / 20 {
				rank := uint64(100*math.Pow(accountCount/100+1, random.Float64())) - 100
				readers[index] = append(readers[index], accountid.ID(1+rank*math.MaxInt32%accountCount))
			}
			slices.Sort(readers[index])
			readers[index] = slices.Compact(readers[index])
		}
		for _, after := range []viewstate.Position{{}, {SortTime: now - 5*60_000_000, Source: "did:a:a"}} {
			b.Run(fmt.Sprintf("follows=%d/hasCursor=%t", len(readers[0]), !after.IsZero()), func(b *testing.B) {
				var merge Merge
				var text []byte
				for b.Loop() {
					merge.Start(snapshot, readers[random.IntN(len(readers))], 0, after)
					for range 31 {
						text = snapshot.accounts.AppendDID(text[:0], merge.Peek().Account)
						merge.Advance()
					}
				}
			})
		}
	}
}
