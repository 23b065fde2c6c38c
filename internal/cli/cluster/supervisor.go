package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/platform/netclient"
)

// maxStartFailures is how often a node may exit while WaitUntilReady waits for it.
const maxStartFailures = 4

// maxConcurrentProbes keeps the round trips to a thousand machines from adding up.
const maxConcurrentProbes = 64

// SupervisorConfig configures a Supervisor. The zero value runs every node of
// a single-machine plan with this process's own binary.
type SupervisorConfig struct {
	Binary    string
	Machine   string // Runs only the nodes on this machine.
	Logger    *slog.Logger
	Dashboard string // Recorded in the manifest.
	// PrepareThread, if set, runs on the thread that starts a node's processes. That thread runs nothing else afterwards.
	PrepareThread func(name string) error
}

// Supervisor runs nodes as child processes, and restarts any that exits unasked.
type Supervisor struct {
	plan      *Plan
	config    SupervisorConfig
	network   *netclient.Client
	processes map[string]*process // By node name; not modified after construction.

	manifestMutex sync.Mutex
	isPublished   bool // The manifest has been written, and is rewritten after each start.
}

// StartSupervisor starts this machine's nodes. Call Close to stop them.
func StartSupervisor(plan *Plan, config SupervisorConfig) (*Supervisor, error) {
	config.Machine = cmp.Or(config.Machine, LocalMachine)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Binary == "" {
		var err error
		if config.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if err := os.Remove(filepath.Join(plan.DataDir, ManifestFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(plan.DataDir, "logs"), 0o700); err != nil {
		return nil, err
	}
	s := &Supervisor{plan: plan, config: config, network: netclient.NewUnguarded(), processes: make(map[string]*process)}
	for _, node := range plan.Nodes {
		if node.Machine == config.Machine {
			s.processes[node.Name] = &process{spec: node, config: config, logPath: s.LocateLog(node.Name), onStart: s.rewriteManifest}
		}
	}
	for _, process := range s.processes {
		process.processorLimit = computeProcessorLimit(process.spec.Role, len(s.processes), runtime.GOMAXPROCS(0))
		process.start()
	}
	return s, nil
}

// LocateLog returns the path of the file that receives a node's output.
func (s *Supervisor) LocateLog(name string) string {
	return filepath.Join(s.plan.DataDir, "logs", name+".log")
}

// GetArchive returns the archive of the nodes.
func (s *Supervisor) GetArchive() ArchiveOptions { return s.plan.Archive }

// LocalNodeCount returns the number of nodes on this machine.
func (s *Supervisor) LocalNodeCount() int { return len(s.processes) }

// WaitUntilReady waits for the named nodes. With no names it waits for all
// nodes on this machine or, if it has none, for the whole network, and then
// writes the manifest.
func (s *Supervisor) WaitUntilReady(ctx context.Context, names ...string) error {
	waits, ctx := errgroup.WithContext(ctx)
	waits.SetLimit(maxConcurrentProbes)
	for _, node := range s.plan.Nodes {
		if slices.Contains(names, node.Name) || len(names) == 0 && (s.processes[node.Name] != nil || len(s.processes) == 0) {
			waits.Go(func() error { return s.waitForNode(ctx, node) })
		}
	}
	if err := waits.Wait(); err != nil || len(names) > 0 {
		return err
	}
	return s.PublishManifest()
}

// PublishManifest writes the manifest, and keeps it current from then on.
func (s *Supervisor) PublishManifest() error {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	s.isPublished = true
	return s.Manifest().write(s.plan.DataDir)
}

func (s *Supervisor) waitForNode(ctx context.Context, node *NodeSpec) error {
	const reportInterval = 15 * time.Second
	for reportedAt := time.Now(); ; {
		_, err := ProbeReadiness(ctx, s.network.DirectHTTP(), node.URL)
		if err == nil {
			return nil
		}
		if time.Since(reportedAt) > reportInterval { // The reason can name a command that the operator must run.
			reportedAt = time.Now()
			s.config.Logger.Warn("node is not ready yet", "node", node.Name, "reason", err)
		}
		// Any node that cannot start may be the reason why this one is not ready.
		for _, process := range s.processes {
			if err := process.checkStartFailures(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%v): %w", node.Name, err, context.Cause(ctx))
		case <-time.After(probeInterval):
		}
	}
}

// Manifest returns the nodes with their latest process IDs.
func (s *Supervisor) Manifest() Manifest {
	manifest := Manifest{Nodes: s.plan.ListNodes(), Dashboard: s.config.Dashboard, AdminTokenFile: s.plan.AdminTokenFile}
	for index, node := range manifest.Nodes {
		if process := s.processes[node.Name]; process != nil {
			manifest.Nodes[index].PID = int(process.pid.Load())
			manifest.Nodes[index].RestartCount = int(process.exitCount.Load())
		}
	}
	return manifest
}

func (s *Supervisor) rewriteManifest() {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	if !s.isPublished {
		return
	}
	if err := s.Manifest().write(s.plan.DataDir); err != nil {
		s.config.Logger.Error("cannot rewrite the manifest", "error", err)
	}
}

// Start starts a node that Stop or Kill ended.
func (s *Supervisor) Start(name string) error {
	return s.control(name, func(p *process) error { p.start(); return nil })
}

// Stop shuts a node down with SIGTERM, waits for its exit, and leaves it down.
func (s *Supervisor) Stop(name string) error {
	return s.control(name, func(p *process) error { p.stop(syscall.SIGTERM); return nil })
}

// Kill ends a node with SIGKILL, waits for its exit, and leaves it down.
func (s *Supervisor) Kill(name string) error {
	return s.control(name, func(p *process) error { p.stop(syscall.SIGKILL); return nil })
}

// Pause freezes a node with SIGSTOP.
func (s *Supervisor) Pause(name string) error {
	return s.control(name, func(p *process) error { return p.signal(syscall.SIGSTOP) })
}

// Resume continues a paused node.
func (s *Supervisor) Resume(name string) error {
	return s.control(name, func(p *process) error { return p.signal(syscall.SIGCONT) })
}

// RunCommand runs the nodes' binary with args until it exits. An error includes its output.
func (s *Supervisor) RunCommand(ctx context.Context, args ...string) error {
	command := exec.CommandContext(ctx, s.config.Binary, args...)
	command.Env = listInheritedVariables()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, bytes.TrimSpace(output))
	}
	return nil
}

// CountUnexpectedExits returns how often a node exited without Stop or Kill.
func (s *Supervisor) CountUnexpectedExits(name string) int {
	if process := s.processes[name]; process != nil {
		return int(process.exitCount.Load())
	}
	return 0
}

func (s *Supervisor) control(name string, action func(*process) error) error {
	process := s.processes[name]
	if process == nil {
		return fmt.Errorf("no node named %q runs on this machine", name)
	}
	return action(process)
}

// Close stops every node and waits for its exit.
func (s *Supervisor) Close() {
	var stops sync.WaitGroup
	for _, process := range s.processes {
		stops.Go(func() { process.stop(syscall.SIGTERM) })
	}
	stops.Wait()
	s.network.Close()
}
