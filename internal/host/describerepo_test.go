package host_test

import (
	"fmt"
	"net/url"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
)

func TestDescribeRepoMarksAListOfCollectionsThatItHasCut(t *testing.T) {
	const limit, batchSize = 10_000, 200
	f := newFixture(t)
	createCollections := func(first, count int) {
		var writes []object
		for index := range count {
			writes = append(writes, object{"$type": "com.atproto.repo.applyWrites#create", "collection": fmt.Sprint("test.example.c", first+index), "value": object{}})
		}
		_, err := f.alice.Write(t.Context(), "applyWrites", object{"writes": writes})
		f.check(err)
	}
	expectMark := func(expected string) {
		response, err := f.host.API.XRPC.Send(t.Context(), xrpc.Request{NSID: "com.atproto.repo.describeRepo", Params: url.Values{"repo": {f.alice.Handle}}})
		f.check(err)
		var output struct{ Collections []string }
		if f.check(xrpc.DecodeResponse(response, &output)); len(output.Collections) != limit || response.Header.Get("Mumble-Incomplete") != expected {
			t.Errorf("%d collections with the mark %q, expected %d and %q", len(output.Collections), response.Header.Get("Mumble-Incomplete"), limit, expected)
		}
	}
	for first := 0; first < limit; first += batchSize {
		createCollections(first, batchSize)
	}
	expectMark("")
	createCollections(limit, 1)
	expectMark("records")
}
