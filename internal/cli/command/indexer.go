package command

import (
	"context"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/glibcmalloc"
	"mumble.social/mumble/internal/platform/hugepage"
	"mumble.social/mumble/internal/view/indexer"
)

func newIndexerCommand() *cli.Command {
	flags := append(newIngestionFlags(true),
		&cli.StringFlag{Name: "slots", Value: ids.AllSlots.String(), Usage: "slot `RANGE` of this partition"},
		&cli.BoolFlag{Name: "standby", Usage: "start a new partition empty, as the target of a split or a move"},
		newURLFlag("barrier-gateway", "`URL` of an indexer of another partition whose reads of the directory and of hosts' heads this one shares", false),
	)
	return &cli.Command{
		Name:     "indexer",
		Category: categoryNetwork,
		Usage:    "run one member of one partition of a view",
		Flags:    newDaemonFlags("127.0.0.1:4400", append(flags, newReplicationFlags()...)...),
		Action:   runIndexer,
	}
}

func runIndexer(ctx context.Context, command *cli.Command) error {
	apps, err := getApps(command)
	if err != nil {
		return err
	}
	config := indexer.Config{
		DirectoryURL:     getURL(command, "directory"),
		DirectoryOptions: getDirectoryOptions(command),
		Relays:           getURLs(command, "relay"),
		NamedViews:       getURLs(command, "import-from"),
		Indexes:          apps.Indexes(),
		Standby:          command.Bool("standby"),
		GatewayURL:       getURL(command, "barrier-gateway"),
		CacheBytes:       getByteSize(command, "cache-bytes"),
		RetentionBytes:   getByteSize(command, "retention-bytes"),
		RetentionAge:     command.Duration("retention-age"),
	}
	if config.Collections, err = getCollections(command); err != nil {
		return err
	}
	if config.Slots, err = ids.ParseSlotRange(command.String("slots")); err != nil {
		return newUsageError("--slots: %w", err)
	}
	if config.Replication, err = getReplicationConfig(command); err != nil {
		return err
	}
	if config.Replication.Secret == "" {
		return newUsageError("--group-secret-file is required: query nodes authenticate with it")
	}
	if config.Replication.AcceptedSecret != "" {
		return newUsageError("an indexer has no --accepted-group-secret-file: the secret also identifies its view in the archive and to query nodes")
	}
	// A fill's time goes to random reads of the caches, about half of which are on the Go heap.
	glibcmalloc.UseHugePages()
	go hugepage.ReserveHeap(config.CacheBytes).Prefault(ctx)
	return runDaemon(ctx, command, func(node *daemon.Node) (daemon.Service, error) { return indexer.Open(node, config) })
}
