// Package loadgen runs a benchmark: it starts or joins a network, loads a population, sends open-loop traffic
// through public interfaces only, injects faults, checks every answer and reports.
//
// This package orders the phases, which its subpackages implement. Run returns once every goroutine and process
// that it started has ended.
package loadgen

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/fault"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/loader"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/resources"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/subscriber"
	"mumble.social/mumble/internal/testing/loadgen/traffic"
	"mumble.social/mumble/internal/testing/loadgen/transport"
	"mumble.social/mumble/internal/testing/loadgen/verify"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

// Config describes one load generator's part in a run.
type Config struct {
	Workload *workload.Workload
	// ClusterPath is the cluster.json of a running network. If it is empty, Run starts the workload's topology.
	ClusterPath string
	// Binary and DataDir apply to a started topology. Defaults: this program, and a temporary directory.
	Binary, DataDir string
	HistoryPath     string
	// PopulationPath is a file to which the loaded population is saved, or from which it is resumed if it exists.
	PopulationPath string
	Share          population.Share // Default: everything.
	// Site, if set, makes readers use only the query nodes in that site of the topology.
	Site string
	// RunID is the same in all shares of a run, and new on the network. Default: random.
	RunID    string
	Progress io.Writer
	// OnConnected, if set, receives the nodes before the population is loaded.
	OnConnected func([]cluster.Node) error
	// OwnsProcess lets Run set the garbage collector's target and GOMAXPROCS.
	OwnsProcess bool
}

var runIDPattern = regexp.MustCompile(`^[a-z][a-z0-9]{0,7}$`)

// Validate rejects combinations of settings that cannot work.
func (c Config) Validate() error {
	switch {
	case c.RunID != "" && !runIDPattern.MatchString(c.RunID):
		return fmt.Errorf("--run-id is %q, expected a lower-case letter and up to 7 more letters or digits", c.RunID)
	case c.Share.Count > 1 && (c.RunID == "" || c.ClusterPath == ""):
		return errors.New("--share needs --cluster, and a --run-id that is the same in every share")
	case c.ClusterPath != "" && (c.Binary != "" || c.DataDir != ""):
		return errors.New("--binary and --data-dir apply to a network that the benchmark starts, not to --cluster")
	case c.PopulationPath != "" && c.ClusterPath == "" && c.DataDir == "":
		return errors.New("--population needs --cluster or --data-dir, because a temporary network is deleted")
	case c.PopulationPath != "" && c.Workload.Population.LoadTimeLimit > 0:
		return errors.New("--population cannot save a population with a loadTimeLimit, whose size varies")
	}
	return nil
}

// run is the state of one call of Run.
type run struct {
	*session.Session
	config      Config
	manifest    cluster.Manifest
	local       *localNetwork // Nil if the network was already running.
	generator   *traffic.Generator
	subscribers *subscriber.Group
	monitor     *resources.Monitor
	injector    *fault.Injector // Nil if the workload has no faults.
	warmupStart time.Time
}

// Run executes a workload and returns its evaluated report. An error means that the run could not be completed;
// wrong answers and missed thresholds are in the report.
func Run(ctx context.Context, config Config) (_ *report.Report, err error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config.Share = cmp.Or(config.Share, population.WholeShare)
	config.RunID = cmp.Or(config.RunID, "b"+strings.ToLower(rand.Text()[:6]))
	result := report.New(config.Workload, config.Share.String(), resources.DescribeMachine())
	r := &run{config: config, Session: &session.Session{Workload: config.Workload, Recorder: report.NewRecorder(result), Progress: config.Progress, Password: rand.Text()}}

	defer func() {
		r.subscribers.Stop()
		err = errors.Join(err, r.History.Close(), r.closeNetwork())
	}()
	for _, phase := range []func(context.Context) error{r.connect, r.buildModel, r.prepare, r.sendTraffic, r.finish} {
		if err := phase(ctx); err != nil {
			r.local.printLogs(r.Session)
			return nil, err
		}
	}
	if result.Evaluate(); !result.Passed {
		r.local.printLogs(r.Session)
	}
	return result, nil
}

func (r *run) connect(ctx context.Context) (err error) {
	if r.config.ClusterPath != "" {
		err = r.joinNetwork()
	} else {
		err = r.startNetwork(ctx)
	}
	if err != nil {
		return err
	}
	isTakedown := func(event workload.Event) bool {
		return event.Purge != nil && event.Purge.Mode == workload.PurgeTakedown
	}
	if r.injector != nil || slices.ContainsFunc(r.Workload.Events, isTakedown) {
		if r.AdminToken, err = r.manifest.ReadAdminToken(); err != nil {
			return fmt.Errorf("faults and takedowns need the adminTokenFile of the cluster file: %w", err)
		}
	}
	nodes := r.manifest.Nodes
	if r.injector != nil {
		nodes = r.injector.Bypass(nodes)
	}
	if r.config.OnConnected != nil {
		if err := r.config.OnConnected(nodes); err != nil {
			return err
		}
	}
	if r.Network, err = transport.NewNetwork(nodes, r.Workload.RequestTimeout); err != nil {
		return err
	}
	r.Network.SetShareCount(r.config.Share.Count)
	if r.Workload.PreferLeaders {
		r.Network.PreferLeaders()
	}
	if r.config.Site == "" {
		return nil
	}
	return r.Network.SetSite(r.config.Site)
}

func (r *run) joinNetwork() (err error) {
	if r.manifest, err = cluster.ReadManifest(r.config.ClusterPath); err != nil || len(r.Workload.ListFaults()) == 0 {
		return err
	}
	tools, err := fault.Attach(r.Workload, r.manifest.Nodes)
	if err == nil {
		r.injector = &fault.Injector{Session: r.Session, Installation: tools}
	}
	return err
}

func (r *run) startNetwork(ctx context.Context) (err error) {
	r.local = &localNetwork{}
	if r.manifest, err = r.local.start(ctx, r.config, r.Session); err == nil && r.local.tools != nil {
		r.injector = &fault.Injector{Session: r.Session, Installation: r.local.tools, Supervisor: r.local.supervisor}
	}
	return err
}

func (r *run) closeNetwork() error {
	if r.local == nil && r.injector != nil {
		return r.injector.Close()
	}
	return r.local.close()
}

func (r *run) buildModel(context.Context) (err error) {
	if r.Population, err = population.New(r.Workload, r.config.Share, len(r.Network.Hosts)); err != nil {
		return err
	}
	_, statErr := os.Stat(r.config.PopulationPath)
	r.Population.Reused = statErr == nil
	return r.CreateHistory(r.config.HistoryPath, r.config.Share, r.manifest.Nodes, r.Population.Reused)
}

// prepare loads the population and waits until every view has it.
func (r *run) prepare(ctx context.Context) (err error) {
	started := time.Now()
	rendezvous := loader.NewRendezvous(r.Session, r.config.RunID)
	accountLoader := &loader.Loader{Session: r.Session, RunID: r.config.RunID, StatePath: r.config.PopulationPath, Rendezvous: rendezvous}
	if r.injector != nil {
		accountLoader.RecoveryKey = r.injector.RecoveryKey.Public().DIDKey()
	}
	if err := accountLoader.Load(ctx); err != nil {
		return err
	}
	owned, records := slices.Collect(r.Population.Owned()), r.Population.CountOwnedRecords()
	r.Recorder.Add("accounts", float64(len(owned)))
	r.Recorder.Add("records_loaded", float64(records))

	if err := accountLoader.ExcludeLostViews(ctx); err != nil {
		return err
	}
	if r.generator, err = traffic.Prepare(ctx, r.Session); err != nil {
		return err
	}

	// The backlog grows with the population, and so does the time allowed for it.
	const slowestRecordsPerSecond = 10_000
	backlogTime := time.Duration(records*r.config.Share.Count/slowestRecordsPerSecond) * time.Second
	waitCtx, cancel := context.WithTimeout(ctx, r.Workload.Checks.ConvergenceTimeout+backlogTime)
	defer cancel()
	if err := r.WaitForHeads(waitCtx, "waiting for the views", owned); err != nil {
		return fmt.Errorf("the views did not index the population: %w", err)
	}
	r.Recorder.Raise("prepare_ms", report.Milliseconds(time.Since(started)))
	r.warmupStart, err = rendezvous.AgreeOnStart(ctx)
	return err
}

// sendTraffic runs the warm-up and the measured window.
func (r *run) sendTraffic(ctx context.Context) error {
	start := r.warmupStart.Add(r.Workload.Warmup)
	end := start.Add(r.Workload.Duration)
	r.Recorder.SetWindow(start, r.Workload.Duration)
	r.Printf("warming up for %v, then measuring for %v from %s (Unix time %.3f)",
		r.Workload.Warmup, r.Workload.Duration, start.Format(time.RFC3339Nano), float64(start.UnixMilli())/1000)

	if r.config.OwnsProcess {
		defer tuneRuntime(r.Workload, r.config.Share)()
	}
	r.subscribers = subscriber.Start(ctx, r.Session)
	var tasks sync.WaitGroup
	tasks.Go(func() { r.generator.Run(ctx, start) })
	tasks.Go(func() { r.PrintProgress(ctx, start, end) })
	for _, note := range r.Workload.Notes {
		tasks.Go(func() {
			if syncutil.Sleep(ctx, time.Until(start.Add(note.At)), nil) == nil {
				r.Printf("%s", note.Text)
			}
		})
	}
	tasks.Go(func() { resources.RecordOwnUsage(ctx, r.Session, start, end) })
	if r.injector != nil {
		r.injector.Generator = r.generator
		tasks.Go(func() { r.injector.Run(ctx, start) })
	}
	r.monitor = resources.NewMonitor(selectMonitoredNodes(r.Network.Nodes, r.config.Share))
	tasks.Go(func() { r.monitor.RecordUsage(ctx, r.Session, start, end) })
	if relays := (cluster.Manifest{Nodes: r.Network.Nodes}).SelectRole(cluster.RoleRelay); len(relays) > 0 && r.config.Share.Index == 0 {
		tasks.Go(func() {
			r.Recorder.Raise("frame_mean_bytes", resources.MeasureFrameSize(ctx, relays[0].URL, start, end))
		})
	}
	tasks.Wait()
	return ctx.Err()
}

// selectMonitoredNodes divides the services among the shares, so that none reads the metrics of a thousand nodes.
func selectMonitoredNodes(nodes []cluster.Node, share population.Share) (selected []cluster.Node) {
	serviceIndexes := map[string]int{}
	for _, node := range nodes {
		if _, isKnown := serviceIndexes[node.Service]; !isKnown {
			serviceIndexes[node.Service] = len(serviceIndexes)
		}
		if serviceIndexes[node.Service]%share.Count == share.Index {
			selected = append(selected, node)
		}
	}
	return selected
}

func (r *run) finish(ctx context.Context) error {
	checkCtx, cancel := context.WithTimeout(ctx, r.Workload.Checks.ConvergenceTimeout)
	defer cancel()
	if err := verify.CheckConvergence(checkCtx, r.Session); ctx.Err() != nil {
		return ctx.Err()
	} else if err != nil {
		r.Recorder.RecordProblem("no convergence within %v: %v", r.Workload.Checks.ConvergenceTimeout, err)
	} else if err := verify.CheckRemainingViews(ctx, r.Session); err != nil {
		r.Recorder.RecordProblem("no convergence in the remaining views: %v", err)
	}
	if err := r.subscribers.WaitForHeads(checkCtx); err != nil {
		r.Recorder.RecordProblem("no convergence within %v: %v", r.Workload.Checks.ConvergenceTimeout, err)
	}
	r.subscribers.Stop()
	r.monitor.RecordCounters(ctx, r.Session)
	if r.injector != nil {
		r.injector.RecordDamage()
	}
	r.RecordHealthyWindows(r.warmupStart.Add(r.Workload.Warmup))
	r.local.recordUnexpectedExits(r.Recorder)
	r.History.Record(history.Event{End: &history.End{Time: history.Now()}})
	return nil
}
