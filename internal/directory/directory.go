// Package directory is a did:plc server on a replicated state machine.
//
// Signatures of concurrent requests are verified in batches, and the state machine
// applies the ordering rules one operation at a time. Every read is
// linearizable, which the identity barrier of relays and views depends on.
package directory

import (
	"context"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/storage/replication"
)

// Config configures a Directory. The zero value is a group of one member.
type Config struct {
	Replication replication.Config
	// DisableRateLimits suits a private network, whose load comes from few addresses.
	DisableRateLimits bool
}

// Directory is one member of a directory service.
type Directory struct {
	*replication.Group
	node        *daemon.Node
	machine     *machine
	clock       *clock
	signers     signerFinder
	submissions *prometheus.CounterVec
	subscribers atomic.Int64
	// submissionLimiter is nil if rate limits are disabled.
	submissionLimiter *ratelimit.Limiter
}

// Open opens the member's storage and registers its routes.
func Open(node *daemon.Node, config Config) (*Directory, error) {
	d := &Directory{node: node, machine: newMachine(), clock: newClock(node.Now), signers: signerFinder{make(chan signerRequest)}}
	if !config.DisableRateLimits {
		d.submissionLimiter = ratelimit.New(submissionPolicy)
	}
	var err error
	if d.Group, err = replication.Open(node, config.Replication, d.machine); err != nil {
		return nil, err
	}
	d.submissions = promauto.With(node.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "mumble_directory_submissions_total", Help: "Operations submitted to this member as leader.",
	}, []string{"result"})

	router := node.Router
	router.HandleFunc("POST /{did}", d.ForwardToLeader(d.serveSubmission))
	router.HandleFunc("GET /{did}", d.serveDocument)
	router.HandleFunc("GET /{did}/data", d.serveData)
	router.HandleFunc("GET /{did}/log", d.serveLog)
	router.HandleFunc("GET /{did}/log/last", d.serveLastOperation)
	router.HandleFunc("GET /{did}/log/audit", d.serveAuditLog)
	router.HandleFunc("GET /export", d.serveExport)
	router.HandleFunc("GET /export/updates", d.serveUpdates)
	router.HandleFunc("GET /export/stream", d.serveStream)
	return d, nil
}

// Run implements daemon.Service.
func (d *Directory) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var tasks errgroup.Group
	tasks.Go(func() error { return d.signers.run(ctx) })
	tasks.Go(func() error {
		defer cancel()
		return d.Group.Run(ctx)
	})
	return tasks.Wait()
}

// readLatest calls read with a state that includes every operation acknowledged before the call.
func (d *Directory) readLatest(ctx context.Context, read func(state) error) error {
	if err := d.ReadBarrier(ctx); err != nil {
		return err
	}
	return d.readLocal(read)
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
