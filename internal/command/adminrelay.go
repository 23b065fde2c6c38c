package command

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/xrpc"
)

func setHostBan(isBanned bool) adminAction {
	return func(ctx context.Context, command *cli.Command, client xrpc.Client) error {
		return client.Procedure(ctx, relay.MethodUpdateHost, relay.HostUpdate{Hostname: command.Args().First(), Banned: &isBanned}, nil)
	}
}

func setHostLimit(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	limit, err := strconv.ParseInt(command.Args().Get(1), 10, 64)
	if err != nil {
		return newUsageError("COUNT is %q; expected a number of accounts", command.Args().Get(1))
	}
	return client.Procedure(ctx, relay.MethodUpdateHost, relay.HostUpdate{Hostname: command.Args().First(), AccountLimit: &limit}, nil)
}

func listRelayHosts(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	var all relay.HostList
	for cursor := ""; ; {
		var page relay.HostList
		if err := client.Query(ctx, "com.atproto.sync.listHosts", url.Values{"cursor": {cursor}}, &page); err != nil {
			return err
		}
		if all.Hosts, cursor = append(all.Hosts, page.Hosts...), page.Cursor; cursor == "" {
			break
		}
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "HOST\tSTATUS\tACCOUNTS\tLIMIT\tSEQ\tREASON")
	for _, host := range all.Hosts {
		fmt.Fprintf(table, "\n%s\t%s\t%d\t%d\t%d\t%q", host.Hostname, host.Status, host.AccountCount, host.AccountLimit, host.Seq, host.Reason)
	}
	_ = table.Flush()
	return printAdminResult(command, all, text.String())
}
