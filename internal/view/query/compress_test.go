package query_test

import (
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestLargeResponsesAreCompressedOnRequest(t *testing.T) {
	t.Parallel()
	network := querytest.NewNetwork(t, 1, bsky.Indexes())
	client := startNodeWith(t, network, query.Config{Compression: query.CompressAll})
	text := strings.Repeat("long ", 1000)
	uri := createPost(network.CreateAccount("alice"), text)
	for url, expected := range map[string]bool{client.URL: true, startNodeWith(t, network, query.Config{}).URL: false} {
		// The standard client asks for gzip, and reports that it has decoded the body.
		response, err := http.Get(url + "/xrpc/" + getPosts + "?uris=" + uri)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		expectEqual(t, "compressed for a loopback client", response.Uncompressed, expected)
	}
	for _, reader := range []querytest.Client{client, client.WithHeader("Accept-Encoding", "br, gzip;q=0.0")} {
		expectEqual(t, "text", reader.Get(getPosts, "uris", uri).Text("posts.0.record.text"), text)
	}
}
