package command

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/sync/identity"
)

// newDirectoryOptionFlags returns roleFlags, followed by the flags of a role that mirrors the directory.
// Read them with getDirectoryOptions.
func newDirectoryOptionFlags(roleFlags ...cli.Flag) []cli.Flag {
	return append(roleFlags,
		newURLListFlag("directory-member", "`URL` of each member of a replicated directory, for a first start while --directory is down", false),
		&cli.BoolFlag{
			Name:  "standard-directory",
			Usage: "follow a rate-limited directory's export stream without barriers; a former key is then accepted for up to --directory-max-lag",
		},
		&cli.IntFlag{
			Name: "directory-rate-limit", Value: identity.DefaultRequestsPerMinute, Usage: "with --standard-directory, `REQUESTS` per minute to the directory",
			Validator: requirePositive[int], Action: requireStandardDirectory[int],
		},
		&cli.DurationFlag{
			Name: "directory-max-lag", Value: identity.DefaultMaxLag, Usage: "with --standard-directory, the age of the identities at which commits wait",
			Validator: requirePositive[time.Duration], Action: requireStandardDirectory[time.Duration],
		},
		&cli.StringFlag{
			Name: "directory-bootstrap", Usage: "`URL` of a relay whose copy of the directory to read first; with --standard-directory, also any trusted export or its file",
			Validator: validateBootstrap, Action: func(ctx context.Context, command *cli.Command, location string) error {
				if strings.Contains(location, "://") {
					return nil
				}
				return requireStandardDirectory(ctx, command, location)
			},
		},
	)
}

func requirePositive[T int | time.Duration](value T) error {
	if value <= 0 {
		return fmt.Errorf("%v is not positive", value)
	}
	return nil
}

func requireStandardDirectory[T any](_ context.Context, command *cli.Command, _ T) error {
	if !command.Bool("standard-directory") {
		return newUsageError("--directory-rate-limit, --directory-max-lag and a file in --directory-bootstrap require --standard-directory")
	}
	return nil
}

func validateBootstrap(text string) error {
	if strings.Contains(text, "://") {
		return validateURLs([]string{text})
	}
	_, err := os.Stat(text)
	return err
}

func getDirectoryOptions(command *cli.Command) identity.Options {
	options := identity.Options{MemberURLs: getURLs(command, "directory-member"), Bootstrap: command.String("directory-bootstrap")}
	if strings.Contains(options.Bootstrap, "://") {
		options.Bootstrap = getURL(command, "directory-bootstrap")
	}
	if command.Bool("standard-directory") {
		options.Standard = &identity.StandardOptions{RequestsPerMinute: command.Int("directory-rate-limit"), MaxLag: command.Duration("directory-max-lag")}
	}
	return options
}
