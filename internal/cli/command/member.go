package command

import (
	"context"
	"fmt"
	"text/tabwriter"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication"
)

func newMemberCommand() *cli.Command {
	return &cli.Command{
		Name:     "member",
		Usage:    "list, add or remove the members of a replicated directory, host, relay or indexer",
		Category: categoryOperate,
		Commands: []*cli.Command{
			{Name: "list", Usage: "show the members, as their leader sees them", Flags: newNodeAdminFlags(newJSONFlag()), Action: listMembers},
			newMemberChangeCommand("add", "add a running member, and wait until it has caught up and votes", replication.AddMemberNSID),
			newMemberChangeCommand("remove", "remove a member, running or not", replication.RemoveMemberNSID,
				&cli.BoolFlag{Name: "stopped", Usage: "state that the member's process has ended, which a directory with --local-witnesses cannot tell from a network fault"}),
		},
	}
}

// newNodeAdminFlags returns the flags that name one node and its administration token, followed by commandFlags.
func newNodeAdminFlags(commandFlags ...cli.Flag) []cli.Flag {
	return append([]cli.Flag{
		newURLFlag("node", "`URL` of any running member", true),
		&cli.StringFlag{Name: "admin-token-file", Required: true, Usage: "`FILE` with the group's administration token"},
	}, commandFlags...)
}

func newNodeAdminClient(command *cli.Command) (xrpc.Client, error) {
	token, err := daemon.ReadSecretFile(command.String("admin-token-file"))
	if err != nil {
		return xrpc.Client{}, fmt.Errorf("--admin-token-file: %w", err)
	}
	return xrpc.Client{HTTP: netclient.NewUnguarded().DirectHTTP(), BaseURL: getURL(command, "node"), Token: token}, nil
}

func listMembers(ctx context.Context, command *cli.Command) error {
	client, err := newNodeAdminClient(command)
	if err != nil {
		return err
	}
	var list replication.MemberList
	if err := client.Query(ctx, replication.ListMembersNSID, nil, &list); err != nil {
		return err
	}
	return printMembers(command, list)
}

func newMemberChangeCommand(name, usage, nsid string, flags ...cli.Flag) *cli.Command {
	change := func(ctx context.Context, command *cli.Command) error {
		if command.NArg() != 1 {
			return newUsageError("`%s` takes the URL of one member", command.FullName())
		}
		client, err := newNodeAdminClient(command)
		if err != nil {
			return err
		}
		var list replication.MemberList
		if err := client.Procedure(ctx, nsid, replication.MemberRequest{URL: command.Args().First(), IsStopped: command.Bool("stopped")}, &list); err != nil {
			return err
		}
		return printMembers(command, list)
	}
	return &cli.Command{Name: name, Usage: usage, ArgsUsage: "URL", Flags: newNodeAdminFlags(append(flags, newJSONFlag())...), Action: change}
}

func printMembers(command *cli.Command, list replication.MemberList) error {
	if command.Bool("json") {
		return printJSON(command, list)
	}
	table := tabwriter.NewWriter(command.Root().Writer, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "URL\tSTATE\tRESPONSIVE\tLAG (ENTRIES)")
	for _, member := range list.Members {
		state := "follower"
		if member.IsLeader {
			state = "leader"
		} else if member.IsLearner {
			state = "learner"
		}
		fmt.Fprintf(table, "%s\t%s\t%t\t%d\n", member.URL, state, member.IsResponsive, member.LagEntries)
	}
	for _, url := range list.SpareURLs {
		fmt.Fprintf(table, "%s\tspare\ttrue\t-\n", url)
	}
	return table.Flush()
}
