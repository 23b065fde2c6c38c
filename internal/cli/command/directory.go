package command

import (
	"context"
	"fmt"
	"text/tabwriter"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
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
			newBufferFlag("1GiB"),
			newURLListFlag("relay", "`URL` of each relay whose copy of the log a restore waits for (default: those that register)", false),
			&cli.StringFlag{Name: "rebuild-key-file", Usage: "`FILE` with the checkpoint key of a directory that has lost every disk, to rebuild it from --relay"},
			&cli.BoolFlag{Name: "local-witnesses", Usage: "let relays and views ask only their nearest member; a change of an identity then needs every member"},
			newRateLimitFlag("operations-per-address=50000/1h"),
			&cli.BoolFlag{Name: "no-rate-limits", Usage: "disable the limit on operations from one address"})...),
		Action: runDirectory,
	}
}

func runDirectory(ctx context.Context, command *cli.Command) (err error) {
	config := directory.Config{DisableRateLimits: command.Bool("no-rate-limits"), RelayURLs: getURLs(command, "relay"), LocalWitnesses: command.Bool("local-witnesses")}
	if config.Replication, err = getReplicationConfig(command); err != nil {
		return err
	}
	if config.RateLimits, err = getRateLimits(command, directory.DefaultRateLimits); err != nil {
		return err
	}
	config.Replication.CacheBytes = getByteSize(command, "cache-bytes")
	if path := command.String("rebuild-key-file"); path != "" {
		if len(config.RelayURLs) == 0 {
			return newUsageError("--rebuild-key-file requires --relay")
		}
		seed, err := daemon.ReadSecretFile(path)
		if err == nil {
			config.RebuildKey, err = plc.NewCheckpointSigner(seed)
		}
		if err != nil {
			return fmt.Errorf("--rebuild-key-file: %w", err)
		}
	}
	return runDaemon(ctx, command, func(node *daemon.Node) (daemon.Service, error) { return directory.Open(node, config) })
}

func newLogCopyCommand() *cli.Command {
	return &cli.Command{
		Name:     "log-copy",
		Usage:    "list or remove the relays whose copies of its log a restored directory waits for",
		Category: categoryOperate,
		Commands: []*cli.Command{
			{Name: "list", Usage: "show the copies, and why a recovery waits for them", Flags: newNodeAdminFlags(newJSONFlag()), Action: listLogCopies},
			{
				Name: "remove", Usage: "stop waiting for a copy; operations that only it has are lost", ArgsUsage: "URL",
				Flags: newNodeAdminFlags(newJSONFlag()), Action: removeLogCopy,
			},
		},
	}
}

func listLogCopies(ctx context.Context, command *cli.Command) error {
	return printLogCopies(command, func(client xrpc.Client, list *directory.CopyReportList) error {
		return client.Query(ctx, directory.ListCopiesNSID, nil, list)
	})
}

func removeLogCopy(ctx context.Context, command *cli.Command) error {
	if command.NArg() != 1 {
		return newUsageError("`%s` takes the URL of one relay", command.FullName())
	}
	return printLogCopies(command, func(client xrpc.Client, list *directory.CopyReportList) error {
		return client.Procedure(ctx, directory.RemoveCopyNSID, plc.CopyRegistration{URL: command.Args().First()}, list)
	})
}

func printLogCopies(command *cli.Command, fetchList func(xrpc.Client, *directory.CopyReportList) error) error {
	var list directory.CopyReportList
	client, err := newNodeAdminClient(command)
	if err == nil {
		err = fetchList(client, &list)
	}
	if err != nil {
		return err
	}
	if command.Bool("json") {
		return printJSON(command, list)
	}
	table := tabwriter.NewWriter(command.Root().Writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "URL\tAWAITED BECAUSE")
	for _, report := range list.Copies {
		fmt.Fprintf(table, "%s\t%q\n", report.URL, report.Awaited)
	}
	return table.Flush()
}
