package commit

import (
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Each attempt of a create without a record key generates another one. So the request's digest omits it, and the row of
// that digest has the key of the attempt that was executed.

// GeneratedKey is the record key of Request.Writes[WriteIndex].
type GeneratedKey struct {
	WriteIndex int
	Key        ids.TID
}

// A commit event has the digests of its requests, but not which of its keys belong to each.
var errGeneratedKeysLost = xrpc.NewError(http.StatusConflict, hostapi.ErrorRequestHistoryLost,
	"this write has already been executed, but a restore has lost which record key the host generated for it; list the collection to find the record")

func (r *Request) hasGeneratedKey(writeIndex int) bool {
	return slices.ContainsFunc(r.GeneratedKeys, func(generated GeneratedKey) bool { return generated.WriteIndex == writeIndex })
}

func (r *Request) listGeneratedKeys() (keys []ids.TID) {
	for _, generated := range r.GeneratedKeys {
		keys = append(keys, generated.Key)
	}
	return keys
}

// findExecutedKeys returns Result.ExecutedKeys for a request that has been executed.
func (c *Committer) findExecutedKeys(request *Request) ([]ids.TID, error) {
	if len(request.GeneratedKeys) == 0 {
		return nil, nil
	}
	keys, err := c.store.ReadGeneratedKeys(request.digest, c.Clock.Now(), len(request.GeneratedKeys))
	if keys == nil && err == nil {
		err = errGeneratedKeysLost
	}
	return keys, err
}
