package command

import (
	"context"
	"os"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/testing/synthetic"
)

func newBenchSyntheticCommand() *cli.Command {
	return &cli.Command{
		Name:        "synthetic",
		Usage:       "backfill, damage and read one real view whose hosts generate their repositories from a seed",
		Description: "docs/benchmarks.md describes the workload file. With --machines, run the same command on each of them.",
		Flags: append(newNetworkArchiveFlags(),
			&cli.StringFlag{Name: "workload", Required: true, Usage: "workload `FILE`, such as workloads/synthetic/quick.yaml"},
			&cli.StringFlag{Name: "data-dir", Required: true, Usage: "new or empty `DIR` for the nodes' data and logs"},
			&cli.StringFlag{Name: "binary", Usage: "start the view's nodes from the program at `PATH` (default: this one)"},
			&cli.StringFlag{Name: "history", Usage: "record a sample of accounts in `FILE`, for mumble check"},
			&cli.StringSliceFlag{Name: "machines", Usage: "`ADDRESSES` of all machines, in the order of the topology's placement"},
			&cli.StringFlag{Name: "machine", Usage: "this machine's `ADDRESS` in --machines"},
			&cli.StringFlag{Name: "secret-file", Usage: "`FILE` with the same random text on every machine"},
			newJSONFlag(),
		),
		Action: runBenchSynthetic,
	}
}

func runBenchSynthetic(ctx context.Context, command *cli.Command) error {
	definition, err := synthetic.ReadWorkload(command.String("workload"))
	if err != nil {
		return usageError{err}
	}
	options, err := getClusterOptions(command)
	if err != nil {
		return err
	}
	if command.IsSet("machines") && command.String("machine") == "" {
		return newUsageError("--machines needs --machine")
	}
	if entries, _ := os.ReadDir(options.DataDir); len(entries) > 0 { // A directory that is absent has no entries.
		return newUsageError("--data-dir %q is not empty, and a backfill must start from nothing", options.DataDir)
	}
	result, err := synthetic.Run(ctx, synthetic.Config{
		Workload: definition, Cluster: options, Machine: command.String("machine"), Binary: command.String("binary"),
		HistoryPath: command.String("history"), Progress: command.Root().ErrWriter,
	})
	if result == nil {
		return err
	}
	return printReport(command, result)
}
