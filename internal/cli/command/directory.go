package command

import (
	"context"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/platform/daemon"
)

func newDirectoryCommand() *cli.Command {
	return &cli.Command{
		Name:     "directory",
		Category: categoryNetwork,
		Usage:    "run a did:plc directory, which orders the changes of identities",
		Flags: newDaemonFlags("127.0.0.1:4000", append(newReplicationFlags(),
			newByteSizeFlag("cache-bytes", "`SIZE` of the memory for caches", "128MiB"),
			&cli.BoolFlag{Name: "no-rate-limits", Usage: "disable the limit on operations from one address"})...),
		Action: func(ctx context.Context, command *cli.Command) error {
			config, err := getReplicationConfig(command)
			if err != nil {
				return err
			}
			config.CacheBytes = getByteSize(command, "cache-bytes")
			return runDaemon(ctx, command, func(node *daemon.Node) (daemon.Service, error) {
				return directory.Open(node, directory.Config{Replication: config, DisableRateLimits: command.Bool("no-rate-limits")})
			})
		},
	}
}
