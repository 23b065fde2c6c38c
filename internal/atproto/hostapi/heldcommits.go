package hostapi

import "context"

// MethodListHeldCommits is the query by which a restored host reads the frames that a relay has verified, and has not
// published yet. It requires a token of NewHostToken.
const MethodListHeldCommits = "social.mumble.relay.listHeldCommits"

// HeldCommits is one page of listHeldCommits, in the order of DIDs and revisions. Cursor is empty on the last page.
type HeldCommits struct {
	Cursor string  `json:"cursor,omitempty"`
	Frames []Bytes `json:"frames"`
}

// ListHeldCommits returns one page of the frames that a relay holds for the accounts of hostname.
func (c Client) ListHeldCommits(ctx context.Context, hostname, cursor string) (HeldCommits, error) {
	params := buildPageParams(cursor, 0)
	params.Set("hostname", hostname)
	return query[HeldCommits](ctx, c, MethodListHeldCommits, params, "frames")
}
