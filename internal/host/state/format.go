package state

import (
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
)

// Format versions of the host's group. See replication.Migration.
const (
	// Format3 adds private state, app passwords and takedowns of items.
	Format3 = daemon.FormatVersion + 1
	// Format4 converts nothing. It adds rows and fields that members of format 3 would ignore or drop.
	Format4 = daemon.FormatVersion + 2
	// Format5 adds the archive, the blobs in it, named tokens, references of takedowns, and each account's Signup.
	Format5 = daemon.FormatVersion + 3
)

// HasFormat reports whether every member supports version.
func (s *Store) HasFormat(version int) bool { return s.Group.FormatVersion() >= version }

// RequireFormat refuses a feature whose state a member of an earlier format would ignore or erase.
func (s *Store) RequireFormat(version int, feature string) error {
	if s.HasFormat(version) {
		return nil
	}
	return xrpc.Unavailable("%s is available once every member of this host has been upgraded; the request had no effect", feature)
}
