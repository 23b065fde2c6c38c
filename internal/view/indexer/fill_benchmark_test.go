package indexer

import (
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/glibcmalloc"
	"mumble.social/mumble/internal/platform/hugepage"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// newFillQuery returns a query of a cold query node. The accounts follow a power law.
func (p population) newFillQuery(random *rand.Rand) viewstate.Query {
	account := int(float64(p.accountCount) * math.Pow(random.Float64(), 4))
	switch kind := random.IntN(20); {
	case kind < 7:
		return viewstate.Query{Kind: viewstate.QueryCount, Index: bsky.IndexLikes, Key: formatPostURI(account, random.IntN(recordsPerAccount/6))}
	case kind < 10:
		return viewstate.Query{Kind: viewstate.QueryList, Index: bsky.IndexLikes, Key: formatPostURI(account, random.IntN(recordsPerAccount/6)), Limit: 8}
	case kind < 17:
		return viewstate.Query{Kind: viewstate.QueryRecord, DID: formatDID(account), Path: p.collection + "/" + newRecordTime(account, random.IntN(8)).String()}
	}
	return viewstate.Query{Kind: viewstate.QueryAccount, DID: formatDID(account)}
}

// BenchmarkRemoteFills answers the fills of many cold query nodes, without the network. The cache has 4 KiB for each of the b.N accounts.
func BenchmarkRemoteFills(b *testing.B) {
	const queriesPerFill, queriesPerAccount, roundCount = 20, 10, 3
	config := Config{DirectoryURL: identitytest.Start(b).URL, Indexes: bsky.Indexes(), Slots: ids.AllSlots, Standby: true, CacheBytes: max(int64(b.N)<<12, 64<<20)}
	config.Replication.Secret = "the secret of this benchmark's view"
	glibcmalloc.UseHugePages()
	go hugepage.ReserveHeap(2 * config.CacheBytes).Prefault(b.Context())
	member := daemontest.New(b, "indexer", func(node *daemon.Node) (*Indexer, error) { return Open(node, config) })
	p, random := activateBenchmarkPartition(b, member, bsky.LikeCollection), rand.New(rand.NewPCG(1, 2))
	p.backfill()
	p.waitForCompactions()
	for isComplete := false; !isComplete; time.Sleep(100 * time.Millisecond) {
		snapshot, position, layout, err := member.Service.openServedState()
		p.check(err)
		_, _, isComplete, err = member.Service.fillCache.GetListFilter(b.Context(), position, layout)
		p.check(errors.Join(err, snapshot.Close()))
	}
	countStoreQueries := func() float64 {
		var metric dto.Metric
		p.check(member.Service.metrics.storeQueries.Write(&metric))
		return metric.GetCounter().GetValue()
	}
	for round := range roundCount {
		fills := make([][]viewstate.Query, b.N*queriesPerAccount/queriesPerFill+1)
		for index := range fills {
			for range queriesPerFill {
				fills[index] = append(fills[index], p.newFillQuery(random))
			}
		}
		unit, storeCount := "query"+string(rune('1'+round)), countStoreQueries()
		runtime.GC()
		p.measure(unit, len(fills)*queriesPerFill, func() {
			var callers errgroup.Group
			const callerCount = 30
			for caller := range callerCount {
				callers.Go(func() (err error) {
					for index := caller; index < len(fills) && err == nil; index += callerCount {
						_, err = member.Service.fillEncoded(b.Context(), viewstate.FeedPosition{}, fills[index])
					}
					return err
				})
			}
			p.check(callers.Wait())
		})
		b.ReportMetric((countStoreQueries()-storeCount)/float64(len(fills)*queriesPerFill), "store-reads/"+unit)
	}
}
