package command

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/useraccount"
)

func newAppsCommand() *cli.Command {
	return &cli.Command{Name: "apps", Usage: "manage app passwords, and the apps that have signed in with OAuth", Commands: []*cli.Command{
		newUserCommand(&cli.Command{Name: "list", Usage: "list app passwords and OAuth sessions"}, 0, withSession(listApps)),
		newUserCommand(&cli.Command{
			Name: "add-password", ArgsUsage: "NAME", Usage: "create and print a password that cannot manage the account",
			Flags: []cli.Flag{&cli.BoolFlag{Name: "privileged", Usage: "also allow direct messages"}},
		}, 1, withSession(addAppPassword)),
		newUserCommand(&cli.Command{Name: "revoke", ArgsUsage: "NAME|CLIENT-ID", Usage: "revoke an app password or an OAuth client"}, 1, withSession(revokeApp)),
	}}
}

func withSession(action func(context.Context, *cli.Command, *client.Client) error) userAction {
	return withRequestTimeout(func(ctx context.Context, command *cli.Command, manager *useraccount.Manager) error {
		return manager.UseCurrentHost(ctx, func(session *client.Client) error { return action(ctx, command, session) })
	})
}

// appAccess is an app password, which has a Name, or an OAuth session, which has a ClientID and a Scope.
type appAccess struct {
	Name      string    `json:"name,omitempty"`
	ClientID  string    `json:"clientId,omitempty"`
	Scope     string    `json:"scope,omitempty"`
	CreatedAt time.Time `json:"createdAt"`
}

func fetchApps(ctx context.Context, session *client.Client) ([]appAccess, error) {
	var output struct{ Passwords, Authorizations []appAccess }
	if err := session.Query(ctx, "com.atproto.server.listAppPasswords", nil, &output); err != nil {
		return nil, err
	}
	err := session.Query(ctx, "social.mumble.server.listAuthorizations", nil, &output)
	return append(output.Passwords, output.Authorizations...), err
}

func listApps(ctx context.Context, command *cli.Command, session *client.Client) error {
	accesses, err := fetchApps(ctx, session)
	if err != nil {
		return err
	}
	var lines []string
	for _, access := range accesses {
		lines = append(lines, fmt.Sprintf("%s  %q  (%s)", access.CreatedAt.Format(time.DateOnly), cmp.Or(access.Name, access.ClientID), cmp.Or(access.Scope, "app password")))
	}
	return printResult(command, accesses, "%s", cmp.Or(strings.Join(lines, "\n"), "No app has access."))
}

func addAppPassword(ctx context.Context, command *cli.Command, session *client.Client) error {
	var output map[string]any
	input := map[string]any{"name": command.Args().First(), "privileged": command.Bool("privileged")}
	if err := session.Procedure(ctx, "com.atproto.server.createAppPassword", input, &output); err != nil {
		return err
	}
	return printResult(command, output, "%s", output["password"])
}

func revokeApp(ctx context.Context, command *cli.Command, session *client.Client) error {
	accesses, err := fetchApps(ctx, session)
	if err != nil {
		return err
	}
	name := command.Args().First()
	method, input := "social.mumble.server.revokeAuthorization", map[string]string{"clientId": name}
	if slices.ContainsFunc(accesses, func(access appAccess) bool { return access.Name == name && name != "" }) {
		method, input = "com.atproto.server.revokeAppPassword", map[string]string{"name": name}
	}
	if err := session.Procedure(ctx, method, input, nil); err != nil {
		return err
	}
	return printResult(command, input, "Revoked %q.", name)
}
