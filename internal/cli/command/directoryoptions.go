package command

import (
	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/sync/identity"
)

// newDirectoryOptionFlags returns roleFlags, followed by the flags of a role that mirrors the directory.
// Read them with getDirectoryOptions.
func newDirectoryOptionFlags(roleFlags ...cli.Flag) []cli.Flag {
	return append(roleFlags,
		newURLListFlag("directory-member", "`URL` of each member of a replicated directory, for a first start while --directory is down", false),
	)
}

func getDirectoryOptions(command *cli.Command) identity.Options {
	return identity.Options{MemberURLs: getURLs(command, "directory-member")}
}
