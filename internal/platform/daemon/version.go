package daemon

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// nextRelease is the version of a build that is not a release.
const nextRelease = "0.2.0-dev"

// version is set by the linker in a release build.
var version string

// Version returns the version of a release, or else nextRelease with the commit, if the build recorded it.
func Version() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s+%.7s", nextRelease, setting.Value)
			}
		}
	}
	return cmp.Or(version, nextRelease)
}
