package reposync

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/delivery"
	"mumble.social/mumble/internal/sync/reposync/peer"
)

var overloadSeedCount = flag.Uint64("overload-seeds", 2, "number of seeds for each scenario of TestEngineInVirtualTime")

const (
	virtualProcessorCount = 1
	virtualRecordCost     = time.Millisecond // The sink stores 1,000 records or commits a second.
	virtualWriteInterval  = 100 * time.Millisecond
	virtualAccountCount   = 40
)

// overloadSimulation is a view's Engine with a slow sink, distant peers and steady writes. The seed selects the
// writers, the damage and the relays that announce large commits; goroutine scheduling is not deterministic.
type overloadSimulation struct {
	hasFullDisk atomic.Bool
	*testNetwork
	network    *virtualNetwork
	directory  *virtualDirectory
	random     *rand.Rand
	engine     *Engine
	stop       func()
	recordCost time.Duration
	filesystem vfs.FS // That of every engine's node.
	// isReplicated clears Config.RetainsSpool, as an indexer with --member does.
	isReplicated  bool
	relayHostname string // Default: localhost.
	// users write steadily, and subjects only as a scenario directs.
	users, subjects []*hostedRepo
	// relay publishes an event. A scenario replaces it to delay or lose events.
	relay func(...firehose.Event)
	// issuedAt holds the users' commits that are not stored yet. memorySink.mu guards it and maxDelay.
	issuedAt map[cid.CID]time.Time
	maxDelay time.Duration
}

func newOverloadSimulation(t *testing.T, seed uint64, options ...func(*overloadSimulation)) *overloadSimulation {
	s := &overloadSimulation{
		testNetwork: &testNetwork{t: t, sink: newMemorySink(true)}, network: &virtualNetwork{},
		directory: &virtualDirectory{identities: make(map[ids.DID]identity.Identity)},
		random:    rand.New(rand.NewPCG(seed, 0)), issuedAt: make(map[cid.CID]time.Time), recordCost: virtualRecordCost, filesystem: vfs.NewMem(),
	}
	for _, applyOption := range options {
		applyOption(s)
	}
	s.relay, s.sink.beforeStore = s.publish, s.delayBatch
	s.network.bytesPerSecond.Store(20 << 20)
	var handler http.Handler
	var listedHosts []map[string]any
	for i := range s.hosts {
		s.hosts[i], handler = newMockHost(false)
		s.hosts[i].url = s.network.serve(handler)
		listedHosts = append(listedHosts, map[string]any{"hostname": netclient.Hostname(s.hosts[i].url), "seq": 1})
	}
	for i := range s.relays {
		s.relays[i], handler = newMockRelay()
		s.relays[i].hasExtensions, s.relays[i].hosts, s.relays[i].announces = true, listedHosts, seed%2 == 1 || seed%4 == 2 && i == 0
		s.relays[i].url = s.network.serveAt(cmp.Or(s.relayHostname, "localhost"), handler)
	}
	for i := range 2 * virtualAccountCount {
		s.users = append(s.users, s.addAccount(s.hosts[i%len(s.hosts)]))
	}
	s.users, s.subjects = s.users[:virtualAccountCount], s.users[virtualAccountCount:]
	s.startEngine(false)
	t.Cleanup(s.network.close)
	t.Cleanup(func() { s.stop() })
	s.waitUntilReady()
	s.write(2 * delivery.DefaultDeliveryTimeout)
	s.expectFreshness(delivery.FreshnessTarget / 4)
	for _, h := range s.hosts {
		h.update(func() { clear(h.exportFetches) })
	}
	return s
}

func (s *overloadSimulation) addAccount(h *mockHost) *hostedRepo {
	account := h.addRepo(repotest.NewNamed(fmt.Sprint(s.random.Uint64())))
	s.directory.add(identity.Identity{DID: account.DID, Epoch: cid.SumCBOR(nil), SigningKey: account.Key.Public(), Host: h.url})
	account.commit(newPost())
	return account
}

func (s *overloadSimulation) startEngine(isSinkCurrent bool) {
	node := s.network.newNode()
	config := Config{Role: repostate.RoleView, Replica: &identity.Replica{}, Metrics: NewMetrics(node), Slots: ids.AllSlots, CacheBytes: 1 << 20, Relays: []string{s.relays[0].url, s.relays[1].url}, IsSinkCurrent: isSinkCurrent}
	config.NamedViews, config.KnownHosts, config.Selection = s.config.NamedViews, s.config.KnownHosts, s.config.Selection
	config.BeginFetch = s.config.BeginFetch
	node.FS, config.RetainsSpool = failWrites(s.filesystem, s.hasFullDisk.Load), !s.isReplicated
	node.Disk = diskspace.NewGuard(node.FS, node.DataDir, node.Logger)
	engine, err := NewEngine(node, config, memoryRecordSink{s.sink})
	if err != nil {
		s.t.Fatal(err)
	}
	s.runEngine(node, engine)
}

func (s *overloadSimulation) runEngine(node *daemon.Node, engine *Engine) {
	engine.env.Identities, engine.env.ProcessorCount = s.directory, virtualProcessorCount
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- engine.Run(ctx) }()
	s.engine, s.stop = engine, sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			s.t.Errorf("Engine.Run() error = %v", err)
		}
		node.Network.Close()
	})
}

func (s *overloadSimulation) waitUntilReady() {
	s.t.Helper()
	daemontest.WaitUntil(s.t, "the engine is ready", s.engine.Ready)
}

// delayBatch is the sink's processor.
func (s *overloadSimulation) delayBatch(ctx context.Context, batch *repostate.Batch) error {
	recordCount := 0
	for _, change := range batch.Changes {
		recordCount += 1 + len(change.Ops)
	}
	err := syncutil.Sleep(ctx, time.Duration(recordCount)*s.recordCost, nil)
	s.sink.update(func() {
		for _, change := range batch.Changes {
			if issuedAt, found := s.issuedAt[change.Head.Commit]; found && err == nil {
				s.maxDelay = max(s.maxDelay, time.Since(issuedAt))
				delete(s.issuedAt, change.Head.Commit)
			}
		}
	})
	return err
}

// write lets duration pass while the users write.
func (s *overloadSimulation) write(duration time.Duration) {
	for range duration / virtualWriteInterval {
		event := s.users[s.random.IntN(1+s.random.IntN(len(s.users)))].commit(newPost())
		s.sink.update(func() { s.issuedAt[event.Commit] = time.Now() })
		s.relay(event)
		time.Sleep(virtualWriteInterval)
	}
}

// publishBulk publishes commitCount commits of 200 operations for each account, and returns the time that the sink needs for them.
func (s *overloadSimulation) publishBulk(accounts []*hostedRepo, commitCount int) time.Duration {
	for round := range commitCount {
		for _, account := range accounts {
			s.relay(account.commit(newBulkWrites(round)...))
		}
	}
	return time.Duration(len(accounts)*commitCount*(1+firehose.MaxOps)) * virtualRecordCost
}

func newBulkWrites(round int) []repo.Write {
	writes := make([]repo.Write, firehose.MaxOps)
	for i := range writes {
		writes[i] = repotest.Put(fmt.Sprintf("app.bsky.feed.post/bulk%d", i), map[string]any{"text": fmt.Sprint(round, i)})
	}
	return writes
}

// expectFreshness checks the users' commits since the last call of it or of ignoreDelays.
func (s *overloadSimulation) expectFreshness(limit time.Duration) {
	s.t.Helper()
	time.Sleep(limit)
	s.sink.update(func() {
		if s.maxDelay > limit || len(s.issuedAt) > 0 {
			s.t.Errorf("the users' commits took up to %s and %d are missing, expected at most %s", s.maxDelay, len(s.issuedAt), limit)
		}
	})
	s.ignoreDelays()
}

func (s *overloadSimulation) ignoreDelays() {
	s.sink.update(func() {
		s.maxDelay = 0
		clear(s.issuedAt)
	})
}

func (s *overloadSimulation) expectStored(accounts ...*hostedRepo) {
	s.t.Helper()
	for _, account := range accounts {
		if head, _ := s.sink.LoadHead(account.DID); head.Commit != account.Head.CID || head.State != repostate.Synchronized {
			s.t.Fatalf("head has rev=%s and state=%s, expected rev=%s", head.Rev, head.State, account.Head.Commit.Rev)
		}
	}
}

// expectOnlyFetched checks that the content of each damaged repository was fetched once, and that of no other.
func (s *overloadSimulation) expectOnlyFetched(damaged ...*hostedRepo) {
	s.t.Helper()
	for _, account := range slices.Concat(s.users, s.subjects) {
		commitCount, exportCount := account.getFetchCounts()
		if isDamaged := slices.Contains(damaged, account); exportCount > 0 || commitCount > 1 || (commitCount == 1) != isDamaged {
			s.t.Fatalf("%d fetches of commits and %d of exports for a repository with isDamaged=%t", commitCount, exportCount, isDamaged)
		}
	}
}

func (s *overloadSimulation) expectStaleness(minAge, maxAge time.Duration, cause string) {
	s.t.Helper()
	if actual := s.engine.GetStaleness(); actual.Age < minAge || actual.Age > maxAge || actual.Cause != cause {
		s.t.Errorf("GetStaleness() = %+v, expected cause %q and an age of %s to %s", actual, cause, minAge, maxAge)
	}
}

func (s *overloadSimulation) expectRecovery() {
	s.t.Helper()
	s.ignoreDelays()
	s.write(3 * delivery.DefaultDeliveryTimeout)
	s.expectStaleness(0, delivery.FreshnessTarget, CauseNone)
	s.expectFreshness(delivery.FreshnessTarget)
	if count := readCounter(s.engine.env.Metrics.Demotions.WithLabelValues(peer.ReasonOmittedCommits)); count > 0 {
		s.t.Errorf("%d honest relays were demoted", count)
	}
}

// holdEvents makes the relays publish nothing until the result is called.
func (s *overloadSimulation) holdEvents() (takeHeld func() []firehose.Event) {
	var held []firehose.Event
	s.relay = func(events ...firehose.Event) { held = append(held, events...) }
	return func() []firehose.Event {
		s.relay = s.publish
		return held
	}
}

// slowRelays makes the relays publish one event for every slowdown new ones, until the result is called.
func (s *overloadSimulation) slowRelays(slowdown int) (takeBacklog func() []firehose.Event) {
	var issued []firehose.Event
	s.relay = func(events ...firehose.Event) {
		if issued = append(issued, events...); len(issued)%slowdown == 0 {
			s.publish(issued[len(issued)/slowdown-1])
		}
	}
	return func() []firehose.Event {
		s.relay = s.publish
		return issued[len(issued)/slowdown:]
	}
}
