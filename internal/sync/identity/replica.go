package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/diskspace"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/store"
)

const (
	directoryName     = "identities"
	defaultCacheBytes = 64 << 20
	syncInterval      = time.Second
	warningInterval   = 10 * time.Second
)

// Options holds an operator's choices about how a relay or an indexer follows its directory.
type Options struct {
	// MemberURLs are normalized URLs of members of a replicated directory. With them, a node that
	// has never reached the directory does not depend on the member at Config.DirectoryURL.
	MemberURLs []string
	// Standard, if set, replaces barriers with a bounded lag, at one request per second instead of one per commit. It is
	// off because a former key's commits then pass during that lag. Turn it on for a directory with a rate limit.
	// See journal/decisions/standard-directory.md.
	Standard *StandardOptions
	// Bootstrap, if set, is a copy of the log to read first: the normalized URL of a relay or of another server with /export,
	// or a file of its lines. Without Standard it must have the directory's checkpoints.
	Bootstrap string
}

// Config configures a Replica.
type Config struct {
	Options
	DirectoryURL string        // Normalized.
	Slots        ids.SlotRange // The DIDs to keep. The zero value means all of them.
	// GatewayURL, if set, is the normalized URL of a node of the same operator
	// that called ServeGateway. Barriers go through it while it responds.
	GatewayURL string
	// CacheBytes bounds the memory of all caches. An identity takes about 210
	// bytes of seven eighths of it. Default: 64 MiB.
	CacheBytes int64
	// KeepsLog stores the directory's whole signed log, serves it, and registers it with the directory.
	// It requires all slots.
	KeepsLog bool
	// RelayURLs are the normalized URLs of the relays with which checkpoints are compared.
	RelayURLs []string
	// BatchesReads starts reads maxReadInterval apart at any latency, for a node whose urgent output does not wait for a barrier.
	BatchesReads bool
}

// Replica is a validated, persistent copy of the directory's identities.
type Replica struct {
	slots     ids.SlotRange
	keepsLog  bool
	publicURL string
	bootstrap string
	network   *netclient.Client
	disk      *diskspace.Guard // May be nil.
	logger    *slog.Logger
	metrics   *replicaMetrics
	database  *database
	resolver  *Resolver
	barrier   *barrierState
	upstream  *upstream
	tail      *logTail
	alarm     *alarm
	coverage  relayCoverage
	standard  *standardFollower // nil unless Options.Standard is set.

	servedComparisons, forwardedChallenges *semaphore.Weighted

	busyAt atomic.Pointer[time.Time] // When a read last was too large or too slow to overlap with others.

	lastOperationMs atomic.Int64 // When the directory accepted the last operation that this process has merged.

	mergeMutex   sync.Mutex // Serializes writers of database and tail.
	catchUpMutex sync.Mutex // Held while one goroutine pages through a backlog.
	checks       singleflight.Group
	warnings     rate.Sometimes
	recoveries   chan int64 // The end of the log of a directory that may have lost entries.
	fatalErrors  chan error // Holds the first storage failure until Run returns it.
}

// OpenReplica opens the replica in the node's data directory. Barriers complete only while Run runs.
func OpenReplica(node *daemon.Node, config Config) (*Replica, error) {
	if config.DirectoryURL == "" {
		return nil, errors.New("identity mirror needs a DirectoryURL")
	}
	// An earlier release would merge entries without extending the tree. extendTree and completeCopy convert the data.
	if err := node.MigrateFormat(directoryName, nil, nil); err != nil {
		return nil, err
	}
	m := &Replica{
		slots:       cmp.Or(config.Slots, ids.AllSlots),
		keepsLog:    config.KeepsLog,
		publicURL:   node.PublicURL,
		bootstrap:   config.Bootstrap,
		network:     node.Network,
		disk:        node.Disk,
		recoveries:  make(chan int64),
		logger:      node.Logger,
		resolver:    NewResolver(node.Network, config.DirectoryURL),
		barrier:     newBarrierState(config.BatchesReads),
		coverage:    relayCoverage{currentAt: time.Now()},
		warnings:    rate.Sometimes{Interval: warningInterval},
		fatalErrors: make(chan error, 1),

		servedComparisons:   semaphore.NewWeighted(maxServedComparisons),
		forwardedChallenges: semaphore.NewWeighted(maxForwardedChallenges),
	}
	if len(config.MemberURLs) > 0 {
		node.Network.Trust(config.MemberURLs...)
		node.Network.ObserveHeaders(config.DirectoryURL, http.Header{netclient.MembersHeader: {strings.Join(config.MemberURLs, ",")}})
	}
	cacheBytes := cmp.Or(config.CacheBytes, defaultCacheBytes)
	var err error
	if m.alarm, err = openAlarm(node); err != nil {
		return nil, err
	}
	m.database, err = openDatabase(store.Options{
		FS:         node.FS,
		Dir:        node.FS.PathJoin(node.DataDir, directoryName),
		Logger:     node.Logger,
		CacheBytes: cacheBytes / 8,
		Tune:       store.DisableCompression,
		OnFailure:  m.reportStorageError,
	}, m.slots, cacheBytes/8*7)
	if err != nil {
		return nil, err
	}
	if err := m.database.checkRejectedCopy(); err != nil {
		return nil, errors.Join(err, m.database.close())
	}
	m.tail = &logTail{afterSeq: m.Seq()}
	m.metrics = newReplicaMetrics(node.Metrics, m)
	m.upstream = newUpstream(node.Network, config, m.metrics, m.database.getTree)
	if config.Standard != nil {
		m.standard = newStandardFollower(m, node.Network, *config.Standard)
	}
	if m.keepsLog {
		m.serveCopy(node)
	}
	return m, nil
}

// Run follows the directory until ctx is canceled or storage fails.
func (m *Replica) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	defer m.upstream.channels.stop()
	defer m.upstream.quorumReader.stop()
	tasks := append(m.upstream.listProbes(m.database.getAnchor), m.assistRecoveries, m.resolveContradictions)
	follow := m.scheduleReads
	if m.standard != nil {
		follow, tasks = m.standard.poll, append(tasks, m.standard.followStream)
	}
	tasks = append(tasks, func(ctx context.Context) {
		if m.bootstrapFrom(ctx, m.bootstrap) {
			follow(ctx)
		}
	})
	for _, relay := range m.upstream.relayReader.relays {
		tasks = append(tasks, func(ctx context.Context) { m.compareWithRelay(ctx, relay) })
	}
	if m.keepsLog {
		tasks = append(tasks, m.registerPeriodically, m.completeCopy)
	} else if len(m.upstream.relayReader.relays) > 0 {
		tasks = append(tasks, m.fillGaps)
	}
	for _, task := range tasks {
		group.Go(func() error {
			task(ctx)
			return nil
		})
	}
	group.Go(func() error { return m.syncPeriodically(ctx) })
	return group.Wait()
}

// syncPeriodically keeps fsync off the barrier's path for entries that a relay has. Those that a crash loses are read again.
func (m *Replica) syncPeriodically(ctx context.Context) error {
	ticker := time.NewTicker(syncInterval)
	defer ticker.Stop()
	for syncedSeq := m.Seq(); ; {
		select {
		case <-ctx.Done():
			return nil
		case err := <-m.fatalErrors:
			return err
		case <-ticker.C:
		}
		if seq := m.Seq(); seq != syncedSeq {
			if err := m.database.sync(); err != nil {
				return fmt.Errorf("sync the identity mirror: %w", err)
			}
			syncedSeq = seq
		}
	}
}

func (m *Replica) reportStorageError(err error) {
	if err == nil || errors.Is(err, errClosed) {
		return
	}
	select {
	case m.fatalErrors <- err:
	default:
	}
}

// Close releases storage, after Run has returned.
func (m *Replica) Close() error {
	return m.database.close()
}

// Ready returns nil once the replica has caught up with the directory since it was opened.
func (m *Replica) Ready() error {
	status := m.barrier.getStatus()
	if status.completed > 0 {
		return nil
	}
	if status.lastError != nil {
		return fmt.Errorf("identity mirror has not caught up: %w", status.lastError)
	}
	return fmt.Errorf("identity mirror is catching up, at directory seq %d", m.Seq())
}

// CheckDirectory returns an error that wraps ErrDiverged while the directory contradicts this replica.
// No barrier passes then, and unlike an outage that may not end by itself, so /readyz should fail with it.
func (m *Replica) CheckDirectory() error {
	return m.barrier.getStatus().divergence
}

// MayLag reports whether a ticket can pass before a new key is known, so that a valid commit fails verification.
func (m *Replica) MayLag() bool {
	return m.standard != nil
}

// GetBarrierError returns why barriers have failed since the last one that passed, or nil.
func (m *Replica) GetBarrierError() error {
	return m.barrier.getStatus().lastError
}

// Lookup returns an identity from memory or local storage, never from the
// network. A did:web is known once a Ticket has waited for it. A storage
// failure gives false, and ends Run.
func (m *Replica) Lookup(did ids.DID) (Identity, bool) {
	if m.slots != ids.AllSlots && !m.slots.Contains(did.Slot()) {
		return Identity{}, false
	}
	identity, found, err := m.database.getIdentity(did)
	m.reportStorageError(err)
	return identity, found
}

// FormerKeys returns the signing keys of the earlier epochs of did, newest first.
func (m *Replica) FormerKeys(did ids.DID) []signing.PublicKey {
	stored, err := m.database.getRecord(did)
	m.reportStorageError(err)
	var keys []signing.PublicKey
	for _, former := range slices.Backward(stored.formerBindings) {
		if !slices.Contains(keys, former.key) {
			keys = append(keys, former.key)
		}
	}
	return keys
}

// Hosts returns the sorted URLs of the hosts that at least one identity names.
func (m *Replica) Hosts() []string {
	return m.database.hosts.listInUse()
}

// Seq returns the directory sequence number of the last merged entry.
func (m *Replica) Seq() int64 {
	return m.database.getAnchor().Seq
}

// ChangesSince returns the current state of up to limit did:plc identities
// whose last operation follows afterSeq, in sequence order, and the cursor of
// the next call. Fewer than limit results mean that the cursor has reached
// Seq. An identity that changes again moves to the end of the order, so a
// reader is consistent with the directory only at the end.
func (m *Replica) ChangesSince(afterSeq int64, limit int) (identities []Identity, nextSeq int64, err error) {
	identities, nextSeq, err = m.database.listChanges(afterSeq, limit, m.slots)
	m.reportStorageError(err)
	return identities, nextSeq, err
}

// Changed returns a channel that is closed by the next change of an identity.
// Obtain it before calling ChangesSince, so that no change is missed.
func (m *Replica) Changed() <-chan struct{} {
	return m.database.getChangedChannel()
}

// Resolver returns a resolver that uses the same directory and network.
func (m *Replica) Resolver() *Resolver {
	return m.resolver
}
