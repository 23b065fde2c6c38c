package view

import (
	"bytes"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/view/changestream"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/indexer/remote"
)

// startCacheFeedGate forwards requests to an indexer, and delays the feed of a query cache while gate is locked.
func startCacheFeedGate(t *testing.T, memberURL string, gate *sync.Mutex) string {
	target, _ := url.Parse(memberURL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Header.Del(netclient.MembersHeader); response.Request.URL.Query().Get(remote.BriefParam) == "true" {
			response.Body = gatedReader{response.Body, gate}
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

type gatedReader struct {
	io.ReadCloser
	gate *sync.Mutex
}

func (r gatedReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	r.gate.Lock()
	defer r.gate.Unlock()
	return count, err
}

func TestReadIsNotOlderThanTheStreamOfItsNode(t *testing.T) {
	t.Parallel()
	v := startPartitionedView(t, indexertest.StartNetwork(t), 1, nil)
	var gate sync.Mutex
	for index, member := range v.indexers {
		v.config.IndexerURLs[index] = startCacheFeedGate(t, member.URL, &gate)
	}
	v.startNode()
	v.CreateAccounts(1)
	params := url.Values{"actor": {string(v.Accounts[0].DID)}}
	v.waitForResponse("app.bsky.actor.getProfile", params, `"postsCount":0`)
	conn, buffered, _, err := ws.Dial(t.Context(), strings.Replace(v.URL, "http", "ws", 1)+changestream.JetstreamPath)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	stream := struct {
		io.Reader
		io.Writer
	}{conn, conn}
	if buffered != nil {
		stream.Reader = buffered
	}
	gate.Lock()
	time.AfterFunc(time.Second, gate.Unlock)
	_, err = v.Accounts[0].Post(t.Context(), "streamed")
	for event := []byte(nil); err == nil && !bytes.Contains(event, []byte("streamed")); {
		event, err = wsutil.ReadServerText(stream)
	}
	var profile struct{ PostsCount int }
	if err := errors.Join(err, v.Client().Query(t.Context(), "app.bsky.actor.getProfile", params, &profile)); err != nil || profile.PostsCount != 1 {
		t.Errorf("postsCount=%d, error = %v; expected the post that the stream has delivered", profile.PostsCount, err)
	}
}
