package command

import (
	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/platform/ratelimit"
)

func newRateLimitFlag(example string) cli.Flag {
	return &cli.StringSliceFlag{Name: "rate-limit", Usage: "`NAME=COUNT/INTERVAL` that replaces a default limit, such as " + example}
}

// getRateLimits returns the policies that --rate-limit makes of those in defaults.
func getRateLimits(command *cli.Command, defaults ratelimit.Policies) (ratelimit.Policies, error) {
	overrides, err := defaults.ParseOverrides(command.StringSlice("rate-limit"))
	if err != nil {
		return nil, newUsageError("--rate-limit: %w", err)
	}
	if len(overrides) > 0 && command.Bool("no-rate-limits") {
		return nil, newUsageError("--rate-limit has no effect with --no-rate-limits")
	}
	return overrides, nil
}
