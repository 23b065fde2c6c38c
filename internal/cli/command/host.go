package command

import (
	"context"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/host"
	"mumble.social/mumble/internal/host/admission"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/hugepage"
)

func newHostCommand() *cli.Command {
	flags := newDaemonFlags("127.0.0.1:4100",
		newURLFlag("directory", "`URL` of the did:plc directory", true),
		newURLListFlag("relay", "`URL` of a relay to ask for a crawl, and to recover commits from after a restore", false),
		newURLFlag("view", "`URL` of the view that receives app.bsky requests", false),
		newURLListFlag("view-node", "`URL` of each query node of --view, if no proxy divides the readers among them", false),
		&cli.StringFlag{Name: "handle-domain", Usage: "`DOMAIN` under which handles are assigned (default: from the public URL)"},
		&cli.BoolFlag{Name: "open-signup", Usage: "allow signup without an invite code"},
		&cli.StringFlag{Name: "smtp-url", Usage: "`URL` of the mail server, as smtp://USER:PASSWORD@HOST:PORT (STARTTLS) or smtps://...; prefer the environment variable"},
		&cli.StringFlag{Name: "email-from", Usage: "sender `ADDRESS` of the host's email"},
		&cli.BoolFlag{Name: "no-rate-limits", Usage: "disable the limits on signups, sign-ins, writes and uploads"},
		newRateLimitFlag("signups-per-address=5/24h"),
		&cli.IntFlag{Name: "signups-per-hour", Value: admission.DefaultSignupsPerHour, Usage: "`COUNT` of new identities per hour; keep it below the directory's limit"},
		newByteSizeFlag("cache-bytes", "`SIZE` of all caches together", "512MiB"),
		newByteSizeFlag("max-blob-bytes", "`SIZE` of the largest blob", humanize.IBytes(blobs.DefaultMaxBlobBytes)),
		newByteSizeFlag("account-storage-bytes", "`SIZE` of all blobs of one account", humanize.IBytes(blobs.DefaultAccountStorageBytes)),
		&cli.StringFlag{Name: "archive-commits", Value: "sync", Usage: "`MODE` of commits, with an --archive: sync reach it before they are acknowledged, and async within a second"},
		newBufferFlag("1GiB"),
		newByteSizeFlag("retention-bytes", "`SIZE` of the event stream that is kept", "8GiB"),
		&cli.DurationFlag{Name: "retention-age", Value: 72 * time.Hour, Usage: "`DURATION` for which events are kept"},
	)
	return &cli.Command{
		Name:     "host",
		Category: categoryNetwork,
		Usage:    "run a host, which stores accounts and signs their repositories",
		Flags:    append(flags, newReplicationFlags()...),
		Action:   runHost,
	}
}

func runHost(ctx context.Context, command *cli.Command) error {
	replicationConfig, err := getReplicationConfig(command)
	if err != nil {
		return err
	}
	replicationConfig.RetentionBytes = getByteSize(command, "retention-bytes")
	replicationConfig.RetentionAge = command.Duration("retention-age")
	config := host.Config{
		DirectoryURL:      getURL(command, "directory"),
		RelayURLs:         getURLs(command, "relay"),
		ViewURL:           getURL(command, "view"),
		ViewNodeURLs:      getURLs(command, "view-node"),
		HandleDomain:      command.String("handle-domain"),
		OpenSignup:        command.Bool("open-signup"),
		SMTPURL:           command.String("smtp-url"),
		EmailSender:       command.String("email-from"),
		LocalMailbox:      command.Bool("loopback-only"),
		DisableRateLimits: command.Bool("no-rate-limits"),
		SignupsPerHour:    command.Int("signups-per-hour"),
		CacheBytes:        getByteSize(command, "cache-bytes"),
		Replication:       replicationConfig,
	}
	if config.RateLimits, err = getRateLimits(command, admission.DefaultPolicies); err != nil {
		return err
	}
	if config.SignupsPerHour < 1 {
		return newUsageError("--signups-per-hour=%d is less than 1", config.SignupsPerHour)
	}
	switch mode := command.String("archive-commits"); {
	case mode != "async" && mode != "sync":
		return newUsageError("--archive-commits=%q is neither async nor sync", mode)
	case mode == "sync" && command.IsSet("archive-commits") && (command.String("archive") == "" || command.Bool("no-archive")):
		return newUsageError("--archive-commits=sync needs --archive")
	default:
		config.ArchivesCommitsAsync = mode == "async"
	}
	config.MaxBlobBytes, config.AccountStorageBytes = getByteSize(command, "max-blob-bytes"), getByteSize(command, "account-storage-bytes")
	if config.MaxBlobBytes == 0 || config.MaxBlobBytes > blobs.HighestMaxBlobBytes {
		return newUsageError("--max-blob-bytes=%s is not between 1 byte and %d MiB", command.String("max-blob-bytes"), blobs.HighestMaxBlobBytes>>20)
	}
	if config.AccountStorageBytes == 0 {
		return newUsageError("--account-storage-bytes is 0, which would refuse every blob")
	}
	// The heap holds half of the caches and every account, and doubles between collections.
	const maxAccountHeapBytes = 4 << 30
	go hugepage.ReserveHeap(config.CacheBytes + min(3*config.CacheBytes, maxAccountHeapBytes)).Prefault(ctx)
	return runDaemon(ctx, command, func(node *daemon.Node) (daemon.Service, error) { return host.Open(node, config) })
}
