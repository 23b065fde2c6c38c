package command

import (
	"fmt"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
)

// newReplicationFlags returns the flags of every replicated role. Read them with getReplicationConfig.
func newReplicationFlags() []cli.Flag {
	return []cli.Flag{
		newURLListFlag("member", "`URL` of each member of the replicated group, this one included (default: no replication)", false),
		newURLFlag("member-url", "`URL` of this member (default: --public-url)", false),
		&cli.StringFlag{Name: "group-secret-file", Usage: "`FILE` with the secret that the members of the group share"},
		&cli.DurationFlag{
			Name: "election-timeout", Value: replication.DefaultElectionTimeout,
			Usage: "`DURATION` without a leader before an election; at least six round trips between members",
		},
		&cli.BoolFlag{
			Name:  "trust-disk",
			Usage: "vote without the other members' confirmation that this disk is current; an old disk then loses acknowledged writes",
		},
	}
}

// getReplicationConfig returns the settings of newReplicationFlags. The role adds its cache size and retention.
func getReplicationConfig(command *cli.Command) (replication.Config, error) {
	secret, err := readGroupSecret(command)
	return replication.Config{
		Secret:          secret,
		Members:         getURLs(command, "member"),
		MemberURL:       getURL(command, "member-url"),
		ElectionTimeout: command.Duration("election-timeout"),
		TrustDisk:       command.Bool("trust-disk"),
	}, err
}

// readGroupSecret returns "" if the command has no --group-secret-file.
func readGroupSecret(command *cli.Command) (string, error) {
	path := command.String("group-secret-file")
	if path == "" {
		return "", nil
	}
	secret, err := daemon.ReadSecretFile(path)
	if err != nil {
		return "", fmt.Errorf("--group-secret-file: %w", err)
	}
	return secret, nil
}
