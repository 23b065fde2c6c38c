package indexer

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/viewstate"
)

var (
	lowSlots  = ids.SlotRange{First: 0, Last: 511}
	highSlots = ids.SlotRange{First: 512, Last: 1023}
)

type (
	testMember = daemontest.Instance[*Indexer]
	testGroup  = replicationtest.Cluster[*Indexer]
)

// testView starts indexers on a network.
type testView struct {
	*indexertest.Network
	t       *testing.T
	archive *archive.Location // Of the indexers that are created next.
}

func newTestView(t *testing.T) *testView {
	t.Parallel()
	return &testView{Network: indexertest.StartNetwork(t), t: t}
}

func (v *testView) newConfig(slots ids.SlotRange) Config {
	return Config{DirectoryURL: v.Directory.URL, Relays: []string{v.Host.URL}, Indexes: v.Indexes, Slots: slots, CacheBytes: 64 << 20}
}

// newStandalone prepares an indexer as a single-process view has it. It reads v.Indexes at each start.
func (v *testView) newStandalone() *testMember {
	member := daemontest.New(v.t, "indexer", func(node *daemon.Node) (*Indexer, error) { return Open(node, v.newConfig(ids.AllSlots)) })
	member.Config.Archive = v.archive
	return member
}

func (v *testView) startGroup(slots ids.SlotRange, memberCount int, isStandby bool, options ...func(*testMember)) *testGroup {
	group := replicationtest.New(v.t, "indexer", memberCount, func(node *daemon.Node, members replication.Config) (*Indexer, error) {
		config := v.newConfig(slots)
		config.Replication, config.Standby = members, isStandby
		return Open(node, config)
	})
	for _, member := range group.Members {
		member.Config.Archive = v.archive
		for _, option := range options {
			option(member)
		}
	}
	if !isStandby {
		group.Start()
		return group
	}
	for _, member := range group.Members {
		member.Start()
	}
	leader, _ := group.WaitForLeader()
	waitForSession(v.t, leader)
	return group
}

func waitForSession(t testing.TB, member *testMember) (current *session) {
	daemontest.WaitUntil(t, "the partition has a session", func() error {
		if current = member.Service.session.Load(); current == nil {
			return errors.New("it has none")
		}
		return nil
	})
	return current
}

// runUntilCleanup runs a function whose context ends with the test.
func runUntilCleanup(t *testing.T, run func(ctx context.Context)) {
	var task sync.WaitGroup
	task.Go(func() { run(t.Context()) })
	t.Cleanup(task.Wait)
}

// discover returns the routing table of a query node that knows one member of each group.
func (v *testView) discover(groups ...*testGroup) *viewstate.Routing {
	var seedURLs []string
	for _, group := range groups {
		seedURLs = append(seedURLs, group.URL)
	}
	discovery := remote.NewDiscovery(groups[0].Members[0].Service.newConnector(), seedURLs, slog.New(slog.DiscardHandler))
	runUntilCleanup(v.t, func(ctx context.Context) { _ = discovery.Run(ctx) })
	daemontest.WaitUntil(v.t, "every slot has an owner", discovery.Ready)
	return discovery.Routing()
}

func (v *testView) waitUntilMatching(partition viewstate.Partition) {
	v.t.Helper()
	daemontest.WaitUntil(v.t, "the partition matches the model", func() error { return v.CheckPartition(partition) })
}

// feedChecker follows a partition from its empty state, and fails on a repeated or missing change.
type feedChecker struct {
	t        *testing.T
	replica  *indexertest.Replica
	position viewstate.FeedPosition
}

func newFeedChecker(t *testing.T, partition viewstate.Partition) *feedChecker {
	checker := &feedChecker{t: t, replica: indexertest.NewReplica()}
	checker.followUntil(partition, func(viewstate.ChangeBatch) error { return nil })
	return checker
}

var errConditionHolds = errors.New("the condition holds")

// followUntil resumes the feed until check returns nil after a batch.
func (c *feedChecker) followUntil(partition viewstate.Partition, check func(viewstate.ChangeBatch) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), daemontest.Timeout)
	defer cancel()
	var difference error
	for {
		err := partition.Follow(ctx, c.position, func(batch viewstate.ChangeBatch) error {
			for _, change := range batch.Changes {
				if err := c.replica.Apply(change); err != nil {
					return err
				}
			}
			if c.position, difference = batch.Position, check(batch); difference != nil {
				return nil
			}
			return errConditionHolds
		})
		if errors.Is(err, errConditionHolds) {
			return
		}
		if !errors.Is(err, viewstate.ErrUnavailable) {
			c.t.Fatalf("Follow after %v: %v; last difference: %v", c.position, err, difference)
		}
		_ = syncutil.Sleep(ctx, 10*time.Millisecond, nil) // The next Follow reports a timeout.
	}
}

func (c *feedChecker) followUntilMatching(partition viewstate.Partition, model *indexertest.Model) {
	c.t.Helper()
	c.followUntil(partition, func(viewstate.ChangeBatch) error { return c.replica.Check(model) })
}

func readAccount(t *testing.T, partition viewstate.Partition, minPosition viewstate.FeedPosition, did ids.DID) (viewstate.Account, error) {
	response, err := partition.Fill(t.Context(), minPosition, []viewstate.Query{{Kind: viewstate.QueryAccount, DID: did}})
	if err != nil || !response.Results[0].Found {
		return viewstate.Account{}, err
	}
	return *response.Results[0].Account, nil
}

// sumCounter returns the sum of a counter over its labels. It is zero if the counter has no sample.
func sumCounter(t *testing.T, node *daemon.Node, name string) (sum float64) {
	families, err := node.Metrics.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name {
				sum += metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func requireNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}
