package query_test

import (
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/bsky"
	"mumble.social/mumble/internal/query"
	"mumble.social/mumble/internal/query/querytest"
)

func TestLargeResponsesAreCompressedOnRequest(t *testing.T) {
	t.Parallel()
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	client := startNodeWith(t, network, query.Config{CompressResponses: true})
	text := strings.Repeat("long ", 1000)
	uri := createPost(network.CreateAccount("alice"), text)
	// The standard client asks for gzip, and reports that it has decoded the body.
	response, err := http.Get(client.URL + "/xrpc/" + getPosts + "?uris=" + uri)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	expectEqual(t, "compressed", response.Uncompressed, true)
	for _, reader := range []querytest.Client{client, client.WithHeader("Accept-Encoding", "br, gzip;q=0.0")} {
		expectEqual(t, "text", reader.Get(getPosts, "uris", uri).Text("posts.0.record.text"), text)
	}
}
