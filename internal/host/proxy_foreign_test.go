package host_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/platform/netclient"
)

// nameService returns a client of alice whose Atproto-Proxy header names a new service with the given handler.
func (f *fixture) nameService(handler http.HandlerFunc) xrpc.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if origin := "http://" + r.Host; r.URL.Path == "/.well-known/did.json" {
			_ = xrpc.WriteJSON(w, object{"id": netclient.WebDID(origin), "service": []object{{"id": "#bsky_appview", "serviceEndpoint": origin}}})
		} else {
			handler(w, r)
		}
	}))
	f.Cleanup(server.Close)
	client := f.alice.Client
	client.Header = http.Header{"Atproto-Proxy": {netclient.WebDID(strings.Replace(server.URL, "127.0.0.1", "localhost", 1)) + "#bsky_appview"}}
	return client
}

func describeRequest(r *http.Request) (object, error) {
	return object{
		"method": auth.GetMethod(r), "query": r.URL.RawQuery, "hasToken": r.Header.Get("Authorization") != "",
		"extension": r.Header.Get("X-Atproto-Example") + r.Header.Get("Mumble-Min-Rev"),
	}, nil
}

func TestForeignAppViewGetsEveryRequestUnchanged(t *testing.T) {
	f := newFixtureWithView(t, describeRequest)
	f.check(f.call(f.alice.Client, "app.bsky.notification.updateSeen", object{"seenAt": time.Now()}))
	f.check(f.call(f.alice.Client, "app.bsky.graph.muteActorList", object{"list": "at://did:web:owner.test/app.bsky.graph.list/a"}))
	client := f.nameService(func(w http.ResponseWriter, r *http.Request) {
		description, _ := describeRequest(r)
		_ = xrpc.WriteJSON(w, description)
	})
	client.Header.Set("X-Atproto-Example", "value")
	for _, name := range []string{"notification.updateSeen", "graph.unmuteActor", "draft.createDraft", "notification.putPreferencesV2"} {
		var output object
		if f.check(client.Procedure(t.Context(), "app.bsky."+name, object{}, &output)); output["method"] != "app.bsky."+name {
			t.Errorf("the service described %s as %v", name, output)
		}
	}
	for _, name := range []string{"notification.listNotifications", "notification.getUnreadCount", "graph.getMutes", "bookmark.getBookmarks", "feed.getTimeline"} {
		expected := object{"method": "app.bsky." + name, "query": "limit=5", "hasToken": true, "extension": "value"}
		if actual := f.query(client, "app.bsky."+name, url.Values{"limit": {"5"}}); fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("the service received %v, expected %v", actual, expected)
		}
	}
}

func TestHostKeepsPrivateStateForANamedMumbleView(t *testing.T) {
	f := newFixtureWithView(t, describeRequest)
	var isAvailable atomic.Bool
	client := f.nameService(func(w http.ResponseWriter, _ *http.Request) {
		if !isAvailable.Load() {
			xrpc.WriteError(w, xrpc.Unavailable("overloaded"))
			return
		}
		w.Header().Set("Mumble-Identity-Age-Ms", "1")
		_ = xrpc.WriteJSON(w, object{"feed": []object{{"post": object{"author": object{"did": "did:web:muted.test"}}}}})
	})
	f.expectError(f.call(client, "app.bsky.graph.muteActor", object{"actor": "did:web:muted.test"}), "UpstreamFailure")
	isAvailable.Store(true)
	f.check(f.call(client, "app.bsky.graph.muteActor", object{"actor": "did:web:muted.test"}))
	if feed := f.query(client, "app.bsky.feed.getTimeline", nil)["feed"].([]any); len(feed) != 0 {
		t.Errorf("feed = %v, expected no item of a muted author", feed)
	}
}

func TestRecordOfAnotherHostIsReadFromTheView(t *testing.T) {
	f := newFixtureWithView(t, describeRequest)
	const nsid = "com.atproto.repo.getRecord"
	params := url.Values{"repo": {"did:web:elsewhere.test"}, "collection": {testCollection}, "rkey": {"a"}}
	named := f.nameService(func(w http.ResponseWriter, r *http.Request) {
		_ = xrpc.WriteJSON(w, object{"method": auth.GetMethod(r), "hasToken": r.Header.Get("Authorization") != ""})
	})
	for _, client := range []xrpc.Client{f.alice.Client, f.host.API.XRPC, named} {
		if output := f.query(client, nsid, params); output["method"] != nsid || output["hasToken"] != false {
			t.Errorf("the service received %v, expected %s without a token", output, nsid)
		}
	}
	params.Set("repo", string(f.alice.DID))
	f.expectError(named.Query(t.Context(), nsid, params, nil), "RecordNotFound")
}

func TestProxiedReadWaitsForTheCallersLatestCommit(t *testing.T) {
	var isLagging atomic.Bool
	f := newFixtureWithView(t, func(r *http.Request) (object, error) {
		if isLagging.Load() && r.Header.Get("Mumble-Min-Rev") != "" {
			return nil, xrpc.NewError(http.StatusPreconditionFailed, "NotYet", "the view lags")
		}
		return object{"minRev": r.Header.Get("Mumble-Min-Rev")}, nil
	})
	const nsid = "app.bsky.feed.getTimeline"
	expected := fmt.Sprintf("%s=%s", f.alice.DID, f.post(f.alice).Commit.Rev)
	if actual := f.query(f.alice.Client, nsid, nil)["minRev"]; actual != expected {
		t.Errorf("the view received Mumble-Min-Rev=%q, expected %q", actual, expected)
	}
	isLagging.Store(true)
	f.post(f.alice)
	if actual := f.query(f.alice.Client, nsid, nil)["minRev"]; actual != "" {
		t.Errorf("a lagging view answered with Mumble-Min-Rev=%q, expected its older state", actual)
	}
	waiting := f.alice.Client
	waiting.Header = http.Header{"Mumble-Min-Rev": {expected}}
	f.expectError(waiting.Query(t.Context(), nsid, nil, nil), "NotYet")
}

func TestProxiedReadKeepsItsMinimumRevisionForTheWholeWindow(t *testing.T) {
	for _, status := range []int{http.StatusPreconditionFailed, http.StatusServiceUnavailable} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			f := newFixtureWithView(t, func(r *http.Request) (object, error) {
				if r.Header.Get("Mumble-Min-Rev") != "" {
					return nil, xrpc.NewError(status, "NotYet", "the node is stopping")
				}
				return object{}, nil
			})
			sentAt := time.Now()
			f.post(f.alice)
			if f.query(f.alice.Client, "app.bsky.feed.getTimeline", nil); time.Since(sentAt) < 2*time.Second {
				t.Errorf("the host served an older state %v after the write, expected at least 2 s", time.Since(sentAt))
			}
		})
	}
}

func TestUnreadCountOfAnAccountWithMutes(t *testing.T) {
	const mutedDID = "did:web:muted.test"
	for name, test := range map[string]struct {
		// notifications has a letter for each, newest first: unread, muted and unread, or read.
		notifications        string
		expectedCount        int
		expectedRequestCount int64
		expectedIncomplete   string
	}{
		"none":          {strings.Repeat("r", 500), 0, 1, ""},
		"several pages": {strings.Repeat("um", 150) + strings.Repeat("r", 500), 150, 5, ""},
		"delayed":       {"u" + strings.Repeat("r", 150) + "u" + strings.Repeat("r", 500), 2, 4, ""},
		"many muted":    {"u" + strings.Repeat("m", 2500) + "u", 1, 21, "totals"},
		"many unread":   {strings.Repeat("u", 1500), 1000, 11, "totals"},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			f := newFixtureWithView(t, func(r *http.Request) (object, error) {
				requestCount.Add(1)
				start, _ := strconv.Atoi(r.URL.Query().Get("cursor"))
				limit, _ := strconv.Atoi(r.URL.Query().Get("limit"))
				output := object{"count": min(1000, len(test.notifications)-strings.Count(test.notifications, "r"))}
				var page []object
				for _, kind := range test.notifications[start:min(start+limit, len(test.notifications))] {
					page = append(page, object{"isRead": kind == 'r', "author": object{"did": map[rune]string{'m': mutedDID}[kind]}})
				}
				if output["notifications"] = page; start+limit < len(test.notifications) {
					output["cursor"] = strconv.Itoa(start + limit)
				}
				return output, nil
			})
			f.check(f.call(f.alice.Client, "app.bsky.graph.muteActor", object{"actor": mutedDID}))
			response, err := f.alice.Client.Send(t.Context(), xrpc.Request{NSID: "app.bsky.notification.getUnreadCount"})
			f.check(err)
			var output struct{ Count int }
			f.check(xrpc.DecodeResponse(response, &output))
			if incomplete := response.Header.Get("Mumble-Incomplete"); output.Count != test.expectedCount || incomplete != test.expectedIncomplete || requestCount.Load() != test.expectedRequestCount {
				t.Errorf("count=%d with Mumble-Incomplete=%q after %d requests, expected %d with %q after %d",
					output.Count, incomplete, requestCount.Load(), test.expectedCount, test.expectedIncomplete, test.expectedRequestCount)
			}
		})
	}
}
