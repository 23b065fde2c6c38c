package command

import (
	"slices"
	"strings"

	"github.com/urfave/cli/v3"

	"mumble.social/mumble/app"
	"mumble.social/mumble/apps"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/apphost"
	"mumble.social/mumble/internal/view/viewstate"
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

// getCollections adds the collections that profiles, the follow graph and blocks need.
func getCollections(command *cli.Command) (viewstate.Collections, error) {
	selected, alsoStored := command.StringSlice("collection"), command.StringSlice("with-collection")
	if err := hostapi.CheckCollections(selected); err != nil {
		return viewstate.Collections{}, newUsageError("--collection: %w", err)
	} else if err := hostapi.CheckCollections(alsoStored); err != nil {
		return viewstate.Collections{}, newUsageError("--with-collection: %w", err)
	} else if len(selected) == 0 && len(alsoStored) > 0 {
		return viewstate.Collections{}, newUsageError("--with-collection requires --collection")
	}
	return viewstate.NewCollections(selected, slices.Concat(alsoStored, bsky.ListAccountCollections())), nil
}

// getApps omits the default apps in a view of selected collections, and refuses an app whose records such a view would not store.
func getApps(command *cli.Command) (*apphost.Set, error) {
	collections, err := getCollections(command)
	if err != nil {
		return nil, err
	}
	specifications := command.StringSlice("app")
	if collections.IsPartial() && !command.IsSet("app") {
		specifications = nil
	}
	extraApps, _ := command.Root().Metadata[extraAppsKey].([]app.App)
	set, err := apphost.CreateSet(specifications, apps.ListFactories(), extraApps)
	if err != nil {
		return nil, newUsageError("--app: %w", err)
	}
	for _, index := range set.Indexes()[len(bsky.Indexes()):] {
		for _, collection := range index.Collections {
			if !collections.StoresPath(collection) {
				return nil, newUsageError("the index %s reads %s; add it with --collection or --with-collection", index.Name, collection)
			}
		}
	}
	return set, nil
}
