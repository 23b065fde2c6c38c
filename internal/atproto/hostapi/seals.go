package hostapi

import (
	"context"
	"fmt"
	"net/url"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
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
	params.Set("large", "true")
	return query[SealList](ctx, c, MethodListSeals, params, "seals")
}

// MaxSealBatchSize is the number of accounts in one GetSeals request.
const MaxSealBatchSize = 100

// GetSeals returns the current seals that the host at hostname has for dids.
func (c Client) GetSeals(ctx context.Context, hostname string, dids []ids.DID) ([]ListedSeal, error) {
	params := url.Values{"hostname": {hostname}, "large": {"true"}}
	for _, did := range dids {
		params.Add("dids", string(did))
	}
	var seals []ListedSeal
	byteCount := 0
	for {
		page, err := query[SealList](ctx, c, MethodListSeals, params, "seals")
		if seals = append(seals, page.Seals...); err != nil || page.Cursor == "" {
			return seals, err
		}
		for _, listed := range page.Seals {
			byteCount += len(listed.DID) + len(listed.Seal)
		}
		if len(page.Seals) == 0 || len(seals) > len(dids) || byteCount > xrpc.MaxResponseBodyBytes {
			return nil, fmt.Errorf("%s continues after %d seals of %d bytes, for %d dids", MethodListSeals, len(seals), byteCount, len(dids))
		}
		params.Set("cursor", page.Cursor)
	}
}
