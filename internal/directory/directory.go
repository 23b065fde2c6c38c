// Package directory is a did:plc server on a replicated state machine.
//
// Signatures of concurrent requests are verified in batches, and the state machine
// applies the ordering rules one operation at a time. Every read is
// linearizable, which the identity barrier of relays and views depends on.
// An operation is applied only once it is archived, so a restore loses none that
// anyone has seen. The log is a Merkle tree with signed checkpoints, so without
// an archive the directory can take lost entries back from the relays' copies.
package directory

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/hostmembers"
)

// Config configures a Directory. The zero value is a group of one member.
type Config struct {
	Replication replication.Config
	// DisableRateLimits suits a private network, whose load comes from few addresses.
	DisableRateLimits bool
	// RateLimits replaces policies of DefaultRateLimits.
	RateLimits ratelimit.Policies
	// RelayURLs are the normalized URLs of relays that keep a copy of the log. If there are any, no other can register.
	RelayURLs []string
	// RegisteredCopyTimeout is how long a recovery that follows no restore or rebuild waits, without progress, for the
	// relays that have registered themselves. Anyone can register one. Default: 30 s.
	RegisteredCopyTimeout time.Duration
	// RebuildKey becomes the key of a state that has none, which then catches up from RelayURLs before it answers.
	RebuildKey *plc.CheckpointSigner
	// LocalWitnesses lets a barrier ask only the nearest member. Across three sites that lowers freshness p99 from 380 to
	// 295 ms, and a site that is cut off keeps applying commits. It is off because one absent member then stops every
	// migration and key rotation. Turn it on if that is acceptable. See journal/decisions/barrier-candidates.md.
	LocalWitnesses bool
}

// Directory is one member of a directory service.
type Directory struct {
	*replication.Group
	node         *daemon.Node
	config       Config
	machine      *machine
	clock        *clock
	timestamps   timestampOrder
	exportByTime xrpc.HandlerFunc
	signers      signerFinder
	submissions  *prometheus.CounterVec
	// channelMemory has the large pages that export channels are sending.
	channelMemory *scheduler.Budget
	// submissionLimiter is nil if rate limits are disabled.
	submissionLimiter *ratelimit.Limiter

	isClockConfirmed atomic.Bool // By a relay.

	lastCheckpoint atomic.Pointer[plc.Checkpoint]
	lastPage       atomic.Pointer[localPage]
	witnessError   atomic.Pointer[error] // Of this leader's last poll of the witnesses.
	recovery       recoveryProgress
	restoreMutex   sync.Mutex // Held from the verification of restored entries until they are applied.
}

// Open opens the member's storage and registers its routes.
func Open(node *daemon.Node, config Config) (*Directory, error) {
	config.Replication.Migrations = migrations
	config.Replication.ArchivesLog, config.Replication.WaitsForArchive = true, true
	node.GuardDiskSpace()
	return openMember(node, config)
}

var migrations = []replication.Migration{buildTree, nil} // The second step starts the archive.

// NewRestoreOption lets one call of replication.RestoreArchive apply a directory's log.
func NewRestoreOption() replication.RestoreOption {
	return replication.WithStateMachine(replication.Config{Migrations: migrations}, newMachine())
}

func openMember(node *daemon.Node, config Config) (*Directory, error) {
	if config.RebuildKey != nil && len(config.RelayURLs) == 0 {
		return nil, errors.New("a rebuild needs the URL of at least one relay")
	}
	d := &Directory{
		node: node, config: config, machine: newMachine(), clock: newClock(node.Now), signers: signerFinder{make(chan signerRequest)},
		recovery: recoveryProgress{awaited: make(map[string]string)},
	}
	config.Replication.GetBackupOrigin = d.getBackupOrigin
	config.Replication.AnswersWithoutQuorum = d.hasWitnesses
	if config.RebuildKey == nil {
		config.Replication.CheckIsNew = func(ctx context.Context) error { return d.waitWhileRelayHasKey(ctx, true) }
	}
	node.Network.Trust(config.RelayURLs...)
	if !config.DisableRateLimits {
		d.submissionLimiter = ratelimit.New(cmp.Or(config.RateLimits[submissionPolicyID], DefaultRateLimits[submissionPolicyID]))
	}
	var err error
	if d.Group, err = replication.Open(node, config.Replication, d.machine); err != nil {
		return nil, err
	}
	d.SetDiskCheck(d.hasLongerCopy)
	d.ForwardReadsWhileFull()
	d.submissions = promauto.With(node.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "mumble_directory_submissions_total", Help: "Operations submitted to this member as leader.",
	}, []string{"result"})

	d.exportByTime = d.ForwardToLeader(d.serveExportByTime)
	router := node.Router
	d.channelMemory = node.Memory.NewShare()
	withTurns := func(handler xrpc.HandlerFunc) xrpc.HandlerFunc { return clientlimit.WithTurns(node.Scheduler, handler) }
	router.HandleFunc("POST /{did}", d.ForwardToLeader(d.serveSubmission))
	router.HandleFunc("GET /{did}", d.serveDocument)
	router.HandleFunc("GET /{did}/data", d.serveData)
	router.HandleFunc("GET /{did}/log", withTurns(d.serveLog))
	router.HandleFunc("GET /{did}/log/last", d.serveLastOperation)
	router.HandleFunc("GET /{did}/log/audit", withTurns(d.serveAuditLog))
	router.HandleFunc("GET /export", withTurns(d.serveExport))
	router.HandleFunc("GET /export/updates", withTurns(d.serveUpdates))
	router.HandleFunc("GET /export/stream", clientlimit.LimitConcurrency("subscriptions", maxSubscribers, clientlimit.ListAddress)(withTurns(d.serveStream)))
	d.registerIncarnations(router)
	hostmembers.ServeOnDirectory(router, node.Now, d.ForwardToLeader)
	router.HandleFunc("GET /checkpoint", d.serveCheckpoint)
	router.HandleFunc("GET /checkpoint/frontier", d.serveFrontier)
	router.HandleFunc("GET /checkpoint/proof", d.servePrefixProof)
	router.HandleFunc("POST /copies", d.ForwardToLeader(d.serveRegistration))
	router.HandleFunc("POST /copies/entries", d.ForwardToLeader(withTurns(d.serveReturnedEntries)))
	router.Query(ListCopiesNSID, d.ServeAdminOnLeader(d.serveCopyList))
	router.Procedure(RemoveCopyNSID, d.ServeAdminOnLeader(d.serveCopyRemoval))
	return d, nil
}

// Ready implements daemon.Service.
func (d *Directory) Ready() error {
	err := d.Group.Ready()
	if errors.Is(err, replication.ErrRegistering) && (d.mayBeNew() || d.recovery.keyConflict.Load() != nil) {
		err = nil // The registration waits for the relays.
	}
	if err != nil || d.mayBeNew() || d.isCurrent() {
		return err
	}
	return d.newRecoveringError()
}

// Run implements daemon.Service.
func (d *Directory) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return d.Lead(ctx, d.lead) })
	tasks.Go(func() error { return d.watchRelayKeys(ctx) })
	tasks.Go(func() error { return d.exportKey(ctx) })
	tasks.Go(func() error { return d.signers.run(ctx) })
	tasks.Go(func() error {
		defer cancel()
		return d.Group.Run(ctx)
	})
	return tasks.Wait()
}

// getBackupOrigin implements replication.Config.GetBackupOrigin. An unsigned log has no origin.
func (d *Directory) getBackupOrigin() (string, error) {
	if !d.isCurrent() {
		return "", d.newRecoveringError()
	}
	if signer := d.machine.signer.Load(); signer != nil {
		return "directory " + string(signer.Key), nil
	}
	return "", nil
}

// readLatest calls read with a state that includes every operation acknowledged before the call.
func (d *Directory) readLatest(ctx context.Context, read func(state) error) error {
	if err := d.waitUntilLatest(ctx); err != nil {
		return err
	}
	return d.readLocal(read)
}

// waitUntilLatest returns once this member has every operation acknowledged before the call.
func (d *Directory) waitUntilLatest(ctx context.Context) error {
	for {
		if err := d.waitUntilCurrent(ctx, maxRecoveryWait); err != nil {
			return err
		}
		// A member with an empty disk learns of a rebuild only during the barrier.
		if err := d.ReadBarrier(ctx); err != nil {
			return err
		}
		if d.isCurrent() {
			return d.CheckNotReplaced(ctx)
		}
	}
}

// readLocal calls read with a consistent state of this member, which may lag.
func (d *Directory) readLocal(read func(state) error) error {
	snapshot, err := d.NewSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return read(state{snapshot})
}
