package reposync

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/env"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

// engineService runs an Engine with its replica as a daemon.
type engineService struct {
	*Engine
	sinkFailed chan error // Receives the error of Engine.Run.
}

func (s *engineService) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.config.Replica.Run(ctx) })
	group.Go(func() error {
		s.sinkFailed <- s.Engine.Run(ctx)
		return nil
	})
	return group.Wait()
}

func (s *engineService) Close() error { return s.config.Replica.Close() }

// testNetwork is a real directory, two mock hosts and two mock relays around one engine.
type testNetwork struct {
	t           testing.TB
	recordSink  repostate.RecordSink // A view's engine uses it in place of sink.
	directory   *identitytest.Directory
	hosts       [2]*mockHost
	relays      [2]*mockRelay
	sink        *memorySink
	hasFullDisk bool // No spool file can be written.
	// frozenTime, if set, is the engine's wall clock.
	frozenTime  time.Time
	bufferBytes int64 // Of the node; 0 for the default.
	config      Config
	// The arguments of delivery.NewTiming.
	reorderBound, deliveryTimeout time.Duration
	policy                        hostpolicy.Policy // Of hosts[0], for a relay's engine.
	node                          *daemontest.Instance[*engineService]
}

type networkOption func(*testNetwork)

// withoutAudit leaves only the first audit, so that a test shows what the streams achieve.
func withoutAudit(n *testNetwork) { n.config.AuditInterval = time.Hour }

func withStandardHosts(n *testNetwork) {
	for _, h := range n.hosts {
		h.isStandard = true
	}
}

func withFullDisk(n *testNetwork) { n.hasFullDisk = true }

// asRelay makes the engine a relay's, which follows both hosts.
func asRelay(n *testNetwork) { n.sink.storesRecords = false }

// newNetwork returns a network whose engine is not started.
func newNetwork(t *testing.T, options ...networkOption) *testNetwork {
	t.Parallel()
	return newSerialNetwork(t, options...)
}

func newSerialNetwork(t testing.TB, options ...networkOption) *testNetwork {
	n := &testNetwork{
		t: t, directory: identitytest.Start(t), sink: newMemorySink(true),
		hosts:        [2]*mockHost{startMockHost(t, false), startMockHost(t, false)},
		relays:       [2]*mockRelay{startMockRelay(t), startMockRelay(t)},
		config:       Config{Slots: ids.AllSlots, CacheBytes: 1 << 16, AuditInterval: 50 * time.Millisecond},
		reorderBound: 200 * time.Millisecond, deliveryTimeout: 600 * time.Millisecond,
	}
	n.recordSink = memoryRecordSink{n.sink}
	for _, option := range options {
		option(n)
	}
	n.node = daemontest.New(t, "sync", n.open)
	t.Cleanup(func() {
		if n.node.Service != nil {
			n.checkRunning()
		}
	})
	return n
}

func (n *testNetwork) open(node *daemon.Node) (*engineService, error) {
	replica, err := identity.OpenReplica(node, identity.Config{DirectoryURL: n.directory.URL, CacheBytes: 1 << 20})
	if err != nil {
		return nil, err
	}
	if n.bufferBytes > 0 { // It may be below the minimum of daemon.Config.
		node.Memory = scheduler.NewBudget(n.bufferBytes)
	}
	if !n.frozenTime.IsZero() {
		node = new(*node)
		node.Now = func() time.Time { return n.frozenTime }
	}
	if n.hasFullDisk {
		node = new(*node)
		node.FS = failWrites(node.FS, func() bool { return true })
	}
	config := n.config
	config.Replica, config.Metrics = replica, NewMetrics(node)
	config.Role, config.Timing = repostate.RoleRelay, delivery.NewTiming(n.reorderBound, n.deliveryTimeout)
	var sink repostate.Sink = n.sink
	if n.sink.storesRecords {
		sink, config.Role, config.Relays = n.recordSink, repostate.RoleView, []string{n.relays[0].url, n.relays[1].url}
	}
	engine, err := NewEngine(node, config, sink)
	if err == nil && !n.sink.storesRecords {
		engine.SetHost(n.hosts[0].url, n.policy)
		engine.SetHost(n.hosts[1].url, hostpolicy.Policy{})
	}
	return &engineService{engine, make(chan error, 1)}, err
}

func (n *testNetwork) engine() *Engine { return n.node.Service.Engine }

func (n *testNetwork) checkRunning() {
	n.t.Helper()
	select {
	case err := <-n.node.Service.sinkFailed:
		if err != nil {
			n.t.Fatalf("Engine.Run() error = %v", err)
		}
	default:
	}
}

// start runs the engine, and waits until it is ready and subscribed.
func (n *testNetwork) start() {
	n.t.Helper()
	n.node.Start()
	n.waitUntil("the engine is ready", n.engine().Ready)
	for i := range 2 {
		n.waitUntil("the engine is subscribed", n.getStream(i).checkSubscribed)
	}
}

func (n *testNetwork) stop() {
	n.t.Helper()
	if err := n.node.Stop(); err != nil {
		n.t.Fatal(err)
	}
	n.checkRunning()
}

// getStream returns one of the two streams that the engine reads.
func (n *testNetwork) getStream(index int) *mockStream {
	if n.sink.storesRecords {
		return &n.relays[index].mockStream
	}
	return &n.hosts[index].stream
}

// publish sends events on both relays, or on the first host's stream if the engine is a relay's.
func (n *testNetwork) publish(events ...firehose.Event) {
	n.getStream(0).publish(events...)
	if n.sink.storesRecords {
		n.getStream(1).publish(events...)
	}
}

func (n *testNetwork) waitUntil(description string, check func() error) {
	n.t.Helper()
	daemontest.WaitUntil(n.t, description, func() error {
		n.checkRunning()
		return check()
	})
}

// waitUntilConsumed waits until the stored cursors show that every published event is finished.
func (n *testNetwork) waitUntilConsumed() {
	n.t.Helper()
	for i := range 2 {
		key, lastSeq := resumestate.SourcePrefix+n.hosts[i].url, n.getStream(i).getLastSeq()
		if n.sink.storesRecords {
			key = resumestate.SourcePrefix + n.relays[i].url
		}
		n.waitUntil("the cursor is stored", func() error {
			if value, _ := n.engine().env.LoadValue(key); lastSeq > 0 && value != strconv.FormatInt(lastSeq, 10) {
				return fmt.Errorf("cursor %q = %q, expected %d", key, value, lastSeq)
			}
			return nil
		})
	}
}

// testAccount is an identity with its repository on its current host.
type testAccount struct {
	*hostedRepo
	identity *identitytest.Account
}

var nameCounter atomic.Int64

// newPost returns the write that creates a post under a new key.
func newPost() repo.Write {
	number := nameCounter.Add(1)
	return repotest.Put(fmt.Sprintf("app.bsky.feed.post/%08d", number), map[string]any{"text": strconv.FormatInt(number, 10)})
}

func newPosts(count int) []repo.Write {
	writes := make([]repo.Write, count)
	for i := range writes {
		writes[i] = newPost()
	}
	return writes
}

// createAccount creates an account with one post on h, and publishes nothing.
func (n *testNetwork) createAccount(h *mockHost) *testAccount {
	id := n.directory.CreateAccount(fmt.Sprintf("user%d.test", nameCounter.Add(1)), h.url)
	account := &testAccount{h.addRepo(repotest.New(id.DID, id.SigningKey)), id}
	account.commit(newPost())
	return account
}

// startWithAccount starts the engine with one account on the first host, which it has backfilled.
func startWithAccount(t *testing.T, options ...networkOption) (*testNetwork, *testAccount) {
	n := newNetwork(t, options...)
	account := n.createAccount(n.hosts[0])
	n.start()
	n.waitUntilSynchronized(account)
	account.host.update(func() {
		clear(account.host.commitFetches)
		clear(account.host.exportFetches)
	})
	return n, account
}

// waitUntilSynchronized waits until the sink has each account exactly as its host does.
func (n *testNetwork) waitUntilSynchronized(accounts ...*testAccount) {
	n.t.Helper()
	for _, account := range accounts {
		n.waitUntil("the sink equals the host", func() error {
			var expected repo.Head
			account.host.update(func() { expected = account.Head })
			head, _ := n.sink.LoadHead(account.DID)
			if head.Commit != expected.CID || head.State != repostate.Synchronized || !head.Active() || head.Host != repostate.NewHostID(account.host.url) {
				status, _ := n.engine().GetRepoStatus(account.DID)
				return fmt.Errorf("head = %+v, expected rev=%s; status = %+v, last rejection = %+v", head, expected.Commit.Rev, status, status.LastRejection)
			}
			return nil
		})
	}
}

func (n *testNetwork) waitForHead(did ids.DID, description string, isSatisfied func(repostate.Head) bool) {
	n.t.Helper()
	n.waitUntil(description, func() error {
		if head, _ := n.sink.LoadHead(did); !isSatisfied(head) {
			return fmt.Errorf("head = %+v", head)
		}
		return nil
	})
}

func readCounter(counter prometheus.Counter) int {
	var metric dto.Metric
	_ = counter.Write(&metric)
	return int(metric.GetCounter().GetValue())
}

func (n *testNetwork) waitForRejections(reason string, count int) {
	n.t.Helper()
	n.waitUntil("inputs are rejected with reason "+reason, func() error {
		if actual := readCounter(n.engine().env.Metrics.Rejections.WithLabelValues(reason)); actual < count {
			return fmt.Errorf("%d rejections, expected %d", actual, count)
		}
		return nil
	})
}

// waitUntilIdle waits until the engine holds no repository, input, marker or snapshot.
func (n *testNetwork) waitUntilIdle() {
	n.t.Helper()
	n.waitUntil("the engine is idle", func() (err error) {
		e := n.engine()
		markers, _ := n.sink.ScanResumeState(resumestate.MarkerPrefix, env.ComputePrefixEnd(resumestate.MarkerPrefix), 1)
		var preparedCount int
		n.sink.update(func() { preparedCount = n.sink.preparedCount })
		e.env.WithLock(func() {
			if len(e.repos.Entries)+e.ingest.CountLiveCommits()+int(e.env.Memory.Used())+e.repos.BufferedBytes+len(markers)+preparedCount != 0 {
				err = fmt.Errorf("entries=%d firstCopies=%d inputBytes=%d heldBytes=%d markers=%v preparedCount=%d",
					len(e.repos.Entries), e.ingest.CountLiveCommits(), e.env.Memory.Used(), e.repos.BufferedBytes, markers, preparedCount)
			}
		})
		return err
	})
}

func (n *testNetwork) expectFetches(account *testAccount, expectedCommits, expectedExports int) {
	n.t.Helper()
	if commitCount, exportCount := account.getFetchCounts(); commitCount != expectedCommits || exportCount != expectedExports {
		n.t.Errorf("fetched commits %d times and exports %d times, expected %d and %d", commitCount, exportCount, expectedCommits, expectedExports)
	}
}

func (n *testNetwork) expectNeverApplied(events ...*firehose.Commit) {
	n.t.Helper()
	for _, event := range events {
		if slices.ContainsFunc(n.sink.getRepo(event.DID).Changes, func(change repostate.Change) bool { return change.Head.Commit == event.Commit }) {
			n.t.Errorf("commit %s at rev=%s was applied, expected it never to be", event.Commit, event.Rev)
		}
	}
}

// expectAppliedInOrder checks that the sink's last commits are exactly these.
func (n *testNetwork) expectAppliedInOrder(events ...*firehose.Commit) {
	n.t.Helper()
	var actual, expected []ids.TID
	for _, change := range n.sink.getRepo(events[0].DID).Changes {
		if change.Head.Commit != change.Previous.Commit && change.Head.Rev >= events[0].Rev {
			actual = append(actual, change.Head.Rev)
		}
	}
	for _, event := range events {
		expected = append(expected, event.Rev)
	}
	if !slices.Equal(actual, expected) {
		n.t.Errorf("applied revisions %v, expected %v", actual, expected)
	}
}

// failWrites returns a filesystem on which no spool file can be written while isFull.
func failWrites(filesystem vfs.FS, isFull func() bool) vfs.FS {
	return errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && isFull() {
			return syscall.ENOSPC
		}
		return nil
	}))
}
