// Package appmain builds a program that serves apps of its own.
package appmain

import (
	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/cli/command"
)

// Main runs the mumble command line, with every command and flag, and exits. The program's views
// serve apps, in addition to those that --app selects.
func Main(apps ...app.App) { command.Main(apps...) }
