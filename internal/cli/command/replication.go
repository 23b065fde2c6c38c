package command

import (
	"errors"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
)

// newReplicationFlags returns the flags of every replicated role. Read them with getReplicationConfig.
func newReplicationFlags() []cli.Flag {
	return []cli.Flag{
		newURLListFlag("member", "`URL` of each member of the replicated group, this one included (default: no replication)", false),
		newURLFlag("member-url", "`URL` of this member (default: --public-url)", false),
		&cli.StringFlag{Name: "group-secret-file", Usage: "`FILE` with the secret that the members of the group share"},
		&cli.StringFlag{Name: "accepted-group-secret-file", Usage: "`FILE` with a second secret that other members may use, during a rotation (not for an indexer)"},
		&cli.DurationFlag{
			Name: "election-timeout", Value: replication.DefaultElectionTimeout,
			Usage: "`DURATION` without a leader before an election; at least six round trips between members",
		},
		&cli.BoolFlag{Name: "spare", Usage: "wait outside the group of the --member URLs, and replace the first member that is lost"},
		&cli.DurationFlag{
			Name: "dead-member-timeout", Value: replication.DefaultDeadMemberTimeout,
			Usage: "`DURATION` for which a member must be silent before the leader replaces it by a spare",
		},
		&cli.DurationFlag{
			Name: "archive-retention", Value: logarchive.DefaultRetention,
			Usage: "`DURATION` for which the archive of a host or directory keeps earlier states, for mumble restore --at",
			Validator: func(retention time.Duration) error {
				if retention < time.Second {
					return errors.New("the minimum is 1s")
				}
				return nil
			},
		},
		&cli.BoolFlag{
			Name:  "trust-disk",
			Usage: "vote without the other members' confirmation that this disk is current; an old disk then loses acknowledged writes",
		},
	}
}

// getReplicationConfig returns the settings of newReplicationFlags. The role adds its cache size and retention.
func getReplicationConfig(command *cli.Command) (replication.Config, error) {
	secret, acceptedSecret, err := readGroupSecrets(command)
	return replication.Config{
		AcceptedSecret:    acceptedSecret,
		Secret:            secret,
		Members:           getURLs(command, "member"),
		MemberURL:         getURL(command, "member-url"),
		ElectionTimeout:   command.Duration("election-timeout"),
		Archive:           logarchive.Options{Retention: command.Duration("archive-retention")},
		IsSpare:           command.Bool("spare"),
		DeadMemberTimeout: command.Duration("dead-member-timeout"),
		TrustDisk:         command.Bool("trust-disk"),
	}, err
}

// readGroupSecrets returns "" for each of the two flags that the command lacks.
func readGroupSecrets(command *cli.Command) (secret, acceptedSecret string, _ error) {
	var secrets [2]string
	for index, name := range []string{"group-secret-file", "accepted-group-secret-file"} {
		if path := command.String(name); path != "" {
			var err error
			if secrets[index], err = daemon.ReadSecretFile(path); err != nil {
				return "", "", fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	return secrets[0], secrets[1], nil
}
