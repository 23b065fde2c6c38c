package query_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query/querytest"
)

// byteCounter is an http.ResponseWriter that discards the body.
type byteCounter struct {
	*httptest.ResponseRecorder
	byteCount int
}

func (c *byteCounter) Write(body []byte) (int, error) {
	c.byteCount = len(body)
	return len(body), nil
}

// measureRead calls the node's router directly, so its figures exclude the client's connection.
func measureRead(b *testing.B, name string, node *daemon.Node, labelers, nsid string, pairs ...string) {
	b.Run(name, func(b *testing.B) {
		request := httptest.NewRequest(http.MethodGet, "/xrpc/"+nsid+"?"+querytest.NewParams(pairs...).Encode(), nil)
		request.Header.Set(labels.AcceptHeader, labelers)
		response := &byteCounter{ResponseRecorder: httptest.NewRecorder()}
		for b.ReportAllocs(); b.Loop(); {
			node.Router.ServeHTTP(response, request)
		}
		expectEqual(b, "status", response.Code, http.StatusOK)
		b.ReportMetric(float64(response.byteCount), "body-B")
	})
}

func BenchmarkLabelersAndGenerators(b *testing.B) {
	const largeLabelCount, labelsPerEvent = 200_000, 100
	network, config := querytest.NewNetwork(b, 1, bsky.Indexes()), new(labels.Config)
	alice, small, large := network.CreateAccount("alice"), labeltest.Start(b), labeltest.Start(b)
	config.Labelers = append(config.Labelers, small.DID, large.DID)
	var items []object
	for range 100 {
		post := createPost(alice, "A post of ordinary length, which a generator has chosen and a labeler has labeled.")
		items = append(items, object{"post": post})
		small.Publish(small.SignLabel(post, "spam"))
	}
	for eventIndex := range largeLabelCount / labelsPerEvent {
		event := make([]any, labelsPerEvent)
		for index := range event {
			event[index] = large.SignLabel(bsky.FormatURI(querytest.FormatDID(fmt.Sprint(eventIndex, index)), bsky.PostCollection+"/3n6kiuve66cit"), "spam")
		}
		large.Publish(event...)
	}
	var dids, patterns []string
	definition := object{"identifier": "spam", "severity": "alert", "blurs": "none", "locales": []any{object{"lang": "en", "name": "Spam", "description": "Unwanted posts"}}}
	for index := range 25 {
		account := network.CreateAccount(fmt.Sprint("labeler", index))
		putSelfRecord(account, bsky.LabelerCollection, object{"policies": object{"labelValueDefinitions": slices.Repeat([]any{definition}, 20)}})
		dids = append(dids, "dids", string(account.DID))
	}
	for index := range 250 {
		patterns = append(patterns, "uriPatterns", bsky.FormatURI(querytest.FormatDID(fmt.Sprint(index, 0)), "*"))
	}
	_, _, feed := startGenerator(b, alice, func(r *http.Request) any {
		limit, _ := strconv.Atoi(r.URL.Query().Get("limit"))
		return object{"feed": items[:limit]}
	})
	start := time.Now()
	instance, _ := startLabelingNode(b, network, config)
	daemontest.WaitUntil(b, "the node has all labels", func() error {
		_, err := instance.Service.QueryLabels(labels.Query{})
		return err
	})
	b.Logf("received %d labels in %s", largeLabelCount, time.Since(start))
	node := instance.Node
	for _, limit := range []string{"1", "30", "100"} {
		for _, variant := range [][2]string{{"no labeler", ""}, {"no post labeled", string(large.DID)}, {"every post labeled", string(small.DID)}} {
			measureRead(b, "getAuthorFeed/"+limit+"/"+variant[0], node, variant[1], getAuthorFeed, "actor", string(alice.DID), "limit", limit)
		}
		measureRead(b, "getFeed/"+limit, node, "", getFeed, "feed", feed, "limit", limit)
	}
	measureRead(b, "getFeedGenerator", node, "", getFeedGenerator, "feed", feed)
	measureRead(b, "getRecord/small", node, "", "com.atproto.repo.getRecord", "repo", string(alice.DID), "collection", bsky.GeneratorCollection, "rkey", path.Base(feed))
	putSelfRecord(alice, "com.example.note", object{"text": strings.Repeat("a", 900_000)})
	measureRead(b, "getRecord/large", node, "", "com.atproto.repo.getRecord", "repo", string(alice.DID), "collection", "com.example.note", "rkey", "self")
	measureRead(b, "getServices/1", node, "", "app.bsky.labeler.getServices", dids[:2]...)
	measureRead(b, "getServices/25 detailed", node, "", "app.bsky.labeler.getServices", append(dids, "detailed", "true")...)
	measureRead(b, "queryLabels/1", node, "", queryLabels, patterns[:2]...)
	measureRead(b, "queryLabels/250 of all", node, "", queryLabels, "uriPatterns", "*", "limit", "250")
	measureRead(b, "queryLabels/250 patterns", node, "", queryLabels, append(patterns, "limit", "250")...)
}
