package command

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/cli/trace"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
)

func newTraceCommand() *cli.Command {
	return &cli.Command{
		Name: "trace", Category: categoryOperate, Usage: "show where a post or account is, and why a relay or view is behind",
		ArgsUsage: "AT-URI|DID|HANDLE",
		Flags: newNetworkFlags(
			newConfigDirectoryFlag(),
			&cli.BoolFlag{Name: "repair", Usage: "ask each relay and view that is behind to fetch the repository's head now"},
			&cli.StringFlag{Name: "admin-token-file", Usage: "`FILE` with the administration token, for --repair (default: that of `mumble up`)"},
		),
		Action: runTrace,
	}
}

func runTrace(ctx context.Context, command *cli.Command) error {
	if command.NArg() != 1 {
		return newUsageError("name one AT-URI, DID or handle")
	}
	manifest, err := loadNetwork(command)
	if err != nil {
		return err
	}
	actor, path, _ := strings.Cut(strings.TrimPrefix(strings.TrimSpace(command.Args().First()), "at://"), "/")
	if actor, err = expandAccountName(ctx, command, actor); err != nil {
		return err
	}
	network := newManifestClient(manifest)
	account, err := resolveAccount(ctx, network, manifest, actor)
	if err != nil {
		return err
	}
	consumers := slices.Concat(manifest.SelectServices(cluster.RoleRelay), manifest.SelectRole(cluster.RoleView))
	report := trace.Run(ctx, network.HTTP(), account, strings.TrimSuffix(path, "/"), consumers)
	if command.Bool("json") {
		err = printJSON(command, report)
	} else {
		err = printTrace(command.Root().Writer, report)
	}
	problem := report.FindProblem()
	switch {
	case err != nil || problem == nil:
		return err
	case problem.Role == cluster.RoleHost:
		return fmt.Errorf("the first problem is at the host, %s", problem.URL)
	case command.Bool("repair"):
		return requestRepairs(ctx, command, manifest, report)
	}
	return fmt.Errorf("the first hop that is behind is %s; --repair asks it to fetch the repository now", problem.Name)
}

func printTrace(output io.Writer, report trace.Report) error {
	fmt.Fprintf(output, "%s\n\n", terminal.EscapeLine(strings.TrimSpace(string(report.DID)+" "+report.Path)))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, hop := range report.Hops {
		revision := "-"
		if hop.Rev != 0 {
			revision = hop.Rev.String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", hop.Name, hop.URL, revision, terminal.EscapeLine(cmp.Or(hop.Problem, "up to date")))
		if hop.Note != "" {
			fmt.Fprintf(table, "\t\t\t%s\n", terminal.EscapeLine(hop.Note))
		}
	}
	return table.Flush()
}

func requestRepairs(ctx context.Context, command *cli.Command, manifest cluster.Manifest, report trace.Report) error {
	token, err := daemon.ReadSecretFile(cmp.Or(command.String("admin-token-file"), manifest.AdminTokenFile))
	if err != nil {
		return fmt.Errorf("--repair needs --admin-token-file: %w", err)
	}
	for _, hop := range report.Hops {
		if hop.Problem == "" {
			continue
		}
		if err := trace.RequestRepair(ctx, xrpc.Client{HTTP: netclient.NewUnguarded().HTTP(), BaseURL: hop.URL, Token: token}, report.DID); err != nil {
			return fmt.Errorf("requesting a repair from %s: %w", hop.Name, err)
		}
		fmt.Fprintf(command.Root().ErrWriter, "Requested a repair from %s\n", hop.Name)
	}
	return nil
}
