package command

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/cli/cluster"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/testing/checker/audit"
)

func newAuditCommand() *cli.Command {
	return &cli.Command{
		Name: "audit", Category: categoryMeasure, Usage: "compare what views serve with an account's signed repository",
		ArgsUsage: "DID|HANDLE", Flags: newNetworkFlags(newConfigDirectoryFlag()), Action: runAudit,
	}
}

func runAudit(ctx context.Context, command *cli.Command) error {
	if command.NArg() != 1 {
		return newUsageError("name one DID or handle")
	}
	manifest, err := loadNetwork(command)
	if err != nil {
		return err
	}
	views := manifest.SelectServices(cluster.RoleView)
	if len(views) == 0 {
		return newUsageError("name the view to audit with --view")
	}
	actor, err := expandAccountName(command, command.Args().First())
	if err != nil {
		return err
	}
	network := netclient.NewUnguarded()
	account, err := resolveAccount(ctx, network, manifest, actor)
	if err != nil {
		return err
	}
	var results []audit.Result
	for _, view := range views {
		target := audit.Target{DID: string(account.DID), SigningKey: account.SigningKey.DIDKey(), HostURL: account.Host, ViewURL: view.URL}
		result, err := audit.Run(ctx, network.HTTP(), target)
		if err != nil {
			return err
		}
		if results = append(results, result); !command.Bool("json") {
			printAudit(command.Root().Writer, result)
		}
	}
	if command.Bool("json") {
		err = printJSON(command, results)
	}
	if index := slices.IndexFunc(results, func(result audit.Result) bool { return len(result.Differences) > 0 }); index >= 0 {
		return fmt.Errorf("%s differs from the signed repository", results[index].View)
	}
	return err
}

func printAudit(output io.Writer, result audit.Result) {
	verdict := "matches"
	if len(result.Differences) > 0 {
		verdict = "DIFFERS from"
	}
	fmt.Fprintf(output, "%s %s %s at %s (%d records, %d feed items)\n  signed root    %s\n  computed root  %s\n",
		result.View, verdict, result.DID, result.Rev, result.RecordCount, result.FeedItemCount, result.SignedRoot, result.ComputedRoot)
	for _, difference := range result.Differences {
		fmt.Fprintf(output, "  %s\n", difference)
	}
}
