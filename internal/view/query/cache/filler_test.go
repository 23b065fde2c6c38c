package cache_test

import (
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/querytest"
	"mumble.social/mumble/internal/view/viewstate"
)

type assembler struct {
	assemble      func(*cache.Reader)
	prepareToWait func() error
}

func (a assembler) Assemble(reader *cache.Reader) error {
	a.assemble(reader)
	return nil
}

func (a assembler) PrepareToWait(context.Context) error { return a.prepareToWait() }

func startCache(t *testing.T, network *querytest.Network, capacityBytes int64) *cache.Cache {
	cells := cache.New(cache.Config{
		Routing: network.Routing, Indexes: bsky.Indexes(), CapacityBytes: capacityBytes, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	var tasks sync.WaitGroup
	tasks.Go(func() { cells.Run(t.Context()) })
	t.Cleanup(tasks.Wait)
	return cells
}

func TestFillsOfLargeRecordsAreDivided(t *testing.T) {
	const recordCount, recordBytes, maxFillBytes = 40, 900_000, 16 << 20
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	alice := network.CreateAccount("alice")
	var uris []string
	for range recordCount {
		uris = append(uris, alice.Create("com.example.large", querytest.Object{"text": strings.Repeat("x", recordBytes)}))
	}
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		if len(queries)*recordBytes > maxFillBytes {
			t.Errorf("a fill returned %d records of %d bytes, expected at most %d bytes", len(queries), recordBytes, maxFillBytes)
		}
	}})
	err := startCache(t, network, 256<<20).Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
		for _, uri := range uris {
			reader.Record(uri)
		}
	}, func() error { return nil }})
	if err != nil {
		t.Error(err)
	}
}

// A second read runs to completion between the first one's miss and its request for a fill.
func TestCellThatArrivesAfterAMissIsNotFilledAgain(t *testing.T) {
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	alice := network.CreateAccount("alice")
	for range 20 {
		alice.Create(bsky.PostCollection, querytest.Object{"text": "post"})
	}
	var fillCount atomic.Int64
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { fillCount.Add(1) }})
	cells := startCache(t, network, 1<<20)

	for _, itemCount := range []int{1, 20} { // The head of the list, and then a deeper window.
		assemble := func(reader *cache.Reader) {
			var merger cache.Merger
			merger.Reset(reader, viewstate.Position{})
			merger.AddList(reader.List(bsky.IndexAuthorFeed, string(alice.DID)))
			merger.Take(make([]*cache.Item, itemCount))
		}
		err := cells.Read(t.Context(), new(cache.Reader), assembler{assemble, func() error {
			return cells.Read(t.Context(), new(cache.Reader), assembler{assemble, func() error { return nil }})
		}})
		if count := fillCount.Swap(0); err != nil || count != 1 {
			t.Errorf("itemCount=%d: fills = %d, error = %v, expected 1 fill", itemCount, count, err)
		}
	}
}

func TestSmallReadDoesNotWaitBehindLargeOnes(t *testing.T) {
	const largeReadCount, recordCount = 16, 2000
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	alice, cells := network.CreateAccount("alice"), startCache(t, network, 256<<20)
	formatURI := func(number int) string { return alice.FormatURI(fmt.Sprint("com.example.note/", number)) }
	released, blocked := make(chan struct{}), make(chan struct{}, 2*largeReadCount)
	alice.Partition.SetHooks(querytest.Hooks{AfterFill: func(queries []viewstate.Query) {
		if len(queries) > cache.MaxPromptMisses {
			blocked <- struct{}{}
			<-released
		}
	}})
	var largeReads sync.WaitGroup
	defer largeReads.Wait()
	defer close(released)
	readRecords := func(first, count int) error {
		return cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
			for number := first; number < first+count; number++ {
				reader.Record(formatURI(number))
			}
		}, func() error { return nil }})
	}
	for index := range largeReadCount {
		largeReads.Go(func() { _ = readRecords(index*recordCount, recordCount) })
	}
	for range 4 {
		<-blocked
	}
	for number := range 2 * largeReadCount {
		if err := readRecords(largeReadCount*recordCount+number, 1); err != nil {
			t.Fatal(err)
		}
	}
}

func TestMarkCoversOnlyTheRevisionsOfItsSnapshot(t *testing.T) {
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	alice, cells := network.CreateAccount("alice"), startCache(t, network, 1<<20)
	var marks []cache.Mark
	// readRev waits for the latest revision, and reports which of the marks cover it.
	readRev := func() (isCovered []bool) {
		for rev := ids.TID(0); rev != alice.Rev; runtime.Gosched() {
			_ = cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) {
				if actor := reader.Actor(alice.DID); actor != nil && actor.Account.Rev == alice.Rev {
					rev, marks = alice.Rev, append(marks, reader.GetMark(0))
					for _, mark := range marks {
						isCovered = append(isCovered, actor.IsCoveredBy(mark))
					}
				}
			}, func() error { return nil }})
		}
		return isCovered
	}
	readRev()
	alice.Create(bsky.PostCollection, querytest.Object{"text": "post"})
	if isCovered := readRev(); isCovered[0] || !isCovered[1] {
		t.Errorf("the marks before and after the commit cover it: %v, expected only the second", isCovered)
	}
}

func (assembler) FinishWait(context.Context) error { return nil }

// One batch has a record of each partition, and a handle, which needs both.
func TestSlowPartitionDoesNotDelayTheCellsOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowDelay = 2 * time.Second
		network := querytest.NewNetwork(t, 2, bsky.Indexes())
		var owners [2]*querytest.Account
		for number := 0; owners[0] == nil || owners[1] == nil; number++ {
			account := network.CreateAccount(fmt.Sprint("user", number))
			owners[slices.Index(network.Partitions, account.Partition)] = account
		}
		fastURI, slowURI := owners[0].Create("com.example.note", nil), owners[1].Create("com.example.note", nil)
		owners[1].Partition.SetHooks(querytest.Hooks{AfterFill: func([]viewstate.Query) { time.Sleep(slowDelay) }})
		cells := startCache(t, network, 1<<20)
		synctest.Wait()
		expectFound := func(isFound func(*cache.Reader) bool) {
			hasFound := false
			err := cells.Read(t.Context(), new(cache.Reader), assembler{func(reader *cache.Reader) { hasFound = isFound(reader) }, func() error { return nil }})
			if err != nil || !hasFound {
				t.Errorf("found = %v, error = %v, expected every cell", hasFound, err)
			}
		}
		hasRecord := func(reader *cache.Reader, uri string) bool {
			record := reader.Record(uri)
			return record != nil && record.Found
		}
		var reads sync.WaitGroup
		defer reads.Wait()
		reads.Go(func() {
			expectFound(func(reader *cache.Reader) bool {
				hasFast, hasSlow := hasRecord(reader, fastURI), hasRecord(reader, slowURI)
				owner, _ := reader.ResolveHandle(owners[0].Handle)
				return hasFast && hasSlow && owner == owners[0].DID
			})
		})
		synctest.Wait()
		start := time.Now()
		expectFound(func(reader *cache.Reader) bool { return hasRecord(reader, fastURI) })
		if elapsed := time.Since(start); elapsed > slowDelay/50 {
			t.Errorf("the record of the fast partition took %v, expected at most %v", elapsed, slowDelay/50)
		}
	})
}
