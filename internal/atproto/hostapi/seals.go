package hostapi

import (
	"context"

	"mumble.social/mumble/internal/atproto/ids"
)

// MethodListSeals is the query by which a restored host reads its accounts' seals from a relay.
const MethodListSeals = "social.mumble.relay.listSeals"

// ListedSeal is the latest firehose.Account.Seal that a host has published for an account.
type ListedSeal struct {
	DID  ids.DID `json:"did"`
	Seal Bytes   `json:"seal"`
}

// SealList is one page of listSeals, in DID order. Cursor is empty on the last page.
type SealList struct {
	Cursor string       `json:"cursor,omitempty"`
	Seals  []ListedSeal `json:"seals"`
}

// ListSeals returns one page of the seals that a relay has received from hostname.
func (c Client) ListSeals(ctx context.Context, hostname, cursor string) (SealList, error) {
	params := buildPageParams(cursor, 0)
	params.Set("hostname", hostname)
	return query[SealList](ctx, c, MethodListSeals, params)
}
