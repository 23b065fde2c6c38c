package changestream

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/indexer/scan"
	"mumble.social/mumble/internal/view/viewstate"
)

// idleService is the node that serves the stream, apart from the indexers.
type idleService struct{}

func (idleService) Run(ctx context.Context) error { <-ctx.Done(); return nil }
func (idleService) Ready() error                  { return nil }
func (idleService) Close() error                  { return nil }

type fixture struct {
	*indexertest.Network
	t        *testing.T
	routing  *viewstate.Routing
	indexers []*daemontest.Instance[*indexer.Indexer]
	node     *daemontest.Instance[idleService]
	archive  *archive.Location // Of the indexers that start next.
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	return newFixture(t)
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Network: indexertest.StartNetwork(t), t: t}
	f.CreateAccounts(8)
	f.WriteCommits(40)
	f.routing, _ = viewstate.NewRouting()
	f.replacePartitions(ids.SlotRange{First: 0, Last: 511}, ids.SlotRange{First: 512, Last: 1023})
	f.node = daemontest.Start(t, "view", func(node *daemon.Node) (idleService, error) {
		Register(node, f.routing, viewstate.Collections{}, func(context.Context, viewstate.Partition, viewstate.FeedPosition) error { return nil })
		return idleService{}, nil
	})
	return f
}

// replacePartitions routes to new indexers, which have other feeds.
func (f *fixture) replacePartitions(slotRanges ...ids.SlotRange) {
	var partitions []viewstate.Partition
	for _, slots := range slotRanges {
		config := indexer.Config{DirectoryURL: f.Directory.URL, Relays: []string{f.Host.URL}, Indexes: f.Indexes, Slots: slots, CacheBytes: 32 << 20}
		member := daemontest.Start(f.t, "indexer", func(node *daemon.Node) (*indexer.Indexer, error) { return indexer.Open(node, config) },
			func(config *daemon.Config) { config.Archive = f.archive })
		partitions, f.indexers = append(partitions, member.Service), append(f.indexers, member)
	}
	if err := f.routing.Publish(partitions...); err != nil {
		f.t.Fatal(err)
	}
	if f.node != nil {
		f.t.Cleanup(func() { _ = f.node.Stop() }) // The node must stop before the indexers that it reads.
	}
}

// consumer keeps a copy of the repositories by the rules of the lexicon.
type consumer struct {
	*fixture
	params       url.Values
	conn         net.Conn
	reader       io.ReadWriter
	repositories map[ids.DID]map[string]cid.CID
	revisions    map[ids.DID]ids.TID
	typeCounts   map[string]int
	lastMessage  receivedMessage
}

func (f *fixture) newConsumer(params url.Values) *consumer {
	c := &consumer{fixture: f, params: params, repositories: make(map[ids.DID]map[string]cid.CID), typeCounts: make(map[string]int)}
	if err := c.connect(); err != nil {
		f.t.Fatal(err)
	}
	return c
}

// connect resumes from the last cursor.
func (c *consumer) connect() error { return c.dial(xrpc.PathPrefix + NSID) }

func (c *consumer) dial(path string) error {
	if c.conn != nil {
		c.conn.Close()
	}
	conn, buffered, _, err := ws.Dial(c.t.Context(), strings.Replace(c.node.URL, "http", "ws", 1)+path+"?"+c.params.Encode())
	if err != nil {
		return err
	}
	c.t.Cleanup(func() { conn.Close() })
	c.conn, c.reader, c.revisions = conn, conn, make(map[ids.DID]ids.TID)
	if buffered != nil {
		c.reader = struct {
			io.Reader
			io.Writer
		}{buffered, conn}
	}
	return conn.SetDeadline(time.Now().Add(daemontest.Timeout))
}

type receivedMessage struct {
	Type                 string `json:"$type"`
	DID                  ids.DID
	Rev                  ids.TID
	Visible, First, Last bool
	FirstSlot, LastSlot  int
	Cursor               string
	Revs                 []struct {
		DID ids.DID
		Rev ids.TID
	}
	Ops []struct {
		Action, Path string
		CID          cid.CID
		Record       json.RawMessage
	}
}

func (c *consumer) applyNextMessage() error {
	payload, err := wsutil.ReadServerText(c.reader)
	var message receivedMessage
	if err == nil {
		err = json.Unmarshal(payload, &message)
	}
	if err != nil {
		return err
	}
	c.lastMessage = message
	switch c.typeCounts[message.Type]++; message.Type {
	case TypeCursor:
		c.params.Set("cursor", message.Cursor)
		for _, advanced := range message.Revs {
			if advanced.Rev < c.revisions[advanced.DID] {
				return fmt.Errorf("message %.300s follows rev=%s", payload, c.revisions[advanced.DID])
			}
			c.revisions[advanced.DID] = advanced.Rev
		}
		return nil
	case TypeReset:
		slots := ids.SlotRange{First: message.FirstSlot, Last: message.LastSlot}
		maps.DeleteFunc(c.repositories, func(did ids.DID, _ map[string]cid.CID) bool { return slots.Contains(did.Slot()) })
		return nil
	}
	if message.Rev < c.revisions[message.DID] || !message.Visible && len(message.Ops) > 0 {
		return fmt.Errorf("message %.300s follows rev=%s, or has records of a hidden account", payload, c.revisions[message.DID])
	}
	c.revisions[message.DID] = message.Rev
	if !message.Visible {
		delete(c.repositories, message.DID)
		return nil
	}
	if message.First || c.repositories[message.DID] == nil {
		c.repositories[message.DID] = make(map[string]cid.CID)
	}
	for _, op := range message.Ops {
		if c.repositories[message.DID][op.Path] = op.CID; op.Action == "delete" {
			delete(c.repositories[message.DID], op.Path)
		} else if record, err := dagcbor.FromJSON(op.Record); err != nil || !op.CID.Matches(record) {
			return fmt.Errorf("record %s does not have cid=%s: %v", op.Record, op.CID, err)
		}
	}
	return nil
}

// findDifference compares the copy with the model. An empty repository differs from an absent one.
func (c *consumer) findDifference() error {
	filter, _ := parseFilter(c.params, viewstate.Collections{})
	for did, repository := range c.Repositories {
		isExpected := repository.IsActive && (filter.dids == nil || slices.Contains(filter.dids, did))
		if _, isPresent := c.repositories[did]; isPresent != isExpected {
			return fmt.Errorf("the copy of %s has isPresent=%t, expected %t", did, isPresent, isExpected)
		}
		expected := make(map[string]cid.CID)
		for path, record := range repository.Records {
			if isExpected && filter.matchesPath(path) {
				expected[path] = record.CID
			}
		}
		if !maps.Equal(c.repositories[did], expected) {
			return fmt.Errorf("the copy of %s has %d records, which differ from the %d expected", did, len(c.repositories[did]), len(expected))
		}
	}
	return nil
}

// isBackfilling reports whether resuming from the last cursor would continue a partition's backfill.
func (c *consumer) isBackfilling() bool {
	c.t.Helper()
	filter, _ := parseFilter(c.params, viewstate.Collections{})
	cursors, err := parseCursor(c.params.Get("cursor"), filter)
	if err != nil {
		c.t.Fatal(err)
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(cursors)), func(cursor scan.Cursor) bool { return cursor.IsCopying })
}

// readUntilConverged stops at a cursor that follows the backfill, so that resuming gives only changes.
func (c *consumer) readUntilConverged() {
	c.t.Helper()
	for {
		cursorCount := c.typeCounts[TypeCursor]
		if err := c.applyNextMessage(); err != nil {
			c.t.Fatalf("%v; last difference: %v", err, c.findDifference())
		}
		if c.typeCounts[TypeCursor] > cursorCount && !c.isBackfilling() && c.findDifference() == nil {
			return
		}
	}
}

func (c *consumer) reconnect() {
	c.t.Helper()
	if err := c.connect(); err != nil {
		c.t.Fatal(err)
	}
}

func TestCopyConvergesThroughDisconnectionsDuringTheBackfill(t *testing.T) {
	f := startFixture(t)
	f.WriteRecords(f.Accounts[0], 2500, 100_000)
	c := f.newConsumer(url.Values{})
	for range 15 {
		f.CreateAccounts(1)
		f.WriteCommits(5)
		f.WriteRecords(f.Accounts[0], 20, 100_000)
		for range 1 + f.Random.IntN(6) {
			if err := c.applyNextMessage(); err != nil {
				t.Fatal(err)
			}
		}
		c.reconnect()
	}
	c.readUntilConverged()

	clear(c.typeCounts)
	f.WriteCommits(20)
	c.reconnect()
	c.readUntilConverged()
	if c.typeCounts[TypeReset] != 0 || c.typeCounts[TypeSnapshot] != 0 || c.typeCounts[TypeChange] < 20 {
		t.Errorf("resuming gave messages %v, expected the 20 changes, and no reset or snapshot", c.typeCounts)
	}
}

func TestFilteredStreamReportsTheRevisionsOfOtherCommits(t *testing.T) {
	f := startFixture(t)
	c := f.newConsumer(url.Values{"collection": {"com.example.*"}})
	c.readUntilConverged()
	for _, isResumed := range []bool{false, true} {
		expected := make(map[ids.DID]ids.TID)
		for _, account := range slices.Repeat(f.Accounts, 3) {
			post, err := account.Post(t.Context(), "not selected")
			if err != nil {
				t.Fatal(err)
			}
			expected[account.DID] = post.Commit.Rev
		}
		if isResumed {
			c.reconnect()
		}
		for !maps.Equal(c.revisions, expected) {
			if err := c.applyNextMessage(); err != nil || len(c.lastMessage.Ops) > 0 {
				t.Fatalf("revisions = %v, message = %+v, error = %v; expected %v", c.revisions, c.lastMessage, err, expected)
			}
		}
	}
}

func TestFiltersAndHiddenAccounts(t *testing.T) {
	f := startFixture(t)
	f.SetActive(f.Accounts[0], false)
	f.WriteRecords(f.Accounts[1], 2500, 100_000)
	consumers := []*consumer{
		f.newConsumer(url.Values{"collection": {"test.mumble.note.*", "test.mumble.vote"}}),
		f.newConsumer(url.Values{"did": {string(f.Accounts[0].DID), string(f.Accounts[1].DID), "did:web:unknown.test"}}),
	}
	for round := range 4 {
		for _, c := range consumers {
			c.readUntilConverged()
		}
		f.SetActive(f.Accounts[round%2], round%2 == 0 || round == 3)
		f.WriteCommits(20)
	}
	for _, c := range consumers {
		c.readUntilConverged()
	}
}

func TestReplacedPartitionsResetTheCopy(t *testing.T) {
	f := startFixture(t)
	connected, resuming := f.newConsumer(url.Values{}), f.newConsumer(url.Values{})
	connected.readUntilConverged()
	resuming.readUntilConverged()
	f.replacePartitions(ids.SlotRange{First: 0, Last: 511}, ids.SlotRange{First: 512, Last: 700}, ids.SlotRange{First: 701, Last: 1023})
	f.WriteCommits(40)
	resuming.reconnect()
	connected.readUntilConverged()
	resuming.readUntilConverged()
}

func TestWithoutBackfillOnlyChangesAreSent(t *testing.T) {
	f := startFixture(t)
	c := f.newConsumer(url.Values{"backfill": {"false"}})
	for c.typeCounts[TypeChange] == 0 {
		f.WriteCommits(1)
		if err := c.applyNextMessage(); err != nil {
			t.Fatal(err)
		}
	}
	if c.typeCounts[TypeSnapshot] != 0 {
		t.Errorf("messages = %v, expected no snapshot", c.typeCounts)
	}
}

func TestLimitsAndInvalidParameters(t *testing.T) {
	f := startFixture(t)
	const accepted = "UpgradeRequired"
	otherCursor := cursorSet{}.format(filter{dids: []ids.DID{"did:web:a.test"}})
	for _, testCase := range []struct {
		params   url.Values
		expected string
	}{
		{url.Values{"collection": slices.Repeat([]string{"a.b.c"}, MaxCollections), "did": slices.Repeat([]string{string(f.Accounts[0].DID)}, MaxDIDs)}, accepted},
		{url.Values{"collection": slices.Repeat([]string{"a.b.c"}, MaxCollections+1)}, "InvalidRequest"},
		{url.Values{"did": slices.Repeat([]string{"did:web:a.test"}, MaxDIDs+1)}, "InvalidRequest"},
		{url.Values{"collection": {"app.*"}}, accepted},
		{url.Values{"collection": {"app.bsky*"}}, "InvalidRequest"},
		{url.Values{"did": {"alice.test"}}, "InvalidRequest"},
		{url.Values{"backfill": {"maybe"}}, "InvalidRequest"},
		{url.Values{"cursor": {"12345"}}, "InvalidRequest"},
		{url.Values{"cursor": {otherCursor}}, "InvalidRequest"},
	} {
		if err := f.node.Client().Query(t.Context(), NSID, testCase.params, nil); !xrpc.HasErrorName(err, testCase.expected) {
			t.Errorf("%.100s: error = %v, expected %s", testCase.params.Encode(), err, testCase.expected)
		}
	}
	for range MaxSubscribers {
		f.newConsumer(url.Values{"backfill": {"false"}})
	}
	if err := (&consumer{fixture: f}).connect(); err == nil {
		t.Errorf("subscriber %d was accepted", MaxSubscribers+1)
	}
}

func FuzzParseCursor(f *testing.F) {
	f.Add(cursorSet{ids.AllSlots: scan.Cursor{Position: viewstate.FeedPosition{FeedID: 1, Offset: 2}, IsCopying: true, DID: "did:web:a.test", Path: "a.b.c/k"}}.format(filter{}))
	f.Fuzz(func(t *testing.T, text string) {
		if cursors, err := parseCursor(text, filter{}); err == nil {
			if again, err := parseCursor(cursors.format(filter{}), filter{}); err != nil || !maps.Equal(again, cursors) {
				t.Errorf("cursors %v were parsed again as %v, %v", cursors, again, err)
			}
		}
	})
}

func TestOneRemoteClientGetsHalfOfTheSubscriptions(t *testing.T) {
	f := startFixture(t)
	subscribeAs := func(clientAddress string) error {
		dialer := ws.Dialer{Header: ws.HandshakeHeaderHTTP{"X-Forwarded-For": {clientAddress}}}
		conn, _, _, err := dialer.Dial(t.Context(), strings.Replace(f.node.URL, "http", "ws", 1)+JetstreamPath)
		if err == nil {
			t.Cleanup(func() { conn.Close() })
		}
		return err
	}
	for subscribeAs("127.0.0.1") == nil { // Local programs take nothing from remote clients.
	}
	acceptedCount := 0
	for subscribeAs("192.0.2.1") == nil {
		acceptedCount++
	}
	if err := subscribeAs("192.0.2.2"); err != nil || acceptedCount != MaxSubscribers/2 {
		t.Errorf("acceptedCount=%d, and another client has error = %v; expected %d and nil", acceptedCount, err, MaxSubscribers/2)
	}
}
