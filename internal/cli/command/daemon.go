package command

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/witness"
)

// shutdownDelay lets a client with a few idle connections use each of them once more.
const shutdownDelay = 600 * time.Millisecond

// newDaemonFlags returns the flags that every role takes, followed by roleFlags.
func newDaemonFlags(defaultListen string, roleFlags ...cli.Flag) []cli.Flag {
	return slices.Concat([]cli.Flag{
		newConfigFlag(),
		&cli.StringFlag{Name: "listen", Value: defaultListen, Usage: "TCP `ADDRESS` to listen on; a port alone means loopback"},
		&cli.StringFlag{Name: "data-dir", Required: true, Usage: "`DIRECTORY` that holds this node's state"},
		newURLFlag("public-url", "`URL` at which others reach this service (default: http://localhost:PORT)", false),
		&cli.BoolFlag{Name: "allow-private-network", Usage: "dial private and unencrypted addresses learned from the network"},
		&cli.StringSliceFlag{
			Name:  "trusted-proxy",
			Usage: "private `ADDRESS` or prefix whose X-Forwarded-For counts, as that of loopback does",
		},
		&cli.BoolFlag{Name: "loopback-only", Usage: "make no DNS query and no connection that leaves this machine"},
		&cli.StringFlag{Name: "admin-token-file", Usage: "`FILE` with the administration token (default: generated in the data directory)"},
		&cli.StringFlag{
			Name: "witness-dir", Value: witness.GetDefaultDirectory(), DefaultText: "/dev/shm/mumble-UID",
			Usage: "`DIRECTORY` in memory, with which a restarted process proves that its disk is not an old copy",
		},
		&cli.StringFlag{Name: "log-level", Value: "info", Usage: "debug, info, warn or error"},
		&cli.StringFlag{Name: "log-format", Value: "text", Usage: "text or json"},
		&cli.BoolFlag{Name: "no-archive", Usage: "run without --archive, although losing this machine then loses its data"},
		&cli.BoolFlag{Name: "new-service", Usage: "without an archive, start on an empty disk although other nodes know a service at this URL"},
	}, newArchiveFlags(), roleFlags)
}

// newBufferFlag returns the flag for daemon.Config.BufferBytes.
func newBufferFlag(defaultSize string) cli.Flag {
	flag := newByteSizeFlag("buffer-bytes", "total `SIZE` of the frames, exports and responses in memory; connections can take as much again", defaultSize)
	flag.Validator = func(text string) error {
		size, err := humanize.ParseBytes(text)
		if err == nil && size < daemon.MinBufferBytes {
			return fmt.Errorf("the minimum is %s", humanize.IBytes(daemon.MinBufferBytes))
		}
		return err
	}
	return flag
}

// runDaemon runs the role that command names, with the flags of newDaemonFlags.
func runDaemon(ctx context.Context, command *cli.Command, open daemon.OpenFunc) error {
	if command.Args().Present() {
		return newUsageError("unexpected argument %q; see `%s --help`", command.Args().First(), command.FullName())
	}
	var logLevel slog.Level
	if err := logLevel.UnmarshalText([]byte(command.String("log-level"))); err != nil {
		return newUsageError("--log-level: %w", err)
	}
	logFormat := command.String("log-format")
	if logFormat != "text" && logFormat != "json" {
		return newUsageError("--log-format=%q is neither text nor json", logFormat)
	}
	groupSecret, acceptedGroupSecret, err := readGroupSecrets(command)
	if err != nil {
		return err
	}
	config := daemon.Config{
		Role:                command.Name,
		Listen:              command.String("listen"),
		DataDir:             command.String("data-dir"),
		PublicURL:           getURL(command, "public-url"),
		AllowPrivateNetwork: command.Bool("allow-private-network"),
		AdminTokenFile:      command.String("admin-token-file"),
		GroupSecret:         groupSecret,
		AcceptedGroupSecret: acceptedGroupSecret,
		WitnessDir:          command.String("witness-dir"),
		LogLevel:            logLevel,
		LogsJSON:            logFormat == "json",
		BufferBytes:         getByteSize(command, "buffer-bytes"),
		ShutdownDelay:       shutdownDelay,
		IsNewService:        command.Bool("new-service"),
	}
	for _, text := range command.StringSlice("trusted-proxy") {
		prefix, err := daemon.ParseTrustedProxy(text)
		if err != nil {
			return newUsageError("--trusted-proxy: %w", err)
		}
		config.TrustedProxies = append(config.TrustedProxies, prefix)
	}
	if config.Archive, err = openDaemonArchive(ctx, command); err != nil {
		return err
	}
	if command.Bool("loopback-only") {
		config.Resolver, config.Dial = netclient.LoopbackNetwork{}, netclient.LoopbackNetwork{}.Dial
	}
	return daemon.Run(ctx, config, open)
}

// newURLFlag returns a flag that holds a service URL. Read it with getURL.
func newURLFlag(name, usage string, required bool) *cli.StringFlag {
	return &cli.StringFlag{Name: name, Usage: usage, Required: required, Validator: func(text string) error {
		return validateURLs([]string{text})
	}}
}

// newURLListFlag returns a repeatable flag of service URLs. Read it with getURLs.
func newURLListFlag(name, usage string, required bool) *cli.StringSliceFlag {
	return &cli.StringSliceFlag{Name: name, Usage: usage, Required: required, Validator: validateURLs}
}

func validateURLs(texts []string) error {
	for _, text := range texts {
		if _, err := netclient.NormalizeURL(text); err != nil {
			return err
		}
	}
	return nil
}

// getURL returns the normalized value of a URL flag, or "" if it has none.
func getURL(command *cli.Command, name string) string {
	normalized, _ := netclient.NormalizeURL(command.String(name)) // Validated during parsing.
	return normalized
}

// getURLs returns the normalized values of a URL list flag.
func getURLs(command *cli.Command, name string) []string {
	var urls []string
	for _, text := range command.StringSlice(name) {
		normalized, _ := netclient.NormalizeURL(text) // Validated during parsing.
		urls = append(urls, normalized)
	}
	return urls
}
