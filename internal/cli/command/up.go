package command

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/monitor"
	"mumble.social/mumble/internal/cli/seed"
	"mumble.social/mumble/internal/platform/netclient"
)

const defaultNetworkDirectory = "mumble-data"

// topologyFlags lists the flags that each set one field of a topology.
var topologyFlags = []struct {
	name, usage string
	selectField func(*cluster.Topology) *int
}{
	{"hosts", "number of hosts", func(t *cluster.Topology) *int { return &t.Hosts }},
	{"relays", "number of relays", func(t *cluster.Topology) *int { return &t.Relays }},
	{"views", "number of views", func(t *cluster.Topology) *int { return &t.Views }},
	{"base-port", "first TCP port; 0 selects free ports", func(t *cluster.Topology) *int { return &t.BasePort }},
	{"directory-replicas", "members of the directory: 1, 3 or 5", func(t *cluster.Topology) *int { return &t.DirectoryReplicas }},
	{"host-replicas", "members of each host: 1, 3 or 5", func(t *cluster.Topology) *int { return &t.HostReplicas }},
	{"relay-replicas", "members of each relay: 1, 3 or 5", func(t *cluster.Topology) *int { return &t.RelayReplicas }},
	{"relay-mirrors", "mirrors of each relay", func(t *cluster.Topology) *int { return &t.RelayMirrors }},
	{"view-partitions", "partitions of each view", func(t *cluster.Topology) *int { return &t.ViewPartitions }},
	{"view-replicas", "members of each partition: 1, 3 or 5", func(t *cluster.Topology) *int { return &t.ViewReplicas }},
	{"view-query-nodes", "query nodes of each view; 0 keeps an unpartitioned view in one process", func(t *cluster.Topology) *int { return &t.ViewQueryNodes }},
}

func newUpCommand() *cli.Command {
	flags := []cli.Flag{
		&cli.StringFlag{Name: "data-dir", Value: defaultNetworkDirectory, Usage: "`DIRECTORY` for all nodes; the network resumes from it"},
		&cli.UintFlag{Name: "seed-accounts", Value: 24, Usage: "demonstration accounts on a single machine; 0 also disables their traffic"},
	}
	defaults := cluster.DefaultTopology()
	for _, flag := range topologyFlags {
		flags = append(flags, &cli.IntFlag{Name: flag.name, Usage: flag.usage, Value: *flag.selectField(&defaults)})
	}
	return &cli.Command{
		Name: "up", Category: categoryNetwork, Usage: "run a whole network, each node in its own process",
		Description: "Flags override --topology. Without either, a data directory resumes with the topology that it last ran.",
		Flags: append(append(flags, newNetworkArchiveFlags()...),
			&cli.StringFlag{Name: "topology", Usage: "YAML `FILE` that describes the network"},
			&cli.StringSliceFlag{Name: "machines", Usage: "comma-separated `ADDRESSES` of all machines, in the same order on each"},
			&cli.StringFlag{Name: "machine", Usage: "this machine's `ADDRESS` in --machines; without it, only wait for the network and write cluster.json"},
			&cli.DurationFlag{Name: "ready-timeout", Usage: "write cluster.json after this time even if a node is not ready (default: wait for all)"},
			&cli.StringFlag{Name: "secret-file", Usage: "`FILE` with random text that is the same on all machines"},
		),
		Action: runUp,
	}
}

func planNetwork(command *cli.Command) (*cluster.Plan, error) {
	topology, err := cluster.ReadSavedTopology(command.String("data-dir"))
	if path := command.String("topology"); path != "" && err == nil {
		topology, err = cluster.ReadTopology(path)
	}
	if err != nil {
		return nil, err
	}
	for _, flag := range topologyFlags {
		if command.IsSet(flag.name) {
			*flag.selectField(&topology) = command.Int(flag.name)
		}
	}
	if err := topology.Validate(); err != nil {
		return nil, usageError{err}
	}
	options, err := getClusterOptions(command)
	if err != nil {
		return nil, err
	}
	entries, _ := os.ReadDir(options.DataDir) // A directory that is absent has no entries.
	plan, err := cluster.NewPlan(topology, options)
	if err == nil && len(entries) == 0 {
		forgetArchiveLocation(plan.Archive)
	}
	return plan, err
}

// getClusterOptions reads --data-dir, --secret-file, the archive and --machines, and checks --machine against the last.
func getClusterOptions(command *cli.Command) (cluster.Options, error) {
	machines := command.StringSlice("machines")
	if machine := command.String("machine"); machine != "" && !slices.Contains(machines, machine) {
		return cluster.Options{}, newUsageError("--machine %q is not in --machines", machine)
	}
	return cluster.Options{
		DataDir: command.String("data-dir"), Machines: machines, Machine: command.String("machine"), SecretFile: command.String("secret-file"),
		Archive: cluster.ArchiveOptions{URL: command.String("archive"), KeyFile: command.String("archive-key-file"), IsDisabled: command.Bool("no-archive")},
	}, nil
}

// newNetworkArchiveFlags returns the archive's flags for a command that starts a whole network.
func newNetworkArchiveFlags() []cli.Flag {
	return []cli.Flag{
		&cli.StringFlag{Name: "archive", Usage: "`URL` of the archive of all nodes (default: a directory in --data-dir)"},
		&cli.StringFlag{Name: "archive-key-file", Usage: "`FILE` with the archive's key (default: derived from the network's secret)"},
		&cli.BoolFlag{Name: "no-archive", Usage: "run the nodes without an archive"},
	}
}

func runUp(ctx context.Context, command *cli.Command) error {
	plan, err := planNetwork(command)
	if err != nil {
		return err
	}
	defer plan.Release()
	output, logger := command.Root().Writer, slog.New(slog.NewTextHandler(command.Root().ErrWriter, nil))
	// If every machine polled, each node's cost would grow with the number of machines.
	machines := command.StringSlice("machines")
	isFirstMachine := len(machines) == 0 || command.String("machine") == machines[0]
	dashboard, err := monitor.StartServer(plan.SelectDashboardPort(), plan.ListNodes(), isFirstMachine)
	if err != nil {
		return err
	}
	defer dashboard.Close()
	supervisor, err := cluster.StartSupervisor(plan, cluster.SupervisorConfig{Machine: command.String("machine"), Logger: logger, Dashboard: dashboard.URL})
	if err != nil {
		return err
	}
	defer supervisor.Close()
	dashboard.SetRestartCounter(supervisor.CountUnexpectedExits)
	fmt.Fprintf(output, "Starting %d nodes in %s\n", supervisor.LocalNodeCount(), plan.DataDir)
	if err := waitForNetwork(ctx, supervisor, command.Duration("ready-timeout"), logger); err != nil || supervisor.LocalNodeCount() == 0 {
		return ignoreInterruption(ctx, err)
	}
	manifest := supervisor.Manifest()
	printServices(output, manifest)

	if accountCount := int(command.Uint("seed-accounts")); accountCount > 0 && !command.IsSet("machines") {
		population, err := seed.Create(ctx, netclient.NewUnguarded().HTTP(), listURLs(manifest.SelectServices(cluster.RoleHost)), accountCount)
		if err != nil {
			logger.Warn("the network runs without demonstration traffic", "error", err)
		} else {
			printNextSteps(output, manifest, filepath.Join(command.String("data-dir"), cluster.ManifestFileName), population.FirstHandle())
			population.GenerateTraffic(ctx, logger)
		}
	}
	<-ctx.Done()
	fmt.Fprintln(output, "Stopping all nodes")
	return nil
}

// waitForNetwork lets a network of many machines go on without those that are lost, if timeout is not zero.
func waitForNetwork(ctx context.Context, supervisor *cluster.Supervisor, timeout time.Duration, logger *slog.Logger) error {
	if timeout == 0 {
		return supervisor.WaitUntilReady(ctx)
	}
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := supervisor.WaitUntilReady(waitCtx)
	if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	logger.Warn("continuing after --ready-timeout", "error", err)
	return supervisor.PublishManifest()
}

// ignoreInterruption returns nil if the user ended the command with a signal.
func ignoreInterruption(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func listURLs(nodes []cluster.Node) (urls []string) {
	for _, node := range nodes {
		urls = append(urls, node.URL)
	}
	return urls
}

func printServices(output io.Writer, manifest cluster.Manifest) {
	const maxListedServices = 4
	fmt.Fprint(output, "\nThe network is ready. Ctrl-C stops it.\n\n")
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, role := range []string{cluster.RoleDirectory, cluster.RoleHost, cluster.RoleRelay, cluster.RoleView} {
		services := manifest.SelectServices(role)
		for _, node := range services[:min(len(services), maxListedServices)] {
			fmt.Fprintf(table, "  %s\t%s\n", node.Service, node.URL)
		}
		if len(services) > maxListedServices {
			fmt.Fprintf(table, "  ...\t%d more in %s\n", len(services)-maxListedServices, cluster.ManifestFileName)
		}
	}
	if hosts := manifest.SelectServices(cluster.RoleHost); len(hosts) > 0 {
		fmt.Fprintf(table, "  mailbox\t%s/mailbox (each host has its own)\n", hosts[0].URL)
	}
	fmt.Fprintf(table, "  dashboard\t%s\n", manifest.Dashboard)
	_ = table.Flush()
}

func printNextSteps(output io.Writer, manifest cluster.Manifest, manifestPath, handle string) {
	if views := manifest.SelectRole(cluster.RoleView); len(views) > 0 {
		fmt.Fprintf(output, "\nOpen %s in a browser. Sign up, or sign in as %s with password %s.\n", views[0].URL, handle, seed.Password)
	}
	findURL := func(role string) string { return manifest.SelectRole(role)[0].URL }
	fmt.Fprintf(output, `
Or, in another terminal (in a checkout, mumble is "go run ./cmd/mumble"):

  mumble account login %s --password %s --host %s --directory %s
  mumble post "Hello, network"
  mumble timeline
  mumble firehose --relay %s
  mumble status --cluster %s

`, handle, seed.Password, findURL(cluster.RoleHost), findURL(cluster.RoleDirectory), findURL(cluster.RoleRelay), manifestPath)
}
