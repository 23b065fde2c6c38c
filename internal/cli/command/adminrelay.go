package command

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view"
)

func setHostBan(isBanned bool) adminAction {
	return func(ctx context.Context, command *cli.Command, client xrpc.Client) error {
		hostname := command.Args().First()
		if err := updateRelayHost(ctx, command, client, relay.HostUpdate{Hostname: hostname, Banned: &isBanned}); !xrpc.HasErrorName(err, "MethodNotImplemented") {
			return err
		}
		var policy reposync.HostPolicy
		if err := client.Procedure(ctx, view.MethodUpdateHost, reposync.HostUpdate{Hostname: hostname, Banned: &isBanned}, &policy); err != nil {
			return err
		}
		return printResult(command, policy, "%s: banned = %t", hostname, policy.Banned)
	}
}

func setHostLimit(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	limit, err := strconv.ParseInt(command.Args().Get(1), 10, 64)
	if err != nil {
		return newUsageError("COUNT is %q; expected a number of accounts", command.Args().Get(1))
	}
	return updateRelayHost(ctx, command, client, relay.HostUpdate{Hostname: command.Args().First(), AccountLimit: &limit})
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
	return printResult(command, all, "%s", formatRelayHosts(all.Hosts...))
}

// updateRelayHost prints the resulting status, in which a mistyped hostname has no accounts.
func updateRelayHost(ctx context.Context, command *cli.Command, client xrpc.Client, update relay.HostUpdate) error {
	if err := client.Procedure(ctx, relay.MethodUpdateHost, update, nil); err != nil {
		return err
	}
	var status relay.HostStatus
	if err := client.Query(ctx, "com.atproto.sync.getHostStatus", url.Values{"hostname": {update.Hostname}}, &status); err != nil {
		return fmt.Errorf("the update is applied, but reading the host's status failed: %w", err)
	}
	return printResult(command, status, "%s", formatRelayHosts(status))
}

func formatRelayHosts(hosts ...relay.HostStatus) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "HOST\tSTATUS\tACCOUNTS\tLIMIT\tSEQ\tREASON")
	for _, host := range hosts {
		fmt.Fprintf(table, "\n%s\t%s\t%d\t%d\t%d\t%q", host.Hostname, host.Status, host.AccountCount, host.AccountLimit, host.Seq, host.Reason)
	}
	_ = table.Flush()
	return text.String()
}
