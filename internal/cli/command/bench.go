package command

import (
	"context"
	"errors"
	"fmt"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/report"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

func newBenchCommand() *cli.Command {
	return &cli.Command{
		Name:        "bench",
		Category:    categoryMeasure,
		Usage:       "run a workload, check every answer, and report freshness, latency and cost",
		Description: "docs/benchmarks.md describes workload files. The exit status is 1 after a wrong answer or a missed threshold.",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "workload", Usage: "workload `FILE`, such as workloads/quick.yaml", Local: true},
			&cli.StringFlag{Name: "cluster", Usage: "drive the network in this cluster.json `FILE` instead of starting the workload's topology", Local: true},
			&cli.StringFlag{Name: "history", Usage: "record what clients sent and received in `FILE`, for mumble check", Local: true},
			&cli.StringFlag{Name: "binary", Usage: "start the nodes from the program at `PATH` (default: this one)", Local: true},
			&cli.StringFlag{Name: "data-dir", Usage: "keep the started network's data and logs in `DIR` (default: a temporary directory)", Local: true},
			&cli.StringFlag{Name: "population", Usage: "save the loaded accounts to `FILE`, or resume them if it exists", Local: true},
			&cli.StringFlag{Name: "share", Value: "1/1", Usage: "send part `N/COUNT` of the workload, beside other load generators", Local: true},
			&cli.StringFlag{Name: "run-id", Usage: "`NAME` by which the shares of one run find each other; new for each run", Local: true},
			&cli.StringFlag{Name: "site", Usage: "send the readers' requests only to query nodes in the topology's site `NAME`", Local: true},
			&cli.BoolFlag{Name: "json", Usage: "print JSON", Local: true},
		},
		Action:   runBench,
		Commands: []*cli.Command{newBenchMergeCommand(), newBenchPlotCommand(), newBenchSyntheticCommand(), newLyingRelayCommand(), newLyingDirectoryCommand()},
	}
}

func runBench(ctx context.Context, command *cli.Command) error {
	if command.String("workload") == "" || command.Args().Present() {
		return newUsageError("expected --workload FILE and no arguments; see `mumble bench --help`")
	}
	definition, err := workload.ReadFile(command.String("workload"))
	if err != nil {
		return usageError{err}
	}
	share, err := population.ParseShare(command.String("share"))
	if err != nil {
		return usageError{err}
	}
	config := loadgen.Config{
		Workload: definition, ClusterPath: command.String("cluster"), HistoryPath: command.String("history"),
		Binary: command.String("binary"), DataDir: command.String("data-dir"), PopulationPath: command.String("population"),
		Share: share, Site: command.String("site"), RunID: command.String("run-id"), Progress: command.Root().ErrWriter, OwnsProcess: true,
	}
	if err := config.Validate(); err != nil {
		return usageError{err}
	}
	result, err := loadgen.Run(ctx, config)
	if err != nil {
		return err
	}
	return printReport(command, result)
}

// printReport returns an error if the report did not pass.
func printReport(command *cli.Command, result *report.Report) (err error) {
	if command.Bool("json") {
		err = printJSON(command, result)
	} else {
		err = result.WriteText(command.Root().Writer)
	}
	if !result.Passed {
		return errors.Join(err, fmt.Errorf("workload %s failed: %s", result.Workload, result.Problems[0]))
	}
	return err
}

func newBenchMergeCommand() *cli.Command {
	return &cli.Command{
		Name:      "merge",
		Usage:     "merge the JSON reports of all shares of a run, or their histories",
		ArgsUsage: "FILE...",
		Flags: []cli.Flag{
			&cli.StringFlag{Name: "history", Usage: "treat the arguments as histories, and write their union to `FILE`"},
			newJSONFlag(),
		},
		Action: func(_ context.Context, command *cli.Command) error {
			paths := command.Args().Slice()
			if len(paths) == 0 {
				return newUsageError("expected the files to merge; see `mumble bench merge --help`")
			}
			if output := command.String("history"); output != "" {
				return history.Merge(output, paths...)
			}
			merged, err := report.MergeFiles(paths)
			if err != nil {
				return err
			}
			return printReport(command, merged)
		},
	}
}

func newBenchPlotCommand() *cli.Command {
	return &cli.Command{
		Name:      "plot",
		Usage:     "print an SVG plot of a JSON report's latencies over time",
		ArgsUsage: "FILE",
		Flags:     []cli.Flag{&cli.BoolFlag{Name: "against-load", Usage: "plot each window of the workload against its request rate instead"}},
		Action: func(_ context.Context, command *cli.Command) error {
			if command.Args().Len() != 1 {
				return newUsageError("expected one report; see `mumble bench plot --help`")
			}
			result, err := report.ReadFile(command.Args().First())
			if err != nil {
				return err
			}
			if command.Bool("against-load") {
				return result.PlotAgainstLoad(command.Root().Writer)
			}
			return result.PlotOverTime(command.Root().Writer)
		},
	}
}
