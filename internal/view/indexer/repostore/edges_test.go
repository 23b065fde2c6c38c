package repostore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

var subjectCollections = map[viewstate.IndexID]string{
	bsky.IndexLikes: bsky.LikeCollection, bsky.IndexReposts: bsky.RepostCollection, bsky.IndexFollows: bsky.FollowCollection, bsky.IndexBlocks: bsky.BlockCollection,
}

// drawSubjectRecord usually returns a record of the usual form. Its subjects repeat.
func drawSubjectRecord(random *rand.Rand, index viewstate.IndexID) map[string]any {
	isOdd := func() bool { return random.IntN(25) == 0 }
	number := random.Uint64N(300)
	did := string(ids.PackedPLC{number * 0x9e3779b97f4a7c15 >> 4, number * 0x2545f4914f6cdd1d >> 4}.Append(nil))
	if isOdd() {
		did = fmt.Sprintf("did:web:user%d.test", number)
	}
	path := bsky.PostCollection + "/" + ids.TID(number%150<<56|number%2).String()
	if isOdd() {
		path = []string{bsky.GeneratorCollection + "/" + ids.TID(5).String(), bsky.PostCollection + "/text"}[random.IntN(2)]
	}
	reference := map[string]any{"uri": bsky.FormatURI(ids.DID(did), path), "cid": cid.SumCBOR(nil).String()}
	if isOdd() { // The record has the form of another collection.
		index = []viewstate.IndexID{bsky.IndexLikes, bsky.IndexReposts, bsky.IndexFollows, bsky.IndexBlocks}[random.IntN(4)]
	}
	record := map[string]any{"$type": subjectCollections[index], "subject": did, "createdAt": "2024-05-01T00:00:00.000Z"}
	if index == bsky.IndexLikes || index == bsky.IndexReposts {
		record["subject"] = reference
	}
	if random.IntN(4) == 0 {
		record["createdAt"] = []any{"2024-05-01T00:00:00.12+09:00", did, int64(1)}[random.IntN(3)]
	}
	if random.IntN(4) == 0 {
		record["via"] = map[string]any{"uri": bsky.FormatURI("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", bsky.RepostCollection+"/"+ids.TID(9).String()), "cid": cid.SumCBOR(nil).String()}
	}
	return record
}

// listSubjects returns the key of each path in every page of query, after a round trip through the wire format.
func (h *harness) listSubjects(query viewstate.Query) (keys map[string]string, edgeCount int, omittedPostKey ids.TID) {
	keys = make(map[string]string)
	for hasMore := true; hasMore; {
		_, queries, err := wire.DecodeFillRequest(wire.AppendFillRequest(nil, viewstate.FeedPosition{}, []viewstate.Query{query}))
		h.check(err)
		response, err := wire.DecodeFillResponse(wire.AppendFillResponse(nil, queries, &viewstate.FillResponse{Results: []viewstate.Result{h.query(queries[0])}}), queries)
		h.check(err)
		result := response.Results[0]
		for _, entry := range result.Entries {
			keys[entry.Path] = entry.Key
		}
		for _, edge := range result.Edges {
			keys[subjectCollections[query.Index]+"/"+edge.RecordKey.String()] = string(edge.AppendKey(nil))
		}
		hasMore, query.Path, edgeCount, omittedPostKey = result.More, result.Cursor, edgeCount+len(result.Edges), result.OmittedPostKey
	}
	return keys, edgeCount, omittedPostKey
}

func TestEdgesAreTheEntriesThatExtractReturns(t *testing.T) {
	const did = "did:plc:bbbbbbbbbbbbbbbbbbbbbbbb"
	random, h := rand.New(rand.NewPCG(1, 2)), newHarness(t, bsky.Indexes())
	for round := range 6 {
		for _, index := range []viewstate.IndexID{bsky.IndexLikes, bsky.IndexReposts, bsky.IndexFollows, bsky.IndexBlocks} {
			var path string
			for range 80 {
				if path = subjectCollections[index] + "/" + ids.TID(random.Uint64N(400)).String(); random.IntN(20) == 0 {
					path += "-text"
				}
				if random.IntN(5) == 0 {
					h.submit(h.newUpdate(did, NewDelete(path)))
				} else {
					h.submit(h.newUpdate(did, h.newPut(did, path, drawSubjectRecord(random, index))))
				}
			}
			h.execute(&Command{Control: &Control{Takedown: &Takedown{DID: did, Path: path, IsApplied: true}}})
			query := viewstate.Query{Kind: viewstate.QuerySourceEntries, Index: index, DID: did, Limit: 2 + random.IntN(30)}
			expected, _, _ := h.listSubjects(query)
			query.AllowsEdges = true
			if actual, edgeCount, _ := h.listSubjects(query); !maps.Equal(actual, expected) || edgeCount < len(expected)/2 {
				t.Fatalf("round %d, index %d: %d edges in %v, expected most of %v", round, index, edgeCount, actual, expected)
			}
			query.AllowsOmission = true
			actual, _, omittedPostKey := h.listSubjects(query)
			if hasPosts := index == bsky.IndexLikes || index == bsky.IndexReposts; hasPosts != (omittedPostKey != 0) {
				t.Fatalf("round %d, index %d: OmittedPostKey = %d for %d entries and limit %d", round, index, omittedPostKey, len(expected), query.Limit)
			}
			for path, key := range expected {
				postKey, err := ids.ParseTID(key[len(key)-ids.TIDLength:])
				if actual[path] != key && (actual[path] != "" || err != nil || postKey > omittedPostKey) {
					t.Fatalf("round %d: %s has %q with OmittedPostKey %s, expected %s", round, path, actual[path], omittedPostKey, key)
				}
			}
		}
	}
}
