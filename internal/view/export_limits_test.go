package view

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/indexer/remote"
)

func TestStalledRequestsDoNotBlockExports(t *testing.T) {
	t.Parallel()
	v := &testView{Network: indexertest.StartNetwork(t), t: t}
	v.CreateAccounts(1)
	v.config = Config{DirectoryURL: v.Directory.URL, Relays: []string{v.Host.URL}, CacheBytes: 64 << 20}
	v.startNode()
	did := v.Accounts[0].DID
	export, err := v.downloadRepo(v.Host.URL, did)
	if err != nil {
		t.Fatal(err)
	}
	v.waitForExport(did, export)
	for index := range remote.MaxExports {
		body, bodyWriter := io.Pipe()
		defer bodyWriter.Close()
		isReading := make(chan struct{}) // The server asks for the body when its handler first reads.
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(isReading) }})
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, v.URL+xrpc.PathPrefix+hostapi.MethodGetHeads, body) // The URL is valid.
		request.Header = http.Header{"Expect": {"100-continue"}, "X-Forwarded-For": {fmt.Sprint("192.0.2.", index)}}
		go func() {
			if response, err := v.Client().HTTP.Do(request); err == nil {
				_ = response.Body.Close()
			}
		}()
		<-isReading
	}
	if _, err := v.downloadRepo(v.URL, did); err != nil {
		t.Errorf("getRepo beside %d stalled requests: %v", remote.MaxExports, err)
	}
}
