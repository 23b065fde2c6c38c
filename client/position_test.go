package client_test

import (
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"mumble.social/mumble/client"
)

// formatPosition returns the token of one pair of a feed's tag and offset for each partition.
func formatPosition(partitions ...[2]uint32) string {
	var position []byte
	for _, partition := range partitions {
		position = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(position, partition[0]), uint64(partition[1]))
	}
	return base64.RawURLEncoding.EncodeToString(position)
}

func TestLateResponseDoesNotLowerThePosition(t *testing.T) {
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Mumble-Position", r.URL.Query().Get("position"))
		_, _ = w.Write([]byte(`{"token":"any","minPosition":"` + r.Header.Get("Mumble-Min-Position") + `"}`))
	}))
	defer view.Close()
	reader, err := client.Resume(client.Session{Host: view.URL, DID: "did:web:alice.test"}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	var expected string
	for _, step := range []struct{ received, expected string }{
		{formatPosition([2]uint32{1, 300}, [2]uint32{2, 5}), formatPosition([2]uint32{1, 300}, [2]uint32{2, 5})},
		{formatPosition([2]uint32{1, 200}, [2]uint32{2, 6}), formatPosition([2]uint32{1, 300}, [2]uint32{2, 6})},
		{"", formatPosition([2]uint32{1, 300}, [2]uint32{2, 6})},
		{formatPosition([2]uint32{1, 1}, [2]uint32{3, 1}), formatPosition([2]uint32{1, 300}, [2]uint32{3, 1})},
		{formatPosition([2]uint32{4, 1}), formatPosition([2]uint32{4, 1})},
		{},
	} {
		var output struct{ MinPosition string }
		if err := reader.QueryView(t.Context(), "app.bsky.feed.getTimeline", url.Values{"position": {step.received}}, &output); err != nil || output.MinPosition != expected {
			t.Fatalf("Mumble-Min-Position = %q with error %v, expected %q", output.MinPosition, err, expected)
		}
		expected = step.expected
	}
}
