package command

import (
	"cmp"
	"context"
	"math"
	"os"
	"os/exec"
	"runtime/debug"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/heapgrowth"
	"mumble.social/mumble/internal/platform/hugepage"
	"mumble.social/mumble/internal/view"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/web"
)

func newViewCommand() *cli.Command {
	return &cli.Command{
		Name:     "view",
		Category: categoryNetwork,
		Usage:    "run a view: verify and index the network, and serve feeds",
		Description: "With --directory, one process verifies, stores and serves everything.\n" +
			"With --indexer, the process is a query node over `mumble indexer` processes, and stores no repositories.",
		Flags: newDaemonFlags("127.0.0.1:4300", append(newIngestionFlags(false),
			newURLListFlag("indexer", "`URL` of any member of each partition; the others are discovered", false),
			newViewSecretFlag(false),
			&cli.StringFlag{Name: "compress", Value: "remote", Usage: "`CLIENTS` whose large responses are gzipped if they accept it: remote (not on loopback), all or none"},
			&cli.StringSliceFlag{Name: "labeler", Usage: "`DID` of a labeler to follow, for the clients that ask for its labels"},
			&cli.StringSliceFlag{Name: "default-labeler", Usage: "`DID` of a labeler to follow, whose labels and takedowns also apply to requests that name no labelers"},
			newByteSizeFlag("labeler-bytes", "`SIZE` of the labels that are stored for each labeler", "4GiB"),
			newURLFlag("service-directory", "`URL` of the directory that resolves labelers and feed generators (default: --directory, or else --web-directory)", false),
			newByteSizeFlag("media-cache-bytes", "`SIZE` of the resized images and videos that are kept on disk", "2GiB"),
			newURLFlag("media-url", "`URL` of a CDN in front of this view, for the links to images and videos (default: --public-url)", false),
			newURLFlag("web-directory", "`URL` of the directory as browsers reach it, for the web client (default: --directory)", false),
			newURLListFlag("web-host", "`URL` of a host that the web client offers at sign-up (default: those of recently active accounts)", false),
		)...),
		Action: runView,
	}
}

// newIngestionFlags returns the flags of a process that can run an indexer.
func newIngestionFlags(requiresDirectory bool) []cli.Flag {
	return newDirectoryOptionFlags(
		newURLFlag("directory", "`URL` of the identity directory", requiresDirectory),
		newURLListFlag("relay", "`URL` of a relay to read; two hide the failure of one", false),
		newURLListFlag("import-from", "`URL` of a view that you trust to be current, whose exports stand in for hosts that are down", false),
		newByteSizeFlag("cache-bytes", "total `SIZE` of the memory caches", "1GiB"),
		newBufferFlag("1GiB"),
		newByteSizeFlag("retention-bytes", "`SIZE` of the change feed that is kept for readers that fall behind", "512MiB"),
		&cli.DurationFlag{Name: "retention-age", Value: indexer.DefaultRetentionAge, Usage: "`DURATION` after which changes, with the records of deleted accounts, leave that feed"},
		newAppFlag(),
		&cli.StringSliceFlag{Name: "collection", Usage: "`NSID` of a collection; track only the accounts that have such records, on the indexers and the query nodes (default: all)"},
		&cli.StringSliceFlag{Name: "with-collection", Usage: "`NSID` of a collection that is also stored of the accounts of --collection, besides profiles, follows, blocks and lists"},
	)
}

func newViewSecretFlag(required bool) cli.Flag {
	return &cli.StringFlag{Name: "group-secret-file", Required: required, Usage: "`FILE` with the secret that the view's indexers have"}
}

func runView(ctx context.Context, command *cli.Command) error {
	apps, err := getApps(command)
	if err != nil {
		return err
	}
	config := view.Config{
		Web:              web.Config{DirectoryURL: getURL(command, "web-directory"), HostURLs: getURLs(command, "web-host")},
		Apps:             apps,
		DirectoryURL:     getURL(command, "directory"),
		DirectoryOptions: getDirectoryOptions(command),
		Relays:           getURLs(command, "relay"),
		NamedViews:       getURLs(command, "import-from"),
		IndexerURLs:      getURLs(command, "indexer"),
		CacheBytes:       getByteSize(command, "cache-bytes"),
		RetentionBytes:   getByteSize(command, "retention-bytes"),
		RetentionAge:     command.Duration("retention-age"),
	}
	if config.Collections, err = getCollections(command); err != nil {
		return err
	}
	config.MediaURL, config.Media.CacheBytes = getURL(command, "media-url"), getByteSize(command, "media-cache-bytes")
	if path, err := exec.LookPath("ffmpeg"); err == nil {
		config.Media.FFmpegPath = path
	}
	config.ServiceDirectoryURL, config.Labels.MaxBytes = getURL(command, "service-directory"), getByteSize(command, "labeler-bytes")
	if config.Labels.Labelers, err = getLabelers(command, "labeler"); err != nil {
		return err
	}
	if config.Labels.DefaultLabelers, err = getLabelers(command, "default-labeler"); err != nil {
		return err
	}
	if config.Compression, err = query.ParseCompression(command.String("compress")); err != nil {
		return newUsageError("--compress: %w", err)
	}
	switch isQueryNode := len(config.IndexerURLs) > 0; {
	case !isQueryNode && config.DirectoryURL == "":
		return newUsageError("--directory or --indexer is required; see `%s --help`", command.FullName())
	case isQueryNode && len(config.NamedViews) > 0:
		return newUsageError("--import-from belongs to the indexers, not to a query node")
	case isQueryNode && (config.DirectoryURL != "" || len(config.Relays) > 0):
		return newUsageError("--indexer excludes --directory and --relay, which belong to the indexers")
	case isQueryNode && command.String("group-secret-file") == "":
		return newUsageError("--indexer requires --group-secret-file")
	case command.String("group-secret-file") != "":
		if config.Secret, err = daemon.ReadSecretFile(command.String("group-secret-file")); err != nil {
			return newUsageError("--group-secret-file: %w", err)
		}
	}
	prepareViewHeap(ctx, config, getByteSize(command, "buffer-bytes"))
	return runDaemon(ctx, command, func(node *daemon.Node) (daemon.Service, error) { return view.Open(node, config) })
}

func getLabelers(command *cli.Command, flag string) (dids []ids.DID, err error) {
	for _, text := range command.StringSlice(flag) {
		did, err := ids.ParseDID(strings.TrimSpace(text))
		if err != nil {
			return nil, newUsageError("--%s: %w", flag, err)
		}
		if did.IsPLC() && cmp.Or(getURL(command, "service-directory"), getURL(command, "directory"), getURL(command, "web-directory")) == "" {
			return nil, newUsageError("--%s %s requires --directory or, on a query node, --service-directory", flag, did)
		}
		dids = append(dids, did)
	}
	return dids, nil
}

// prepareViewHeap sets the process-wide memory options of a view. Its heap is its caches and its bounded queues, so it
// also gets a limit, unless GOMEMLIMIT has set one. Below that limit it grows by what keeps collections cheap, unless GOGC is set.
func prepareViewHeap(ctx context.Context, config view.Config, bufferBytes int64) {
	heapBytes, gcPercent := config.CacheBytes/2*3+bufferBytes/2, 800 // Responses can take half of the buffers.
	go hugepage.ReserveHeap(heapBytes).Prefault(ctx)
	if hasIndexer := len(config.IndexerURLs) == 0; hasIndexer {
		heapBytes, gcPercent = heapBytes+2*bufferBytes, 300
	}
	if os.Getenv("GOGC") != "" {
		gcPercent = 0
	}
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		heapgrowth.Regulate(heapgrowth.Policy{MaxPercent: gcPercent, LimitBytes: heapBytes})
	}
}
