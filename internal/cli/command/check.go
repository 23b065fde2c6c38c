package command

import (
	"context"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/testing/checker"
)

func newCheckCommand() *cli.Command {
	return &cli.Command{
		Name: "check", Category: categoryMeasure, Usage: "check histories of `mumble bench` against the promises", ArgsUsage: "HISTORY...",
		Flags: []cli.Flag{
			&cli.DurationFlag{Name: "freshness-bound", Value: checker.DefaultFreshnessBound, Usage: "bound for 99% of commits in healthy windows; 0 skips the check"},
			&cli.DurationFlag{Name: "clock-tolerance", Value: 100 * time.Millisecond, Usage: "largest clock offset between load generators, if there are several"},
			newJSONFlag(),
		},
		Action: runCheck,
	}
}

func runCheck(ctx context.Context, command *cli.Command) error {
	if !command.Args().Present() {
		return newUsageError("name at least one history; `mumble bench --history FILE` records one")
	}
	options := checker.Options{FreshnessBound: command.Duration("freshness-bound"), ClockTolerance: command.Duration("clock-tolerance")}
	report, err := checker.Check(ctx, options, command.Args().Slice()...)
	if err != nil {
		return err
	}
	if command.Bool("json") {
		err = printJSON(command, report)
	} else {
		report.WriteText(command.Root().Writer)
	}
	if err == nil && len(report.Violations) > 0 {
		err = fmt.Errorf("the history breaks %d rules", len(report.Violations))
	}
	return err
}
