package changestream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/viewstate"
)

// gatedPartition lets a test change the repositories before each fill.
type gatedPartition struct {
	*indexer.Indexer
	fills chan chan struct{}
}

func (p *gatedPartition) Fill(ctx context.Context, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	released := make(chan struct{})
	select {
	case p.fills <- released:
		select {
		case <-released:
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return p.Indexer.Fill(ctx, minPosition, queries)
}

func (f *fixture) routeToGatedPartition() *gatedPartition {
	f.replacePartitions(ids.AllSlots)
	gated := &gatedPartition{f.indexers[len(f.indexers)-1].Service, make(chan chan struct{})}
	_ = f.routing.Publish(gated) // One partition cannot overlap another.
	return gated
}

func TestAccountRevealedDuringTheLastFillOfABackfillIsSent(t *testing.T) {
	f := startFixture(t)
	gated, account := f.routeToGatedPartition(), f.Accounts[0]
	c := f.newConsumer(url.Values{"did": {string(account.DID)}})
	released := <-gated.fills
	for _, isActive := range []bool{false, true} {
		f.SetActive(account, isActive)
		f.waitForAccount(gated.Indexer, account.DID, func(account *viewstate.Account) bool { return account.Visible() == isActive })
	}
	close(released)
	select {
	case released := <-gated.fills:
		close(released)
	case <-time.After(daemontest.Timeout):
		t.Fatal("no fill reads the revealed account")
	}
	c.readUntilConverged()
}

// recordHistory waits until partition has the model's state of did, and stores that under its revision.
func (f *fixture) recordHistory(history *sync.Map, partition viewstate.Partition, did ids.DID) {
	var head struct{ Rev ids.TID }
	if err := f.Host.Client().Query(f.t.Context(), "com.atproto.sync.getLatestCommit", url.Values{"did": {string(did)}}, &head); err != nil {
		f.t.Fatal(err)
	}
	records := make(map[string]cid.CID)
	for path, record := range f.Repositories[did].Records {
		records[path] = record.CID
	}
	history.Store(head.Rev, records)
	f.waitForAccount(partition, did, func(account *viewstate.Account) bool { return account.Visible() && account.Rev == head.Rev })
}

func (f *fixture) waitForAccount(partition viewstate.Partition, did ids.DID, isExpected func(*viewstate.Account) bool) {
	daemontest.WaitUntil(f.t, "the partition has the account's state", func() error {
		response, err := partition.Fill(f.t.Context(), viewstate.FeedPosition{}, []viewstate.Query{{Kind: viewstate.QueryAccount, DID: did}})
		if err == nil && (!response.Results[0].Found || !isExpected(response.Results[0].Account)) {
			return fmt.Errorf("account = %+v", response.Results[0].Account)
		}
		return err
	})
}

// Commits, status changes, key rotations and reconnections fall between the pages of snapshots.
func TestEveryCompleteCopyIsTheRepositoryAtItsRevision(t *testing.T) {
	f := startFixture(t)
	gated := f.routeToGatedPartition()
	accounts, params, history := f.Accounts[:2], url.Values{}, new(sync.Map)
	for _, account := range accounts {
		f.WriteRecords(account, 2200, 100_000)
		f.recordHistory(history, gated.Indexer, account.DID)
		params.Add("did", string(account.DID))
	}

	type observation struct {
		rev     ids.TID
		records map[string]cid.CID
	}
	observations, failure := make(chan observation, 10_000), make(chan error, 1)
	c := f.newConsumer(params)
	go func() {
		for messageCount, err := 0, error(nil); ; messageCount++ {
			if err = cmp.Or(err, c.applyNextMessage()); err != nil {
				failure <- err
				return
			}
			if message, revisions := c.lastMessage, c.revisions; message.Visible && (message.Last || message.Type == TypeChange) {
				observations <- observation{message.Rev, maps.Clone(c.repositories[message.DID])}
			} else if message.Type == TypeCursor && messageCount%5 == 0 {
				err = c.connect()
				c.revisions = revisions // A cursor repeats nothing.
			}
		}
	}()

	remainingChanges, currentCopies := 30, make(map[ids.DID]bool)
	changeRepository := func(isHidden bool) {
		if account := accounts[f.Random.IntN(2)]; remainingChanges > 0 {
			remainingChanges--
			delete(currentCopies, account.DID)
			f.changeRepository(gated.Indexer, history, account, isHidden)
		}
	}
	for len(currentCopies) < len(accounts) {
		select {
		case <-time.After(daemontest.Timeout):
			t.Fatalf("the stream is idle, and only %d of %d copies are current", len(currentCopies), len(accounts))
		case err := <-failure:
			t.Fatal(err)
		case released := <-gated.fills:
			changeRepository(f.Random.IntN(5) == 0)
			close(released)
		case observed := <-observations:
			if expected, found := history.Load(observed.rev); !found || !maps.Equal(observed.records, expected.(map[string]cid.CID)) {
				t.Fatalf("a complete copy of %d records is not the repository at rev=%s (found=%t)", len(observed.records), observed.rev, found)
			}
			for _, account := range accounts {
				if maps.EqualFunc(observed.records, f.Repositories[account.DID].Records, func(link cid.CID, record viewstate.Record) bool { return link == record.CID }) {
					currentCopies[account.DID] = true
					changeRepository(true)
				}
			}
		}
	}
	_ = f.node.Stop()
	<-failure
}

// changeRepository commits to paths all over a repository, after hiding it for a moment if isHidden.
func (f *fixture) changeRepository(partition viewstate.Partition, history *sync.Map, account *hosttest.Account, isHidden bool) {
	if isHidden && f.Random.IntN(2) == 0 {
		f.RotateKey(account)
	} else if isHidden {
		f.SetActive(account, false)
		f.waitForAccount(partition, account.DID, func(account *viewstate.Account) bool { return !account.Visible() })
		f.SetActive(account, true)
	}
	f.recordHistory(history, partition, account.DID)
	f.WriteRecords(account, 20, 100_000)
	f.recordHistory(history, partition, account.DID)
}

func TestCursorCoversEveryEarlierMessage(t *testing.T) {
	f := startFixture(t)
	c := f.newConsumer(url.Values{})
	c.readUntilConverged()
	c.conn.Close()
	for range 3 { // Each partition then replays runs of messages that exceed any buffer.
		for _, account := range f.Accounts {
			f.WriteRecords(account, 400, 100_000)
		}
	}
	f.WaitUntilConverged(f.routing, ids.SlotRange{First: 0, Last: 511}, ids.SlotRange{First: 512, Last: 1023})
	for c.reconnect(); c.findDifference() != nil; {
		revisions := maps.Clone(c.revisions)
		if err := c.applyNextMessage(); err != nil {
			t.Fatal(err)
		}
		if message := c.lastMessage; message.Type == TypeCursor {
			c.reconnect()
			c.revisions = revisions
			if err := c.applyNextMessage(); err != nil || c.lastMessage.Type != TypeCursor {
				t.Fatalf("the first message has $type=%s and error = %v, expected a cursor", c.lastMessage.Type, err)
			}
		} else if len(message.Ops) > 0 && message.Rev <= revisions[message.DID] {
			t.Fatalf("rev=%s of %s is repeated after a cursor", message.Rev, message.DID)
		}
	}
}

func (f *fixture) createRecord(account *hosttest.Account, record map[string]any) {
	path := fmt.Sprintf("test.mumble.other/large%d", f.Random.Uint64())
	record["$type"] = "test.mumble.other"
	f.Repositories[account.DID].Put(path, record)
	encoded := dagcbor.Value(f.Repositories[account.DID].Records[path].Value)
	if _, err := account.Write(f.t.Context(), "createRecord", map[string]any{"collection": record["$type"], "rkey": path[len("test.mumble.other/"):], "record": encoded}); err != nil {
		f.t.Fatal(err)
	}
}

func TestLargeRecordsArriveWhole(t *testing.T) {
	f := startFixture(t)
	live := f.newConsumer(url.Values{})
	live.readUntilConverged()
	text := strings.Repeat("é\x01\"€", 9000)
	for _, account := range f.Accounts {
		f.createRecord(account, map[string]any{"text": text, text[:7*1300]: []any{text, []byte(text), map[string]any{}, nil}})
	}
	live.readUntilConverged()
	f.newConsumer(url.Values{}).readUntilConverged()
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// It does not run in parallel, because it measures the heap of the process.
func TestIdleSubscriberHoldsAboutOneRecord(t *testing.T) {
	const subscriberCount, recordBytes, maxBytesPerSubscriber = 16, 900_000, 3 << 20
	f := newFixture(t)
	account := f.Accounts[0]
	for range 16 { // More than the sockets buffer.
		f.createRecord(account, map[string]any{"text": strings.Repeat("\x01xxxxxxxxx", recordBytes/10)})
	}
	params := url.Values{"did": {string(account.DID)}}
	f.newConsumer(maps.Clone(params)).readUntilConverged()
	initialBytes := measureLiveHeap()
	for range subscriberCount {
		if _, err := io.CopyN(io.Discard, f.newConsumer(params).reader, recordBytes); err != nil {
			t.Fatal(err)
		}
	}
	if heldBytes := (measureLiveHeap() - initialBytes) / subscriberCount; heldBytes > maxBytesPerSubscriber {
		t.Errorf("each idle subscriber holds %d bytes, expected at most %d", heldBytes, maxBytesPerSubscriber)
	}
}

func TestAccountFromADiskThatMayBeOldIsHiddenUntilConfirmed(t *testing.T) {
	f := startFixture(t)
	f.rebootIndexersWithoutHost()
	c := f.newConsumer(url.Values{})
	for c.typeCounts[TypeSnapshot] < len(f.Accounts) {
		if err := c.applyNextMessage(); err != nil || c.lastMessage.Visible {
			t.Fatalf("visible=%t and error = %v while the host is unreachable", c.lastMessage.Visible, err)
		}
	}
	f.Host.Start()
	f.Host.WaitUntilReady()
	f.WriteCommits(3)
	c.readUntilConverged()
}

func (f *fixture) rebootIndexersWithoutHost() {
	err := errors.Join(f.node.Stop(), f.Host.Stop())
	var partitions []viewstate.Partition
	for _, member := range f.indexers {
		err = errors.Join(err, member.Stop())
		member.SimulateReboot()
		member.Start()
		partitions = append(partitions, member.Service)
	}
	if err := errors.Join(err, f.routing.Publish(partitions...)); err != nil {
		f.t.Fatal(err)
	}
	f.node.Start()
}
