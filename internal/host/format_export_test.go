package host

import "mumble.social/mumble/internal/platform/daemon"

// OpenInFormat4 opens a host whose group stays in the format that it has beside a member of the previous release.
func OpenInFormat4(node *daemon.Node, config Config) (*Host, error) {
	config.Replication.Migrations = migrations[:2]
	return open(node, config)
}
