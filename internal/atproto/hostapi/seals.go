package hostapi

import (
	"context"

	"mumble.social/mumble/internal/atproto/ids"
)

// MethodListSeals is the query by which an upgraded host reads the seals that a relay has stored under an earlier release.
// It requires a token of NewHostToken.
const MethodListSeals = "social.mumble.relay.listSeals"

// ListedSeal is an encrypted copy of an account, which releases up to 68e91c97 published with each change.
type ListedSeal struct {
	DID  ids.DID `json:"did"`
	Seal Bytes   `json:"seal"`
}

// SealList is one page of listSeals. Cursor is empty on the last page.
type SealList struct {
	Cursor string       `json:"cursor,omitempty"`
	Seals  []ListedSeal `json:"seals"`
}

// ListSeals returns one page of the seals that a relay has received from hostname.
func (c Client) ListSeals(ctx context.Context, hostname, cursor string) (SealList, error) {
	params := buildPageParams(cursor, 0)
	params.Set("hostname", hostname)
	return query[SealList](ctx, c, MethodListSeals, params, "seals")
}
