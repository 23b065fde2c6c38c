// Package demo shows a failure and its recovery on a small temporary network, in the terminal and on the dashboard.
//
// Each demonstration is an ordinary workload with notes, so what it shows is measured and checked as in a benchmark.
// Run returns once the network has stopped.
package demo

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/monitor"
	"mumble.social/mumble/internal/testing/checker"
	"mumble.social/mumble/internal/testing/loadgen"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

//go:embed *.yaml
var workloadFiles embed.FS

// Scenario is one demonstration.
type Scenario struct {
	Name        string
	Description string
	summarize   func(*report.Report) string
}

// Scenarios lists the demonstrations.
var Scenarios = []Scenario{
	{"replay", "a relay replays its stream while commits are lost, and views repair only the damage", summarizeReplay},
	{"migration", "an account leaves a host that keeps signing, and views never show its later commits", summarizeMigration},
	{"purge", "spam is deleted in bulk while other accounts keep posting", summarizePurge},
}

func summarizeReplay(result *report.Report) string {
	figures := result.Figures
	return fmt.Sprintf("%.0f events were replayed, and %.0f repositories lost commits. The views fetched %.0f of those and %.0f others. "+
		"The slowest repair took %.1f s.", figures["events_replayed"], figures["repositories_damaged"],
		figures["repositories_fetched"]-figures["repositories_fetched_undamaged"], figures["repositories_fetched_undamaged"], figures["repair.max"]/1000)
}

func summarizeMigration(result *report.Report) string {
	return fmt.Sprintf("The move took %.0f ms, and the first post on the new host reached a follower in every view %.0f ms later.",
		result.Figures["migration.move.max"], result.Figures["migration.first_post.max"])
}

func summarizePurge(result *report.Report) string {
	return fmt.Sprintf("%.0f posts were deleted, and 99%% had left every view within %.0f ms. Read p99 was %.1f ms before the purge and %.1f ms during it.",
		result.Figures["purge_records"], result.Figures["purge.p99"], result.WindowFigures["before"]["read.p99"], result.WindowFigures["purge"]["read.p99"])
}

// Config configures a demonstration.
type Config struct {
	Output        io.Writer
	DashboardPort int    // 0 selects a free port.
	Binary        string // Runs the nodes. Default: this program.
}

// narrator copies each line to the terminal and, once it runs, to the dashboard.
type narrator struct {
	mutex     sync.Mutex // Protects the fields below.
	output    io.Writer
	dashboard *monitor.Server
}

// Write takes one whole line, which starts with the time of day. The dashboard shows its own.
func (n *narrator) Write(line []byte) (int, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.dashboard != nil {
		_, text, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
		n.dashboard.AddEvent(text)
	}
	return n.output.Write(line)
}

func (n *narrator) startDashboard(port int, nodes []cluster.Node) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.dashboard, err = monitor.StartServer(port, nodes, true); err != nil {
		return err
	}
	_, err = fmt.Fprintf(n.output, "\nWatch the nodes at %s\n\n", n.dashboard.URL)
	return err
}

func (n *narrator) close() {
	if n.dashboard != nil {
		n.dashboard.Close()
	}
}

// Run shows the scenario, and returns an error if the network gave a wrong answer or broke a promise.
func (s Scenario) Run(ctx context.Context, config Config) (err error) {
	content, err := workloadFiles.ReadFile(s.Name + ".yaml")
	if err != nil {
		return err
	}
	definition, err := workload.Parse(content)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "mumble-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	fmt.Fprintf(config.Output, "Demonstration: %s. It takes about half a minute.\n", s.Description)
	narration := &narrator{output: config.Output}
	defer narration.close()
	historyPath := filepath.Join(directory, "history.zst")
	result, err := loadgen.Run(ctx, loadgen.Config{
		Workload: definition, Binary: config.Binary, HistoryPath: historyPath, Progress: narration,
		OnConnected: func(nodes []cluster.Node) error { return narration.startDashboard(config.DashboardPort, nodes) },
	})
	if err != nil {
		return err
	}
	if !result.Passed {
		return errors.Join(result.WriteText(config.Output), fmt.Errorf("the demonstration failed: %s", result.Problems[0]))
	}
	fmt.Fprintf(config.Output, "\n%s\nMeanwhile 99%% of other accounts' probed writes reached every view within %.0f ms.\n",
		s.summarize(result), result.Figures["freshness.p99"])
	return checkHistory(ctx, config.Output, historyPath)
}

func checkHistory(ctx context.Context, output io.Writer, path string) error {
	verdict, err := checker.Check(ctx, checker.Options{}, path)
	if err != nil {
		return err
	}
	verdict.WriteText(output)
	if len(verdict.Violations) > 0 {
		return errors.New("the recorded history breaks a promise")
	}
	return nil
}
