// Package command is the command line of the mumble program, and of programs that add apps to it.
// It only parses flags and wires packages together.
package command

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/cli/terminal"
	"mumble.social/mumble/internal/cli/useraccount"
	"mumble.social/mumble/internal/platform/daemon"
	_ "mumble.social/mumble/internal/platform/glibcmalloc" // Configures the C allocator.
	_ "mumble.social/mumble/internal/platform/timerslack"  // Slows the polling of the runtime's monitor.
)

// Exit statuses other than success.
const (
	exitFailure = 1
	exitUsage   = 2
)

// Categories of commands in the help text.
const (
	categoryNetwork = "Run a network"
	categoryAccount = "Use an account"
	categoryOperate = "Inspect and administer"
	categoryMeasure = "Measure and verify"
)

// newCommands returns the top-level commands, by category.
func newCommands() []*cli.Command {
	return []*cli.Command{
		newUpCommand(), newDemoCommand(), newDirectoryCommand(), newHostCommand(),
		newRelayCommand(), newMirrorCommand(), newViewCommand(), newIndexerCommand(),

		newAccountCommand(), newPostCommand(), newTimelineCommand(), newFollowCommand(), newDeleteCommand(), newFirehoseCommand(),

		newStatusCommand(), newDoctorCommand(), newTraceCommand(), newAdminCommand(), newMemberCommand(),
		newPartitionCommand(), newBackupCommand(), newRestoreCommand(), newLogCopyCommand(),

		newAuditCommand(), newBenchCommand(), newCheckCommand(),
	}
}

// Main runs the command in os.Args, and exits. Every view also serves extraApps.
func Main(extraApps ...app.App) {
	// Data directories hold keys, so every file is private to its owner.
	syscall.Umask(0o077)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	root := newRootCommand()
	root.Metadata = map[string]any{extraAppsKey: extraApps}
	os.Exit(run(ctx, root, os.Args))
}

func run(ctx context.Context, root *cli.Command, args []string) (exitStatus int) {
	err := root.Run(ctx, args)
	if err == nil {
		return 0
	}
	fmt.Fprintf(root.ErrWriter, "mumble: %s\n", terminal.Escape(useraccount.AddAdvice(err).Error()))
	_, isUsageError := errors.AsType[usageError](err)
	_, isUnknownHelpTopic := err.(cli.ExitCoder) // Not errors.As, which would match the exec.ExitError of a child process.
	if isUsageError || isUnknownHelpTopic {
		return exitUsage
	}
	return exitFailure
}

func newRootCommand() *cli.Command {
	root := &cli.Command{
		Name:           "mumble",
		Usage:          "an open social data network that speaks AT Protocol",
		Description:    "Start with `mumble up`. Every flag also has an environment variable: --data-dir is MUMBLE_DATA_DIR.",
		Version:        daemon.Version(),
		ErrWriter:      os.Stderr,
		ExitErrHandler: func(context.Context, *cli.Command, error) {},
		Commands:       newCommands(),
	}
	applyConventions(root)
	for _, command := range root.Commands {
		// A node's arguments are often a common list followed by its own, which override it.
		if command.Category == categoryAccount || command.Category == categoryOperate {
			refuseRepeatedFlags(command)
		}
	}
	return root
}
