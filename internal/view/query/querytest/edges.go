package querytest

import (
	"cmp"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

// answerWithEdges answers a QuerySourceEntries that AllowsEdges.
func (r *repository) answerWithEdges(query viewstate.Query) viewstate.Result {
	plain := query
	if plain.AllowsEdges = false; query.AllowsOmission {
		plain.Limit = viewstate.MaxQueryLimit
	}
	result := r.answerQuery(plain)
	result.Entries = slices.DeleteFunc(result.Entries, func(entry viewstate.Entry) bool {
		did, path := bsky.SplitURI(entry.Key)
		edge := viewstate.Edge{RecordKey: parseRecordKey(entry.Path), PostKey: parseRecordKey(path)}
		edge.Account, _ = did.Pack()
		isEdge := edge.RecordKey != 0 && string(edge.AppendKey(nil)) == entry.Key
		if isEdge {
			result.Edges = append(result.Edges, edge)
		}
		return isEdge
	})
	if keptCount := query.Limit / 2; query.AllowsOmission && !result.More && len(result.Edges) > query.Limit {
		slices.SortFunc(result.Edges, func(a, b viewstate.Edge) int { return cmp.Compare(b.PostKey, a.PostKey) })
		result.Edges, result.OmittedPostKey = result.Edges[:keptCount], result.Edges[keptCount].PostKey
	}
	return result
}

// parseRecordKey returns zero unless path ends with a TID that an Edge can have.
func parseRecordKey(path string) ids.TID {
	if start := len(path) - ids.TIDLength; start > 0 && path[start-1] == '/' {
		if tid, err := ids.ParseTID(path[start:]); err == nil && tid < 1<<62 {
			return tid
		}
	}
	return 0
}
