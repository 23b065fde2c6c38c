//go:build !linux

package netns

// EnterNew has no effect, because only Linux has network namespaces.
func EnterNew() (hasEntered bool, err error) { return false, nil }
