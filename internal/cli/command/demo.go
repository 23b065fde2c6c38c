package command

import (
	"context"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/internal/cli/demo"
)

func newDemoCommand() *cli.Command {
	parent := &cli.Command{Name: "demo", Category: categoryNetwork, Usage: "show a failure and its recovery on a temporary network"}
	for _, scenario := range demo.Scenarios {
		parent.Commands = append(parent.Commands, &cli.Command{
			Name:  scenario.Name,
			Usage: scenario.Description,
			Flags: []cli.Flag{&cli.Uint16Flag{Name: "dashboard-port", Usage: "serve the dashboard on `PORT` (default: a free one)", HideDefault: true}},
			Action: func(ctx context.Context, command *cli.Command) error {
				return scenario.Run(ctx, demo.Config{Output: command.Root().Writer, DashboardPort: int(command.Uint16("dashboard-port"))})
			},
		})
	}
	return parent
}
