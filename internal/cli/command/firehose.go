package command

import (
	"cmp"
	"context"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/cli/display"
	"mumble.social/mumble/internal/cli/useraccount"
	"mumble.social/mumble/internal/platform/netclient"
)

func newFirehoseCommand() *cli.Command {
	return &cli.Command{
		Name:     "firehose",
		Category: categoryAccount,
		Usage:    "print the event stream of a relay or a host",
		Flags: []cli.Flag{
			newURLFlag("relay", "`URL` of the relay or host (default: "+useraccount.DefaultRelayURL+")", false),
			&cli.Int64Flag{Name: "cursor", HideDefault: true, Usage: "start after this `SEQ`; 0 replays every retained event (default: only new events)"},
			&cli.IntFlag{Name: "limit", HideDefault: true, Usage: "stop after `COUNT` events"},
			&cli.StringSliceFlag{Name: "did", Usage: "print only events of this `DID`"},
			&cli.StringSliceFlag{Name: "collection", Usage: "print only operations in this `NSID`"},
			newJSONFlag(),
		},
		Action: printFirehose,
	}
}

func printFirehose(ctx context.Context, command *cli.Command) error {
	if command.Args().Present() || command.Int64("cursor") < 0 || command.Int("limit") < 0 {
		return newUsageError("`mumble firehose` takes no arguments, and no negative --cursor or --limit")
	}
	firehose := display.Firehose{
		URL:         cmp.Or(getURL(command, "relay"), useraccount.DefaultRelayURL),
		Collections: command.StringSlice("collection"),
		Limit:       command.Int("limit"),
		AsJSON:      command.Bool("json"),
		Output:      command.Root().Writer,
		Notices:     command.Root().ErrWriter,
	}
	if command.IsSet("cursor") {
		firehose.Cursor = new(command.Int64("cursor"))
	}
	for _, text := range command.StringSlice("did") {
		did, err := ids.ParseDID(text)
		if err != nil {
			return newUsageError("--did: %w", err)
		}
		firehose.DIDs = append(firehose.DIDs, did)
	}
	network := netclient.NewUnguarded()
	defer network.Close()
	return firehose.Run(ctx, network)
}
