package command

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/view/indexer/remote"
)

func newPartitionCommand() *cli.Command {
	return &cli.Command{
		Name:     "partition",
		Category: categoryOperate,
		Usage:    "list, split and move the partitions of a view",
		Commands: []*cli.Command{
			{
				Name:   "list",
				Usage:  "show each indexer of the given partitions and of their successors",
				Flags:  []cli.Flag{newURLListFlag("indexer", "`URL` of any member of a partition", true), newViewSecretFlag(true), newJSONFlag()},
				Action: runPartitionList,
			},
			newHandoverCommand("split", "replace a serving partition with several that divide its slots"),
			newHandoverCommand("move", "replace a serving partition with one on other machines"),
		},
	}
}

func newHandoverCommand(name, usage string) *cli.Command {
	return &cli.Command{
		Name:  name,
		Usage: usage,
		Description: "First start the new partitions with `mumble indexer --standby --slots RANGE`. They copy from the old one,\n" +
			"which then retires, and query nodes follow by themselves. After an interruption, run the same command again.",
		Flags: []cli.Flag{
			newURLFlag("from", "`URL` of any member of the serving partition", true),
			newURLListFlag("to", "`URL` of any member of each new partition", true),
			newViewSecretFlag(true),
		},
		Action: func(ctx context.Context, command *cli.Command) error {
			connector, err := newIndexerConnector(command)
			if err != nil {
				return err
			}
			return connector.HandOver(ctx, getURL(command, "from"), getURLs(command, "to"), func(line string) {
				fmt.Fprintln(command.Root().Writer, line)
			})
		},
	}
}

func newIndexerConnector(command *cli.Command) (remote.Connector, error) {
	secret, err := daemon.ReadSecretFile(command.String("group-secret-file"))
	if err != nil {
		return remote.Connector{}, newUsageError("--group-secret-file: %w", err)
	}
	return remote.NewConnector(netclient.NewUnguarded(), secret, nil), nil
}

func runPartitionList(ctx context.Context, command *cli.Command) error {
	connector, err := newIndexerConnector(command)
	if err != nil {
		return err
	}
	members, err := connector.ListMembers(ctx, getURLs(command, "indexer"))
	if err != nil {
		return err
	}
	if command.Bool("json") {
		return printJSON(command, members)
	}
	table := tabwriter.NewWriter(command.Root().Writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "URL\tSLOTS\tPHASE\tLEADER\tOFFSET\tSTATE")
	for _, member := range members {
		if member.Description == nil {
			fmt.Fprintf(table, "%s\t\t\t\t\t%s\n", member.URL, member.Error)
			continue
		}
		state := "ready"
		if len(member.BuildingIndexes) > 0 {
			state = "building " + strings.Join(member.BuildingIndexes, ", ")
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%t\t%d\t%s\n", member.URL, member.Slots, member.Phase, member.IsLeader, member.Offset, cmp.Or(member.NotReady, state))
	}
	return table.Flush()
}
