package command

import (
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/app"
	"mumble.social/mumble/apps"
	"mumble.social/mumble/internal/view/query/apphost"
)

// extraAppsKey names the argument of Main in the metadata of the root command.
const extraAppsKey = "extraApps"

func newAppFlag() cli.Flag {
	var choices []string
	for _, factory := range apps.ListFactories() {
		choices = append(choices, factory.Name+" ("+strings.Join(append([]string{"name"}, factory.OptionNames...), ", ")+")")
	}
	return &cli.StringSliceFlag{
		Name:  "app",
		Value: apps.ListDefaults(),
		Usage: "`APP[:OPTION=VALUE]...` to serve, on the indexers and then on the query nodes: " + strings.Join(choices, ", ") + ", or none",
	}
}

func getApps(command *cli.Command) (*apphost.Set, error) {
	extraApps, _ := command.Root().Metadata[extraAppsKey].([]app.App)
	set, err := apphost.CreateSet(command.StringSlice("app"), apps.ListFactories(), extraApps)
	if err != nil {
		return nil, newUsageError("--app: %w", err)
	}
	return set, nil
}
