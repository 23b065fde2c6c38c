package remote

import (
	"context"
	"net/url"

	"mumble.social/mumble/internal/platform/scheduler"
)

// ClientParam names the client for whom a query node follows a feed or fetches an export, so that the indexer can divide its
// processors and its exports among the clients of all query nodes. An earlier release neither sends nor reads it.
const ClientParam = "client"

// addClientParam adds the client of ctx, if it has one, to params.
func addClientParam(ctx context.Context, params url.Values) url.Values {
	if turns := scheduler.NewContextTurns(ctx); turns.GetClient() != "" {
		params.Set(ClientParam, turns.GetClient())
	}
	return params
}
