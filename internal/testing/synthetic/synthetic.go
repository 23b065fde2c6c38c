// Package synthetic measures one real view at a size that real hosts would take hours to load. The directory, the
// hosts and the relays are synthetic (package server), and derive their data from a seed (package dataset).
//
// Every machine calls Run with the same workload. The view's nodes run as child processes. A machine with hosts is a
// generator: it serves its synthetic nodes in its own process, and sends one share of the traffic. All goroutines of a
// call have exited when it returns.
package synthetic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/reading"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/resources"
	"mumble.social/mumble/internal/testing/loadgen/schedule"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
	"mumble.social/mumble/internal/testing/synthetic/server"
)

const (
	requestTimeout = 10 * time.Second
	// localMemoryFraction bounds the heap of a generator that shares its machine with the view, unless GOMEMLIMIT is set.
	localMemoryFraction = 0.2
)

// Config configures one machine's part of a run.
type Config struct {
	Workload *Workload
	Cluster  cluster.Options
	Machine  string // This machine's element of Cluster.Machines, if there are any.
	Binary   string // Of the view's nodes. Default: this process's own.

	HistoryPath string // Optional.
	Progress    io.Writer
}

// generator is the state of one call of Run on a machine with hosts.
type generator struct {
	*session.Session
	config     Config
	definition *Workload
	share      population.Share
	plan       *cluster.Plan
	peers      *peers
	data       *dataset.Dataset
	hosts      []*server.Host // By index; nil for those of other generators.
	view       *transport.Service
	viewNodes  []cluster.Node
	readers    readerSet
	readMix    population.Sampler // Of mixNames.
	sender     *reading.Sender
	recorded   map[dataset.Account]bool // The accounts in this generator's history; not modified during traffic.
	damage     damageState
	start      time.Time // Of the measured window.
}

// Run executes this machine's part of a workload. A generator returns its evaluated report, which after a failure
// has the figures of the completed phases. Any other machine runs its nodes until ctx is canceled, and returns nil.
func Run(ctx context.Context, config Config) (*report.Report, error) {
	config.Machine = cmp.Or(config.Machine, cluster.LocalMachine)
	plan, err := cluster.NewPlan(config.Workload.Topology, config.Cluster)
	if err != nil {
		return nil, err
	}
	defer plan.Release()
	machines, err := listGeneratorMachines(plan)
	if err != nil {
		return nil, err
	}
	viewPlan := *plan
	viewPlan.Nodes = slices.DeleteFunc(slices.Clone(plan.Nodes), isSynthetic)
	supervisor, err := cluster.StartSupervisor(&viewPlan, cluster.SupervisorConfig{
		Binary: config.Binary, Machine: config.Machine, Logger: slog.New(slog.NewTextHandler(config.Progress, nil)),
	})
	if err != nil {
		return nil, err
	}
	defer supervisor.Close()
	share := population.Share{Index: slices.Index(machines, config.Machine), Count: len(machines)}
	if share.Index < 0 {
		fmt.Fprintf(config.Progress, "running %d nodes of the view in %s until interrupted\n", supervisor.LocalNodeCount(), plan.DataDir)
		<-ctx.Done()
		return nil, nil
	}
	shared := &session.Session{Workload: config.Workload.toSessionWorkload(), Progress: config.Progress}
	result := report.New(shared.Workload, share.String(), resources.DescribeMachine())
	shared.Recorder = report.NewRecorder(result)
	g := &generator{
		Session: shared, config: config, definition: config.Workload, share: share, plan: plan, viewNodes: viewPlan.ListNodes(),
		peers: newPeers(machines, share, config.Workload.Topology.BasePort),
	}
	if err := g.run(ctx); err != nil {
		shared.Recorder.RecordProblem("%v", err)
	}
	result.Evaluate()
	return result, nil
}

func isSynthetic(node *cluster.NodeSpec) bool {
	return node.Role != cluster.RoleIndexer && node.Role != cluster.RoleView
}

// listGeneratorMachines returns the machines of the synthetic nodes, starting with that of the directory.
func listGeneratorMachines(plan *cluster.Plan) (machines []string, err error) {
	for _, node := range plan.Nodes {
		if !isSynthetic(node) || slices.Contains(machines, node.Machine) {
			continue
		}
		isHostOnMachine := func(other *cluster.NodeSpec) bool {
			return other.Role == cluster.RoleHost && other.Machine == node.Machine
		}
		if !slices.ContainsFunc(plan.Nodes, isHostOnMachine) {
			return nil, fmt.Errorf("placement puts %s on %s, which has no host", node.Name, node.Machine)
		}
		machines = append(machines, node.Machine)
	}
	return machines, nil
}

func (g *generator) run(ctx context.Context) (err error) {
	if g.Network, err = transport.NewNetwork(g.plan.ListNodes(), requestTimeout); err != nil {
		return err
	}
	g.view, g.sender = g.Network.Views[0], reading.NewSender(g.Session, model{g})
	g.readMix = population.NewSampler(len(mixNames), func(index int) float64 { return g.definition.Reads.Mix[mixNames[index]] })
	if err := g.CreateHistory(g.config.HistoryPath, g.share, g.plan.ListNodes(), false); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.History.Close()) }()
	ctx, cancel := context.WithCancelCause(ctx)
	services := &serviceGroup{fail: cancel}
	defer services.wait()
	defer cancel(nil)
	if err := g.startServices(ctx, services); err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	// The view needs every generator's hosts until the last generator has checked it.
	defer g.peers.finish(ctx, g.definition.ConvergenceTimeout)
	for _, phase := range []func(context.Context) error{g.prepareTraffic, g.waitForStart, g.runWindow} {
		if err := phase(ctx); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	g.History.Record(history.Event{End: &history.End{Time: history.Now()}})
	return nil
}

// waitForStart sets g.start. The first generator observes the backfill, and the others wait for its decision.
func (g *generator) waitForStart(ctx context.Context) error {
	const startDelay = time.Second
	ctx, cancel := context.WithTimeout(ctx, g.definition.BackfillTimeout)
	defer cancel()
	if g.share.Index == 0 {
		if err := g.observeBackfill(ctx); err != nil {
			return err
		}
		g.peers.announce(eventStart, time.Now().Add(startDelay+g.definition.Warmup).AppendFormat(nil, time.RFC3339Nano))
	}
	text, err := g.peers.waitFor(ctx, 0, eventStart)
	if err != nil {
		return fmt.Errorf("the backfill did not end within backfillTimeout=%v: %w", g.definition.BackfillTimeout, err)
	}
	return g.start.UnmarshalText(text)
}

// runWindow sends the traffic, with the damage and the migration, and then checks the final state.
func (g *generator) runWindow(ctx context.Context) error {
	definition, end := g.definition, g.start.Add(g.definition.Duration)
	g.Recorder.SetWindow(g.start, definition.Duration)
	g.Printf("warming up for %v, then measuring for %v", definition.Warmup, definition.Duration)
	g.damage.isCounting.Store(true)
	if hasMemoryLimit := debug.SetMemoryLimit(-1) < math.MaxInt64; !hasMemoryLimit && g.config.Machine == cluster.LocalMachine {
		defer resources.ReduceCollections(localMemoryFraction)()
	}
	checkCtx, cancel := context.WithDeadline(ctx, end.Add(definition.ConvergenceTimeout))
	defer cancel()
	var tasks sync.WaitGroup
	scheduler := schedule.Scheduler{Seed: definition.Seed, Share: g.share, Start: g.start, Recorder: g.Recorder}
	for index, stream := range g.listStreams() {
		tasks.Go(func() { scheduler.Run(ctx, stream, index) })
	}
	tasks.Go(func() { g.damageRepositories(checkCtx) })
	tasks.Go(func() { g.migrate(checkCtx) })
	tasks.Go(func() { g.PrintProgress(ctx, g.start, end) })
	tasks.Go(func() { resources.RecordOwnUsage(ctx, g.Session, g.start, end) })
	monitor := resources.NewMonitor(g.viewNodes)
	if g.share.Index == 0 {
		tasks.Go(func() { monitor.RecordUsage(ctx, g.Session, g.start, end) })
	}
	tasks.Wait()
	if g.share.Index == 0 && definition.MigrationAt == nil {
		g.checkFollowerCount(checkCtx, "followers")
	}
	err := g.checkFinalState(checkCtx)
	g.recordDamage()
	g.RecordHealthyWindows(g.start)
	if g.share.Index == 0 {
		monitor.RecordCounters(ctx, g.Session)
		g.recordFootprint("final", g.scrapeView(ctx))
	}
	return err
}
