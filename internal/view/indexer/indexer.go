// Package indexer runs one member of one partition of a view. The partition's state (package
// repostore) is a replicated state machine. Its leader runs the sync engine, so a commit is
// verified once however many members there are, and every member answers fills and serves the
// change feed.
//
// Run owns all goroutines: those of the group and the directory replica, the poller of the leader's
// progress, and, while this member leads, those of one session. Exported methods are safe for
// concurrent use.
package indexer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/sync/hostmembers"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/sync/reposync/auditgateway"
	"mumble.social/mumble/internal/view/indexer/fillcache"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

// Defaults of Config.
const (
	DefaultCacheBytes     = 1 << 30
	DefaultRetentionBytes = 512 << 20
	DefaultRetentionAge   = 24 * time.Hour
)

// unsharedStoreBytes is the part of the store's memory of which the fill cache takes none. It holds the tables
// of recent writes, and the filter and index blocks of about 100 million records.
const unsharedStoreBytes = 1 << 30

// Config configures one member.
type Config struct {
	DirectoryURL     string   // Normalized; required.
	Relays           []string // Normalized. With none, the partition follows the hosts alone.
	DirectoryOptions identity.Options
	// Indexes may differ between members, and from one start to the next.
	Indexes []viewstate.Index
	// Collections must be those that the data directory was created with.
	Collections viewstate.Collections
	// Slots must be those that the data directory was created with.
	Slots ids.SlotRange
	// Standby makes a new partition wait for a split or a move instead of fetching from hosts.
	Standby bool
	// IsInView says that the process is the whole view. Its record in the archive is then the same with and without a secret.
	IsInView bool
	// NamedViews are the normalized URLs of views whose exports stand in for hosts that are down.
	NamedViews []string
	// GatewayURL, if set, is another indexer of the view whose identity barriers and head audit this one shares.
	GatewayURL string
	// CacheBytes is the memory for all caches.
	CacheBytes int64
	// RetentionBytes is how much of the change feed is kept for readers that fall behind.
	RetentionBytes int64
	// RetentionAge also bounds the feed, and thereby how long it has the records of a deleted account.
	RetentionAge time.Duration
	// Replication has the members and their secret. With a secret, the member also serves the
	// internal protocol of package remote to holders of that secret.
	Replication replication.Config
}

// Indexer is one member of a partition. It implements daemon.Service and viewstate.Partition.
type Indexer struct {
	node             *daemon.Node
	config           Config
	schema           *repostore.Schema
	machine          *repostore.Machine
	reader           *repostore.Reader
	group            *replication.Group
	directoryReplica *identity.Replica
	metrics          *metrics
	engineMetrics    *reposync.Metrics
	workers          parallel.Workers
	fillCache        *fillcache.Cache
	retained         retainedStates
	auditGateway     *auditgateway.Gateway
	archive          *archive.Archive // Nil without one.
	viewArchive      *archive.Archive // Has the registry of all partitions. Nil without an archive or a secret.
	archiveName      partitionName
	callers          callerSet
	finalDigests     atomic.Pointer[finalDigests]
	archiveStatus    archiveStatus
	exports          *semaphore.Weighted
	extraFills       *semaphore.Weighted
	// newSnapshot is group.NewBranchedSnapshot, which a test wraps.
	newSnapshot     func() (replication.BranchedSnapshot, error)
	unfetchedClaims unfetchedClaims

	// session is nil unless this member leads.
	session atomic.Pointer[session]
	// isCurrent is set, for the life of the process, once the state is known not to come from an
	// old disk: this member's engine has caught up, or it has caught up with a leader that knows.
	isCurrent atomic.Bool
	// leaderProgress is the latest confirmed report of the group's leader, which may be this member.
	leaderProgress atomic.Pointer[progress]
}

// Open opens the member's data directory and registers its routes.
func Open(node *daemon.Node, config Config) (*Indexer, error) {
	node.GuardDiskSpace()
	metrics := newMetrics(node)
	schema, err := repostore.NewSchema(config.Indexes, metrics.reportExtractFailure)
	if err != nil {
		return nil, err
	}
	config.CacheBytes = cmp.Or(config.CacheBytes, DefaultCacheBytes)
	node.Network.Trust(config.Relays...)
	node.Network.Trust(config.NamedViews...)
	indexer := &Indexer{
		node: node, config: config, schema: schema, reader: repostore.NewReader(schema),
		metrics: metrics, engineMetrics: reposync.NewMetrics(node),
		exports:      semaphore.NewWeighted(remote.MaxExports),
		extraFills:   semaphore.NewWeighted(countExtraFills()),
		auditGateway: auditgateway.NewGateway(node.Network.HTTP(), reposync.DefaultAuditInterval),
	}
	indexer.reader.ExpectsCounts = config.Replication.Secret != "" && !config.IsInView // Every fill then passes the fill cache.
	if node.Archive != nil {
		var part string
		if config.Replication.Secret != "" {
			indexer.viewArchive = openViewArchive(node.Archive, config.Replication.Secret)
		}
		if config.Replication.Secret != "" && !config.IsInView {
			part = config.Slots.String()
		}
		indexer.archiveName = partitionName{node.Role, node.PublicURL, part}
		indexer.archive = node.Archive.OpenService(node.Role, node.PublicURL, part)
		promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "mumble_archive_lag_seconds", Help: "How long the leader has tried to write the partition's position and policies to the archive.",
		}, indexer.archiveStatus.measureLag)
	}
	indexer.workers.AcquireTurn = indexer.acquireWorkerTurn
	groupConfig := config.Replication
	groupConfig.GetBackupOrigin = indexer.getBackupOrigin
	groupConfig.SharedFlags = strings.TrimSpace(fmt.Sprintf("--slots %s %s", config.Slots, config.Collections.String()))
	groupConfig.CommitWorkers, groupConfig.CompactionScheduler = indexer.workers, node.Scheduler
	machineCacheBytes := config.CacheBytes / 8
	indexer.machine = repostore.NewMachine(schema, repostore.Options{
		Workers: indexer.workers, CacheBytes: machineCacheBytes, MemberURL: indexer.getMemberURL(), GetLoggedOffset: func() int64 { return indexer.group.Events().AppendedSeq() },
	})
	groupConfig.CacheBytes = config.CacheBytes/10*7 - machineCacheBytes
	var fillCacheBytes, extraFillCacheBytes int64
	if groupConfig.Secret != "" { // Only then are there remote query nodes.
		fillCacheBytes = config.CacheBytes / 8
		if !config.IsInView { // A cached result takes about 300 bytes, where its rows keep a block of 8 KiB in the store's cache.
			extraFillCacheBytes = max(0, groupConfig.CacheBytes-fillCacheBytes-unsharedStoreBytes) / 3 * 2
		}
		groupConfig.CacheBytes -= fillCacheBytes + extraFillCacheBytes
	}
	groupConfig.RetentionBytes = cmp.Or(config.RetentionBytes, DefaultRetentionBytes)
	groupConfig.RetentionAge = cmp.Or(config.RetentionAge, DefaultRetentionAge)
	groupConfig.TailBytes = min(config.CacheBytes/32, 32<<20)
	groupConfig.TuneStore, groupConfig.UsesBranches, groupConfig.KeyHints = repostore.TuneOptions, true, repostore.GetKeyHints()
	groupConfig.Migrations = []replication.Migration{
		func(tx *replication.Transaction) (isDone bool, _ error) {
			return true, repostore.ReclaimFormat2Deletions(tx.Branched())
		},
		func(tx *replication.Transaction) (isDone bool, _ error) {
			tx.AfterCommit(func() {
				if session := indexer.session.Load(); session != nil {
					signal(session.jobSignal)
				}
			})
			return indexer.machine.MigrateToFormat4(tx.Branched())
		},
		nil, // Format 5 only sets viewstate.Change.HasSpacedTimes.
		nil, // Format 6 only stores bursts, replays and reversed takedowns, for streams.
		nil, // Format 7 adds commands and stores the signatures of heads.
		nil, // Format 8 adds repostore.Update.KeptRevs.
	}
	// Each member derives its catalog by itself, before that. An earlier release must then refuse its store.
	if err := node.MigrateFormat("indexes", nil); err != nil {
		return nil, err
	}
	groupConfig.IsRecomputable = true
	if indexer.group, err = replication.Open(node, groupConfig, stateMachine{indexer.machine, indexer}); err != nil {
		return nil, err
	}
	if _, err = indexer.loadMetadata(indexer.group.Store()); err == nil && !config.Standby {
		_, err = indexer.checkCollections()
	}
	if err == nil {
		indexer.directoryReplica, err = identity.OpenReplica(node, identity.Config{
			DirectoryURL: config.DirectoryURL, Options: config.DirectoryOptions, RelayURLs: config.Relays,
			Slots: config.Slots, GatewayURL: config.GatewayURL, CacheBytes: config.CacheBytes / 6,
		})
	}
	if err != nil {
		return nil, errors.Join(err, indexer.group.Close())
	}
	indexer.fillCache = fillcache.New(indexer.group.Events(), fillCacheBytes, extraFillCacheBytes)
	indexer.newSnapshot = indexer.group.NewBranchedSnapshot
	if config.IsInView {
		indexer.callers.isAdmitted.Store(node.PublicURL, false)
	}
	indexer.registerRoutes()
	return indexer, nil
}

// loadMetadata returns the stored metadata, after checking that it is this partition's.
func (x *Indexer) loadMetadata(reader writeback.Reader) (*repostore.Metadata, error) {
	metadata, err := x.reader.LoadMetadata(reader)
	if err == nil && metadata.ID != 0 && metadata.Slots != x.config.Slots {
		return nil, fmt.Errorf("the stored partition has slots %s, not %s; `mumble partition split` changes slot ranges", metadata.Slots, x.config.Slots)
	}
	return metadata, err
}

// Run implements daemon.Service.
func (x *Indexer) Run(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return x.group.Run(ctx) })
	tasks.Go(func() error { return x.directoryReplica.Run(ctx) })
	tasks.Go(func() error { return hostmembers.Discover(ctx, x.node, x.directoryReplica, x.config.Relays) })
	tasks.Go(func() error { return x.auditGateway.Run(ctx) })
	tasks.Go(func() error { return x.reader.CompactDeletedRanges(ctx, x.group.Store()) })
	tasks.Go(func() error { return x.machine.LoadFilter(ctx, x.group.Store()) })
	tasks.Go(func() error { return x.machine.ReclaimDeferred(ctx, x.group.Store()) })
	tasks.Go(func() error { return x.retained.run(ctx) })
	tasks.Go(func() error { return x.maintainIndexes(ctx) })
	tasks.Go(func() error { return x.maintainText(ctx) })
	tasks.Go(func() error { return x.applyTextRemovals(ctx) })
	tasks.Go(func() error { return x.correctWebIdentities(ctx) })
	tasks.Go(func() error { return x.trackUnfetchedClaims(ctx) })
	tasks.Go(func() error { return x.maintainWithheldKeys(ctx) })
	tasks.Go(func() error { return x.learnDirectoryMembers(ctx) })
	tasks.Go(func() error { return x.group.Lead(ctx, x.leadTerm) })
	if x.config.Replication.Secret != "" {
		tasks.Go(func() error { return x.fillCache.Run(ctx, x.openServedState) })
		tasks.Go(func() error { return x.loadOwners(ctx) })
	}
	if len(x.config.Replication.Members) > 0 {
		reposync.RemoveSpool(x.node)
		tasks.Go(func() error { return x.pollLeaderProgress(ctx) })
		tasks.Go(func() error {
			return reposync.LearnSourceMembers(ctx, x.node.Network, x.directoryReplica, x.config.Relays)
		})
	}
	return tasks.Wait()
}

// Ready returns nil if the member answers every read and can stay current, and otherwise the reason.
func (x *Indexer) Ready() error {
	metadata, err := x.checkServing()
	if err != nil {
		return err
	}
	if names := x.listBuildingIndexes(metadata); len(names) > 0 {
		return fmt.Errorf("building the indexes %s; reads that need none of them are served", strings.Join(names, ", "))
	}
	return x.directoryReplica.CheckDirectory()
}

// checkServing returns an error if the member answers no reads.
func (x *Indexer) checkServing() (*repostore.Metadata, error) {
	if err := x.group.Ready(); err != nil {
		return nil, err
	}
	return x.loadServedMetadata(x.group.Store(), x.isCaughtUp())
}

// getBackupOrigin implements replication.Config.GetBackupOrigin.
func (x *Indexer) getBackupOrigin() (string, error) {
	metadata, err := x.loadMetadata(x.group.Store())
	if err != nil {
		return "", err
	}
	if !metadata.IsPublished {
		return "", x.newUnavailableError("is not built yet")
	}
	if memberURLs, _ := x.ListSuccessorURLs(); len(memberURLs) > 0 { // The metadata has just been read.
		return "", fmt.Errorf("the partition is retired; back up its successors at %v", memberURLs)
	}
	return fmt.Sprintf("partition %d", metadata.ID), nil
}

// isCaughtUp reports whether the state is known to lack nothing that an earlier one had.
func (x *Indexer) isCaughtUp() bool {
	return x.isCurrent.Load() && x.group.Continuity() == replication.StateCurrent
}

// hasFormat7 reports whether every member applies the commands that format 7 added.
func (x *Indexer) hasFormat7() bool { return x.group.FormatVersion() >= 7 }

// openSnapshot returns the current state, and whether the member had caught up before it.
func (x *Indexer) openSnapshot() (snapshot replication.BranchedSnapshot, isCurrent bool, err error) {
	isCurrent = x.isCaughtUp()
	snapshot, err = x.newSnapshot()
	return snapshot, isCurrent, err
}

// loadServedMetadata returns the metadata of a state that may be served. If it may not, the error
// wraps viewstate.ErrUnavailable and the metadata is still returned. isCurrent must have been loaded
// before reader's state was fixed: a snapshot from before the catch-up stays stale after it.
func (x *Indexer) loadServedMetadata(reader writeback.Reader, isCurrent bool) (*repostore.Metadata, error) {
	metadata, err := x.loadMetadata(reader)
	if err != nil {
		return nil, err
	}
	var reason string
	switch {
	case metadata.ID == 0:
		reason = "is starting" + x.describeCatchUp()
	case metadata.Phase == repostore.PhaseStandby:
		reason = "is in phase standby, and waits for `mumble partition split` or `move`; to build it from the hosts instead, " +
			"start its members without --standby and with empty data directories"
	case metadata.Phase != repostore.PhaseActive:
		reason = "is in phase " + string(metadata.Phase)
	case !x.hasOwnCatalog(metadata):
		reason = "is loading its index catalog"
	case !metadata.IsPublished:
		reason = "is being built" + x.describeCatchUp()
	case !isCurrent:
		reason = "is catching up" + x.describeCatchUp()
	default:
		return metadata, nil
	}
	return metadata, x.newUnavailableError(reason)
}

// loadFeedMetadata is loadServedMetadata, except that the feed of a retired partition stays
// readable, because its successors need the end of it.
func (x *Indexer) loadFeedMetadata(reader writeback.Reader, isCurrent bool) (*repostore.Metadata, error) {
	metadata, err := x.loadServedMetadata(reader, isCurrent)
	if metadata != nil && metadata.Phase == repostore.PhaseRetired {
		return metadata, nil
	}
	return metadata, err
}

func (x *Indexer) describeCatchUp() string {
	if err := x.archiveStatus.awaitedErr.Load(); err != nil {
		return ": it needs its position and its takedowns from the archive: " + (*err).Error()
	}
	if engine := x.getEngine(); engine != nil {
		if err := engine.Ready(); err != nil {
			return ": " + err.Error()
		}
	}
	return ""
}

func (x *Indexer) newUnavailableError(reason string) error {
	return fmt.Errorf("%w: the partition of slots %s %s", viewstate.ErrUnavailable, x.config.Slots, reason)
}

// IsLeader implements daemon.Replicated.
func (x *Indexer) IsLeader() bool { return x.group.IsLeader() }

// Drain implements daemon.Drainer.
func (x *Indexer) Drain(ctx context.Context) { x.group.Drain(ctx) }

// Close implements daemon.Service.
func (x *Indexer) Close() error {
	x.writeFinalRecord()
	return errors.Join(x.directoryReplica.Close(), x.group.Close())
}

// stateMachine adapts repostore.Machine to replication.StateMachine.
type stateMachine struct {
	*repostore.Machine
	indexer *Indexer
}

func (m stateMachine) Reload(database pebble.Reader) error {
	return m.Machine.Reload(writeback.WrapReader(database))
}

func (m stateMachine) Apply(tx *replication.Transaction, encoded []byte, local any) (result any, err error) {
	turn := m.indexer.acquireLiveTurn("apply")
	tx.AfterCommit(turn.Release) // A transaction that is not committed stops the member.
	command, isLocal := local.(*repostore.Command)
	if !isLocal {
		if command, err = repostore.DecodeCommand(encoded); err != nil {
			return nil, err
		}
	}
	return m.Machine.Apply(tx.Branched(), command)
}
