package command

import (
	"context"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/hugepage"
	"mumble.social/mumble/internal/relay"
)

func newRetentionFlags() []cli.Flag {
	return []cli.Flag{
		newByteSizeFlag("retention-bytes", "`SIZE` of the stream that subscribers can replay", fmt.Sprint(relay.DefaultRetentionBytes>>30, "GiB")),
		&cli.DurationFlag{Name: "retention-age", Value: 72 * time.Hour, Usage: "age at which events leave the stream"},
	}
}

func getRetention(command *cli.Command) relay.Retention {
	return relay.Retention{Bytes: getByteSize(command, "retention-bytes"), Age: command.Duration("retention-age")}
}

func newRelayCommand() *cli.Command {
	return &cli.Command{
		Name: "relay", Category: categoryNetwork, Usage: "verify the streams of hosts and republish them as one",
		Flags: newDaemonFlags("4200", append(newDirectoryOptionFlags(append(newRetentionFlags(), newReplicationFlags()...)...),
			newURLFlag("directory", "`URL` of the directory", true),
			newURLListFlag("host", "`URL` of a host to crawl; others join by requestCrawl", false),
			newByteSizeFlag("cache-bytes", "`SIZE` of all caches", "512MiB"),
			newBufferFlag("256MiB"),
			&cli.Uint32Flag{Name: "default-account-limit", Value: 100_000, Usage: "accounts accepted from a host that joins by requestCrawl; 0 is unlimited"},
		)...),
		Action: func(ctx context.Context, command *cli.Command) error {
			replicationConfig, err := getReplicationConfig(command)
			if err != nil {
				return err
			}
			prepareRelayHeap(ctx, getByteSize(command, "cache-bytes"), getByteSize(command, "buffer-bytes"))
			return runDaemon(ctx, command, func(node *daemon.Node) (daemon.Service, error) {
				return relay.Open(node, relay.Config{
					DirectoryURL:        getURL(command, "directory"),
					DirectoryOptions:    getDirectoryOptions(command),
					HostURLs:            getURLs(command, "host"),
					Retention:           getRetention(command),
					CacheBytes:          getByteSize(command, "cache-bytes"),
					DefaultAccountLimit: int64(command.Uint32("default-account-limit")),
					Replication:         replicationConfig,
				})
			})
		},
	}
}

// prepareRelayHeap puts a relay's heap on huge pages. It holds the caches and the buffers, and grows to twice
// their size between collections. See journal/decisions/relay-cost-per-commit.md.
func prepareRelayHeap(ctx context.Context, cacheBytes, bufferBytes int64) {
	go hugepage.ReserveHeap(2 * (cacheBytes + bufferBytes)).Prefault(ctx)
}

func newMirrorCommand() *cli.Command {
	return &cli.Command{
		Name: "mirror", Category: categoryNetwork, Usage: "serve a copy of a relay's stream, with the same sequence numbers",
		Flags: newDaemonFlags("4250", append(newRetentionFlags(),
			newURLFlag("relay", "`URL` of the relay", true),
			newURLListFlag("peer", "`URL` of another mirror of the relay, to which subscribers can fail over", false),
		)...),
		Action: func(ctx context.Context, command *cli.Command) error {
			return runDaemon(ctx, command, func(node *daemon.Node) (daemon.Service, error) {
				return relay.OpenMirror(node, relay.MirrorConfig{
					RelayURL: getURL(command, "relay"), PeerURLs: getURLs(command, "peer"), Retention: getRetention(command),
				})
			})
		},
	}
}
