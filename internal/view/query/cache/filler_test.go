package cache_test

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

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

func (assembler) FinishWait(context.Context) error { return nil }
