package directory

import "mumble.social/mumble/internal/platform/daemon"

// OpenUnsigned opens a directory that stays at the format version before signedLogVersion.
func OpenUnsigned(node *daemon.Node) (*Directory, error) {
	return openMember(node, Config{DisableRateLimits: true})
}
