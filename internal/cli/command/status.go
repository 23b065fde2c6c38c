package command

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/monitor"
	"mumble.social/mumble/internal/platform/netclient"
)

// statusSampleInterval is the time over which `mumble status` measures rates.
const statusSampleInterval = time.Second

func newStatusCommand() *cli.Command {
	return &cli.Command{
		Name: "status", Category: categoryOperate, Usage: "show the state, rates and lag of every node",
		Flags: newNetworkFlags(), Action: runStatus,
	}
}

func runStatus(ctx context.Context, command *cli.Command) error {
	manifest, err := loadNetwork(command)
	if err != nil {
		return err
	}
	client := netclient.NewUnguarded().DirectHTTP()
	if slices.ContainsFunc(cluster.Roles, command.IsSet) { // A manifest lists every node.
		manifest.Nodes = monitor.DiscoverNodes(ctx, client, manifest.Nodes)
	}
	poller := monitor.NewPoller(client, manifest.Nodes)
	poller.Poll(ctx)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(statusSampleInterval):
	}
	statuses := poller.Poll(ctx)
	if command.Bool("json") {
		err = printJSON(command, map[string]any{"nodes": statuses})
	} else {
		err = monitor.WriteTable(command.Root().Writer, statuses)
	}
	if unhealthy := slices.DeleteFunc(statuses, func(s monitor.NodeStatus) bool { return s.IsHealthy() }); err == nil && len(unhealthy) > 0 {
		return fmt.Errorf("%d of %d nodes are not ready or are stale", len(unhealthy), len(manifest.Nodes))
	}
	return err
}
