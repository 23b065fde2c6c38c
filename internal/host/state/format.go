package state

import (
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
)

// Format5 is the format version of the host's group that adds the archive, the blobs in it, named tokens, references of
// takedowns, and each account's Signup. A group has version 4 while a member runs the previous release. See replication.Migration.
const Format5 = daemon.FormatVersion + 3

// HasFormat reports whether every member supports version.
func (s *Store) HasFormat(version int) bool { return s.Group.FormatVersion() >= version }

// RequireFormat refuses a feature whose state a member of an earlier format would ignore or erase.
func (s *Store) RequireFormat(version int, feature string) error {
	if s.HasFormat(version) {
		return nil
	}
	return xrpc.Unavailable("%s is available once every member of this host has been upgraded; the request had no effect", feature)
}
