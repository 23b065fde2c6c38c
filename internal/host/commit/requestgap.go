package commit

import (
	"net/http"
	"path"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

// An export has no request IDs, so a request may repeat one of the commits that the export has replaced.
// See journal/bugs/restore-forgets-request-ids.md.

var errRequestInGap = xrpc.NewError(http.StatusConflict, hostapi.ErrorRequestHistoryLost,
	"a restore has lost the request IDs of the account's last commits, so this write may have been executed and undone before; it had no effect now. "+
		"Read the record, and send the write again with a current TID as %s", hostapi.RequestIDHeader)

// checkRequestGap returns errRequestInGap if a part can have been executed in the account's state.RequestGap.
func (c *Committer) checkRequestGap(did ids.DID, parts []Request) error {
	if !slices.ContainsFunc(parts, func(part Request) bool { return part.Origin.ID != "" }) {
		return nil
	}
	now := c.Clock.Now()
	gap, err := c.store.FindRequestGap(did, now)
	if gap == (state.RequestGap{}) {
		return err
	}
	for _, part := range parts {
		if part.Origin.ID != "" && !part.isCreatedAfter(gap.End, now) {
			return errRequestInGap
		}
	}
	return err
}

// isCreatedAfter reports whether the ID or a record key of the client is a TID from after start. Both are equal in every attempt.
func (r *Request) isCreatedAfter(start ids.TID, now time.Time) bool {
	isLater := func(text string) bool {
		tid, err := ids.ParseTID(text)
		return err == nil && tid > start && tid.Time().Before(now.Add(maxImportedRevisionLead)) // Random text can be a TID too.
	}
	for index, write := range r.Writes {
		if !r.hasGeneratedKey(index) && isLater(path.Base(write.Path)) {
			return true
		}
	}
	return isLater(r.Origin.ID)
}
