package command

import (
	"context"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/testing/fault/lyingdirectory"
	"mumble.social/mumble/internal/testing/fault/lyingrelay"
)

func newLyingRelayCommand() *cli.Command {
	return &cli.Command{
		Name: cluster.RoleLyingRelay, Usage: "republish a relay's stream with the faults of a workload; a topology starts it",
		Flags: newDaemonFlags("4270", append(newRetentionFlags(), newURLFlag("relay", "`URL` of the real relay", true))...),
		Action: func(ctx context.Context, command *cli.Command) error {
			retention := getRetention(command)
			config := lyingrelay.Config{RelayURL: getURL(command, "relay"), RetentionBytes: retention.Bytes, RetentionAge: retention.Age}
			return runDaemon(ctx, command, func(node *daemon.Node) (daemon.Service, error) { return lyingrelay.Open(node, config) })
		},
	}
}

func newLyingDirectoryCommand() *cli.Command {
	return &cli.Command{
		Name: cluster.RoleLyingDirectory, Usage: "conceal an account's move from its old host; a topology starts it",
		Flags: newDaemonFlags("4050", newURLFlag("directory", "`URL` of the real directory", true)),
		Action: func(ctx context.Context, command *cli.Command) error {
			return runDaemon(ctx, command, func(node *daemon.Node) (daemon.Service, error) {
				return lyingdirectory.Open(node, getURL(command, "directory")), nil
			})
		},
	}
}
