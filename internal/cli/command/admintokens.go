package command

import (
	"context"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/purge"
	"mumble.social/mumble/internal/host/administration"
)

func newTokenCommand() *cli.Command {
	return &cli.Command{
		Name: "token", Usage: "manage the named tokens of a host's operators",
		Commands: []*cli.Command{
			{
				Name: "create", Usage: "print a new token, for --admin-token-file", ArgsUsage: "NAME", Action: withAdminClient(1, createToken),
				Flags: []cli.Flag{&cli.StringFlag{Name: "role", Required: true, Usage: "`ROLE` of the token: viewer, moderator or admin"}},
			},
			{Name: "list", Usage: "show the names and roles", Action: withAdminClient(0, listTokens)},
			{Name: "revoke", Usage: "make a token invalid", ArgsUsage: "NAME", Action: withAdminClient(1, revokeToken)},
		},
	}
}

func createToken(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	token := administration.Token{Name: command.Args().First(), Role: administration.Role(command.String("role"))}
	if err := client.Procedure(ctx, administration.MethodCreateToken, token, &token); err != nil {
		return err
	}
	return printResult(command, token, "%s", token.Secret)
}

func listTokens(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	var list administration.TokenList
	if err := client.Query(ctx, administration.MethodListTokens, nil, &list); err != nil {
		return err
	}
	rows := [][]string{{"NAME", "ROLE", "CREATED"}}
	for _, token := range list.Tokens {
		rows = append(rows, []string{token.Name, string(token.Role), purge.FormatTime(token.CreatedAt)})
	}
	return printResult(command, list, "%s", formatTable(rows))
}

func revokeToken(ctx context.Context, command *cli.Command, client xrpc.Client) error {
	input := map[string]string{"name": command.Args().First()}
	if err := client.Procedure(ctx, administration.MethodRevokeToken, input, nil); err != nil {
		return err
	}
	return printResult(command, input, "Revoked the token of %s.", input["name"])
}
