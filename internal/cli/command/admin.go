package command

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/administration"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
)

func newAdminCommand() *cli.Command {
	const accountArgument = "DID|HANDLE"
	return &cli.Command{
		Name: "admin", Category: categoryOperate, Usage: "manage a host's invites and accounts, a relay's bans and quotas, or a view's takedowns and bans",
		Flags: []cli.Flag{
			newURLFlag("url", "`URL` of the node", false),
			&cli.StringFlag{Name: "admin-token-file", Usage: "`FILE` with the node's administration token (admin-token in its data directory), or a host's named token"},
			&cli.StringFlag{Name: "reason", Usage: "`TEXT` that a host's audit log stores with the change"},
			newJSONFlag(),
		},
		Commands: slices.Concat([]*cli.Command{newListAccountsCommand()}, newPurgeCommands(), []*cli.Command{
			{
				Name: "invite", Usage: "create an invite code on a host", Action: withAdminClient(0, createInvite),
				Flags: []cli.Flag{&cli.IntFlag{Name: "uses", Value: 1, Usage: "`COUNT` of signups that the code allows"}},
			},
			{Name: "revoke-invite", Usage: "disable an invite code", ArgsUsage: "CODE|FINGERPRINT", Action: withAdminClient(1, revokeInvite)},
			newReportsCommand(),
			{Name: "resolve-report", Usage: "close the reports about a subject, or delete one report", ArgsUsage: "DID|HANDLE|AT-URI|ID", Action: withAdminClient(1, resolveReport)},
			newAuditLogCommand(), newTokenCommand(),
			{Name: "reset-password", Usage: "set and print a random password, and end the account's sessions", ArgsUsage: accountArgument, Action: withAdminClient(1, resetPassword)},
			{Name: "subscribers", Usage: "show which relays read a host, and their lag", Action: withAdminClient(0, showSubscribers)},
			{Name: "hosts", Usage: "list the hosts that a relay crawls", Action: withAdminClient(0, listRelayHosts)},
			{Name: "ban-host", Usage: "stop a relay from reading a host", ArgsUsage: "HOST", Action: withAdminClient(1, setHostBan(true))},
			{Name: "unban-host", Usage: "lift a ban; the relay catches up", ArgsUsage: "HOST", Action: withAdminClient(1, setHostBan(false))},
			{Name: "ban-domain", Usage: "stop a relay from reading any host in a domain", ArgsUsage: "DOMAIN", Action: withAdminClient(1, setDomainBan(true))},
			{Name: "unban-domain", Usage: "lift the ban of a domain; the relay catches up", ArgsUsage: "DOMAIN", Action: withAdminClient(1, setDomainBan(false))},
			{Name: "banned-domains", Usage: "list the domains that a relay bans", Action: withAdminClient(0, listBannedDomains)},
			{Name: "declare-host-gone", Usage: "make a view serve what it has of a host's accounts, without waiting for the host to confirm them", ArgsUsage: "HOST", Action: withAdminClient(1, setHostGone(true))},
			{Name: "undeclare-host-gone", Usage: "make a view wait for the host again", ArgsUsage: "HOST", Action: withAdminClient(1, setHostGone(false))},
			{Name: "throttle-host", Usage: "set how many bytes of commits per second a relay accepts from a host, such as 100KiB; 0 is unlimited", ArgsUsage: "HOST SIZE", Action: withAdminClient(2, setHostRate)},
			{Name: "limit-host", Usage: "set how many accounts a relay accepts from a host; 0 is unlimited", ArgsUsage: "HOST COUNT", Action: withAdminClient(2, setHostLimit)},
		}),
	}
}

// adminAction is a subcommand of `mumble admin`. client sends the administration token.
type adminAction func(ctx context.Context, command *cli.Command, client xrpc.Client) error

// withAdminClient returns an action that takes exactly argumentCount arguments.
func withAdminClient(argumentCount int, action adminAction) cli.ActionFunc {
	return func(ctx context.Context, command *cli.Command) error {
		if err := checkArgumentCount(command, argumentCount); err != nil {
			return err
		}
		if command.String("url") == "" || command.String("admin-token-file") == "" {
			return newUsageError("`%s` needs --url URL and --admin-token-file FILE (admin-token in the data directory of the node or of `mumble up`)", command.FullName())
		}
		token, err := daemon.ReadSecretFile(command.String("admin-token-file"))
		if err != nil {
			return fmt.Errorf("--admin-token-file: %w", err)
		}
		network := netclient.NewUnguarded()
		defer network.Close()
		header := http.Header{administration.ReasonHeader: {url.PathEscape(command.String("reason"))}}
		return action(ctx, command, xrpc.Client{HTTP: network.DirectHTTP(), BaseURL: getURL(command, "url"), Token: token, Header: header})
	}
}

func createInvite(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	var output map[string]string
	if err := client.Procedure(ctx, "com.atproto.server.createInviteCode", map[string]int{"useCount": command.Int("uses")}, &output); err != nil {
		return err
	}
	return printResult(command, output, "%s", output["code"])
}

func revokeInvite(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	input := map[string][]string{"codes": command.Args().Slice()}
	if err := client.Procedure(ctx, "com.atproto.admin.disableInviteCodes", input, nil); err != nil {
		return err
	}
	return printResult(command, input, "The host accepts no signup with the code %s.", command.Args().First())
}

func resetPassword(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	password := strings.ToLower(rand.Text())
	input := map[string]string{"did": command.Args().First(), "password": password}
	if err := client.Procedure(ctx, "com.atproto.admin.updateAccountPassword", input, nil); err != nil {
		return err
	}
	return printResult(command, map[string]string{"password": password}, "%s", password)
}
