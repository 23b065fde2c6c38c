package command

import (
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/relay"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/view"
)

func setHostBan(isBanned bool) adminAction {
	return func(ctx context.Context, command *cli.Command, client xrpc.Client) error {
		hostname := command.Args().First()
		if err := updateRelayHost(ctx, command, client, relay.HostUpdate{Hostname: hostname, Banned: &isBanned}); !xrpc.HasErrorName(err, "MethodNotImplemented") {
			return err
		}
		return updateViewHost(ctx, command, client, hostpolicy.Update{Hostname: hostname, Banned: &isBanned})
	}
}

func setDomainBan(isBanned bool) adminAction {
	return func(ctx context.Context, command *cli.Command, client xrpc.Client) error {
		if err := client.Procedure(ctx, relay.MethodUpdateDomain, relay.DomainUpdate{Domain: command.Args().First(), Banned: &isBanned}, nil); err != nil {
			return err
		}
		return listBannedDomains(ctx, command, client)
	}
}

func listBannedDomains(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	var list relay.DomainList
	if err := client.Query(ctx, relay.MethodListBannedDomains, nil, &list); err != nil {
		return err
	}
	rows := [][]string{{"BANNED DOMAIN", "KNOWN HOSTS"}}
	for _, banned := range list.Domains {
		rows = append(rows, []string{banned.Domain, strconv.Itoa(banned.HostCount)})
	}
	return printResult(command, list, "%s", formatTable(rows))
}

func setHostGone(isGone bool) adminAction {
	return func(ctx context.Context, command *cli.Command, client xrpc.Client) error {
		return updateViewHost(ctx, command, client, hostpolicy.Update{Hostname: command.Args().First(), Gone: &isGone})
	}
}

func updateViewHost(ctx context.Context, command *cli.Command, client xrpc.Client, update hostpolicy.Update) error {
	var previous, policy hostpolicy.Policy
	if err := client.Procedure(ctx, view.MethodUpdateHost, hostpolicy.Update{Hostname: update.Hostname}, &previous); err != nil {
		return err
	}
	// The update is sent in any case, because previous is that of only one partition.
	if err := client.Procedure(ctx, view.MethodUpdateHost, update, &policy); err != nil {
		return err
	}
	summary := fmt.Sprintf("%s: banned = %t", update.Hostname, policy.Banned)
	if update.Gone != nil {
		summary = fmt.Sprintf("%s: gone = %t", update.Hostname, policy.Gone)
	}
	if policy == previous {
		summary += ", as before; nothing has changed"
	}
	return printResult(command, policy, "%s", summary)
}

func setHostLimit(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	limit, err := strconv.ParseInt(command.Args().Get(1), 10, 64)
	if err != nil {
		return newUsageError("COUNT is %q; expected a number of accounts", command.Args().Get(1))
	}
	return updateRelayHost(ctx, command, client, relay.HostUpdate{Hostname: command.Args().First(), AccountLimit: &limit})
}

func setHostRate(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	const burstSeconds, maxBytesPerSecond = 60, 1 << 40
	rate, err := humanize.ParseBytes(command.Args().Get(1))
	if err != nil || rate > maxBytesPerSecond {
		return newUsageError("SIZE is %q; expected the bytes per second, such as 100KiB, and at most 1TiB", command.Args().Get(1))
	}
	quota := hostpolicy.ByteQuota{BurstBytes: burstSeconds * int64(rate), BytesPerSecond: int64(rate)}
	return updateRelayHost(ctx, command, client, relay.HostUpdate{Hostname: command.Args().First(), HostQuota: &quota})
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

// updateRelayHost prints the resulting status, and says so if the update has no effect now.
func updateRelayHost(ctx context.Context, command *cli.Command, client xrpc.Client, update relay.HostUpdate) error {
	var previous, status relay.HostStatus
	query := url.Values{"hostname": {update.Hostname}}
	previousError := client.Query(ctx, "com.atproto.sync.getHostStatus", query, &previous) // Any other error than HostNotFound recurs below.
	if err := client.Procedure(ctx, relay.MethodUpdateHost, update, nil); err != nil {
		return err
	}
	if err := client.Query(ctx, "com.atproto.sync.getHostStatus", query, &status); err != nil {
		return fmt.Errorf("the update is applied, but reading the host's status failed: %w", err)
	}
	remark := ""
	switch {
	case xrpc.HasErrorName(previousError, "HostNotFound"):
		remark = "\nThe relay did not know this host, so the update affects no current account."
	case previousError == nil && (previous.Status == "banned") == (status.Status == "banned") && previous.AccountLimit == status.AccountLimit && previous.HostQuota == status.HostQuota:
		remark = "\nThe host already had this policy; nothing has changed."
	}
	return printResult(command, status, "%s%s", formatRelayHosts(status), remark)
}

func formatRelayHosts(hosts ...relay.HostStatus) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "HOST\tSTATUS\tACCOUNTS\tLIMIT\tBYTES/S\tSEQ\tREASON")
	for _, host := range hosts {
		fmt.Fprintf(table, "\n%s\t%s\t%d\t%d\t%d\t%d\t%q", host.Hostname, host.Status, host.AccountCount, host.AccountLimit, host.HostQuota.BytesPerSecond, host.Seq, host.Reason)
	}
	_ = table.Flush()
	return text.String()
}
