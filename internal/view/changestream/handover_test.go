package changestream

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestJetstreamEventsKeepTheirTimesAfterMovesAndSplits(t *testing.T) {
	t.Parallel()
	f := &fixture{Network: indexertest.StartNetwork(t), t: t}
	var frozenTime atomic.Int64 // While it is set, all changes have one time, like those of one command.
	var secret string
	startPartition := func(slots ids.SlotRange, isStandby bool) *daemontest.Instance[*indexer.Indexer] {
		group := replicationtest.New(t, "indexer", 1, func(node *daemon.Node, members replication.Config) (*indexer.Indexer, error) {
			node.Now = func() time.Time {
				if frozen := frozenTime.Load(); frozen != 0 {
					return time.UnixMicro(frozen)
				}
				return time.Now()
			}
			secret = members.Secret
			return indexer.Open(node, indexer.Config{
				DirectoryURL: f.Directory.URL, Relays: []string{f.Host.URL}, Indexes: f.Indexes, Slots: slots, CacheBytes: 32 << 20, Replication: members, Standby: isStandby,
			})
		})
		group.Members[0].Start()
		group.WaitForLeader()
		return group.Members[0]
	}
	routeTo := func(members ...*daemontest.Instance[*indexer.Indexer]) {
		var partitions []viewstate.Partition
		var slotRanges []ids.SlotRange
		for _, member := range members {
			partitions, slotRanges = append(partitions, member.Service), append(slotRanges, member.Service.Slots())
		}
		routing, err := viewstate.NewRouting(partitions...)
		if err != nil {
			t.Fatal(err)
		}
		f.WaitUntilConverged(routing, slotRanges...)
		f.routing, f.node = routing, daemontest.Start(t, "view", func(node *daemon.Node) (idleService, error) {
			Register(node, routing, viewstate.Collections{}, func(context.Context, viewstate.Partition, viewstate.FeedPosition) error { return nil })
			return idleService{}, nil
		})
	}

	otherSlots, sourceSlots := ids.SlotRange{First: 768, Last: 1023}, ids.SlotRange{First: 0, Last: 767}
	source, other := startPartition(sourceSlots, false), startPartition(otherSlots, false)
	f.CreateAccounts(16)
	routeTo(source, other)
	frozenTime.Store(time.Now().UnixMicro())
	params := url.Values{"cursor": {fmt.Sprint(frozenTime.Load())}}
	for _, account := range slices.Concat(f.Accounts, f.Accounts) {
		f.WriteRecords(account, 1, 100_000)
	}
	f.WaitUntilConverged(f.routing, sourceSlots, otherSlots)
	frozenTime.Store(0)
	replayEvents := func() []jetstreamEvent {
		eventCount := 0
		return f.readEvents(params, "", func(jetstreamEvent) bool {
			eventCount++
			return eventCount == len(f.Accounts) // Each account has at least one event.
		})
	}
	expected := replayEvents()

	schema, err := repostore.NewSchema(f.Indexes, nil)
	if err != nil {
		t.Fatal(err)
	}
	members := []*daemontest.Instance[*indexer.Indexer]{source, other}
	for _, slotRanges := range [][]ids.SlotRange{
		{sourceSlots},
		{{First: 0, Last: 511}, {First: 512, Last: 767}},
		{{First: 0, Last: 255}, {First: 256, Last: 511}},
	} {
		var successors []*daemontest.Instance[*indexer.Indexer]
		var successorURLs []string
		for _, slots := range slotRanges {
			successor := startPartition(slots, true)
			successors, successorURLs = append(successors, successor), append(successorURLs, successor.URL)
		}
		connector := remote.NewConnector(source.Node.Network, secret, schema)
		daemontest.WaitUntil(t, "the standbys have replaced the first partition", func() error {
			return connector.HandOver(t.Context(), members[0].URL, successorURLs, func(string) {})
		})
		members = append(successors, members[1:]...)
		routeTo(members...)
		for _, successor := range successors {
			if result, err := successor.Service.SeekFeed(t.Context(), 1); err != nil || result.IsTrimmed {
				t.Errorf("after the handover to %v, IsTrimmed = %t and error = %v, expected a complete feed", slotRanges, result.IsTrimmed, err)
			}
		}
		for index, event := range replayEvents() {
			if event != expected[index] {
				t.Errorf("after the handover to %v, event %d = %+v, expected %+v", slotRanges, index, event, expected[index])
				break
			}
		}
	}
}
