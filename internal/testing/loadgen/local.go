package loadgen

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/testing/fault"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/session"
)

const startTimeout = 10 * time.Minute

var problemLinePattern = regexp.MustCompile(`(?m)^(time=\S+ level=(WARN|ERROR)|panic|fatal|mumble: ).*`)

// localNetwork is a network that the benchmark runs itself. Its methods do nothing on a nil receiver.
type localNetwork struct {
	temporaryDir string
	plan         *cluster.Plan
	supervisor   *cluster.Supervisor
	tools        *fault.Installation // Nil if the workload has no faults.
}

// start launches the workload's topology. The caller calls close, also after an error.
func (n *localNetwork) start(ctx context.Context, config Config, shared *session.Session) (_ cluster.Manifest, err error) {
	dataDir := config.DataDir
	if dataDir == "" {
		if n.temporaryDir, err = os.MkdirTemp("", "mumble-bench-"); err != nil {
			return cluster.Manifest{}, err
		}
		dataDir = n.temporaryDir
	}
	if n.plan, err = cluster.NewPlan(fault.AddLyingNodes(config.Workload), cluster.Options{DataDir: dataDir}); err != nil {
		return cluster.Manifest{}, err
	}
	useDefaultApps(n.plan, config.Workload.Topology)
	supervision := cluster.SupervisorConfig{Binary: config.Binary, Logger: slog.New(slog.NewTextHandler(config.Progress, nil))}
	if len(config.Workload.ListFaults()) > 0 {
		if n.tools, err = fault.Install(config.Workload, n.plan); err != nil {
			return cluster.Manifest{}, err
		}
		supervision.PrepareThread = n.tools.PrepareThread
	}
	shared.Printf("starting %d nodes in %s", len(n.plan.Nodes), n.plan.DataDir)
	if n.supervisor, err = cluster.StartSupervisor(n.plan, supervision); err != nil {
		return cluster.Manifest{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return n.supervisor.Manifest(), n.supervisor.WaitUntilReady(ctx)
}

// useDefaultApps removes the selection of apps that a plan makes for demonstrations, and keeps any that the topology
// states. All views then do the same work, and a binary that has no apps can be measured too.
func useDefaultApps(plan *cluster.Plan, topology cluster.Topology) {
	const appFlag = "--app"
	for _, node := range plan.Nodes {
		if slices.Contains(slices.Concat(topology.Args[node.Role], topology.Services[node.Service].Args[node.Role]), appFlag) {
			continue
		}
		for index := slices.Index(node.Args, appFlag); index >= 0; index = slices.Index(node.Args, appFlag) {
			node.Args = slices.Delete(node.Args, index, index+2)
		}
	}
}

func (n *localNetwork) close() (err error) {
	if n == nil {
		return nil
	}
	if n.supervisor != nil {
		n.supervisor.Close()
	}
	if n.tools != nil {
		err = n.tools.Close()
	}
	if n.plan != nil {
		n.plan.Release()
	}
	return errors.Join(err, os.RemoveAll(n.temporaryDir))
}

// recordUnexpectedExits fails the run if a node crashed, even though its restart may have hidden that from clients.
func (n *localNetwork) recordUnexpectedExits(recorder *report.Recorder) {
	if n == nil {
		return
	}
	for _, node := range n.plan.Nodes {
		if count := n.supervisor.CountUnexpectedExits(node.Name); count > 0 {
			recorder.RecordProblem("%s exited %d times without a fault that ends it", node.Name, count)
		}
	}
}

// printLogs prints each node's last warnings and errors, because the logs are deleted with a temporary directory.
func (n *localNetwork) printLogs(shared *session.Session) {
	const lineCount = 5
	if n == nil || n.supervisor == nil {
		return
	}
	for _, node := range n.plan.Nodes {
		content, _ := os.ReadFile(n.supervisor.LocateLog(node.Name)) // A node that never started has no log.
		lines := problemLinePattern.FindAllString(string(content), -1)
		for _, line := range lines[max(0, len(lines)-lineCount):] {
			shared.Printf("%s: %.500s", node.Name, line)
		}
	}
}
