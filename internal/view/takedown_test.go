package view

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer"
	"mumble.social/mumble/internal/view/viewstate"
)

// delayedFeedPartition delivers no change while isHeld.
type delayedFeedPartition struct {
	*indexer.Indexer
	isHeld atomic.Bool
}

func (p *delayedFeedPartition) Follow(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	return p.Indexer.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
		for p.isHeld.Load() && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return apply(batch)
	})
}

func TestTakedownIsAcknowledgedOnlyOnceTheNodeAppliesIt(t *testing.T) {
	v := startTestView(t)
	v.CreateAccounts(1)
	params := url.Values{"actor": {string(v.Accounts[0].DID)}}
	partition := &delayedFeedPartition{Indexer: v.Service.Routing().Table().Partitions()[0].(*indexer.Indexer)}
	requireSuccess(t, v.Service.Routing().Publish(partition))
	v.putRecord(v.Accounts[0], bsky.PostCollection, testRecordKey, object{"text": "offending", "createdAt": testCreatedAt})
	v.waitForResponse("app.bsky.feed.getAuthorFeed", params, "offending")
	partition.isHeld.Store(true)
	time.AfterFunc(3*time.Second, func() { partition.isHeld.Store(false) })
	if err := v.updateTakedown(hostapi.Subject{Type: hostapi.RepoSubjectType, DID: params.Get("actor")}, true); err != nil {
		if !xrpc.HasErrorName(err, "ServiceUnavailable") { // A loaded machine can exceed the timeout.
			t.Fatal(err)
		}
	} else if err := v.Client().Query(t.Context(), "app.bsky.feed.getAuthorFeed", params, nil); !xrpc.HasErrorName(err, "AccountTakedown") {
		t.Errorf("error = %v after the acknowledgement, expected AccountTakedown", err)
	}
}

func TestLabelsWithOneCreationTimeApplyInTheOrderOfTheStream(t *testing.T) {
	v, createdAt := startLabeledView(t), object{"cts": testCreatedAt}
	for range 2 {
		v.publishTakedown(v.likes[1], createdAt)
		v.waitForLikeCount(1)
		v.publishTakedown(v.likes[1], createdAt, object{"neg": true})
		v.waitForLikeCount(2)
	}
	v.publishTakedown(v.likes[0], createdAt, object{"exp": "2026-01-02T00:00:00Z"})
	v.publishTakedown(v.likes[0], createdAt, object{"exp": "2099-01-01T00:00:00Z"})
	v.waitForLikeCount(1)
}

func TestNodeWithoutADefaultLabelerWithdrawsNoTakedownOfAnotherNode(t *testing.T) {
	v := startLabeledView(t)
	v.publishTakedown(v.likes[0])
	v.waitForLikeCount(1)
	other := &labeledView{testView: &testView{Network: v.Network, t: t, config: v.config}, post: v.post}
	other.config.Labels.DefaultLabelers = nil
	partition, err := v.Service.Routing().Table().FindPartition(v.accounts[0].DID)
	requireSuccess(t, err)
	withdrawal := viewstate.LabelTakedown{DID: v.accounts[0].DID, Path: bsky.LikeCollection + "/" + testRecordKey, Labeler: v.labeler.DID, State: viewstate.LabelWithdrawn}
	if _, err := partition.(viewstate.LabelTakedownStore).UpdateLabelTakedowns(t.Context(), []viewstate.LabelTakedown{withdrawal}); !xrpc.HasErrorName(err, "LabelerClaimed") {
		t.Errorf("error = %v for a withdrawal, expected LabelerClaimed", err)
	}
	other.startNode()
	other.waitForLikeCount(1)
	requireSuccess(t, v.Stop())
	other.waitForLikeCount(2)
}

func TestTakedownEndsAfterItsNegationWasDiscarded(t *testing.T) {
	v := startLabeledView(t)
	kept := v.labeler.SignLabel(v.likes[0], "!takedown")
	v.labeler.Publish(kept, v.labeler.SignLabel(v.likes[1], "!takedown"))
	v.waitForLikeCount(0)
	v.labeler.ServeQueries(kept)
	v.labeler.ResetStream()
	v.labeler.ReportOutdatedCursor()
	v.waitForLikeCount(1)
	var page struct{ Labels []struct{ URI string } }
	if err := v.Client().Query(t.Context(), "com.atproto.label.queryLabels", url.Values{"uriPatterns": {"*"}}, &page); err != nil || len(page.Labels) != 1 || page.Labels[0].URI != v.likes[0] {
		t.Errorf("labels = %+v, error = %v; expected only that of %s", page.Labels, err, v.likes[0])
	}
}

func TestPartialViewTracksTheOwnerOfABlockedList(t *testing.T) {
	const isShownMethod = "com.example.isShown"
	v, hostURL := newPartialView(t, func(*http.Request) int { return 0 }, app.App{Name: "example", Queries: []app.Query{{
		NSID: isShownMethod, Handle: func(reader app.Reader) (any, error) {
			_, isFound := reader.GetProfile(reader.Param("actor"))
			return isFound, nil
		},
	}}})
	v.config.Relays = []string{hostURL}
	viewer, member, owner := v.Host.CreateAccount("viewer"), v.Host.CreateAccount("member"), v.Host.CreateAccount("owner")
	list := bsky.FormatURI(owner.DID, bsky.ListCollection+"/"+testRecordKey)
	v.putRecord(owner, bsky.ListCollection, testRecordKey, object{"name": "list", "purpose": "app.bsky.graph.defs#modlist", "createdAt": testCreatedAt})
	v.putRecord(owner, bsky.ListItemCollection, testRecordKey, object{"list": list, "subject": member.DID, "createdAt": testCreatedAt})
	v.putRecord(viewer, bsky.ListBlockCollection, testRecordKey, object{"subject": list, "createdAt": testCreatedAt})
	absentList := bsky.FormatURI(ids.DID("did:plc:"+strings.Repeat("a", 24)), bsky.ListCollection+"/"+testRecordKey)
	v.putRecord(viewer, bsky.ListBlockCollection, "3kaaaaaaaaaa3", object{"subject": absentList, "createdAt": testCreatedAt})
	v.putRecord(member, itemCollection, "a", object{"text": "item"})
	v.startNode()
	v.waitForPaths(member, itemCollection+"/a")
	reader := viewer.Client
	reader.Header = http.Header{"Atproto-Proxy": {v.Node.DID + "#bsky_appview"}}
	daemontest.WaitUntil(t, "the response is complete", func() error {
		response, err := reader.Send(t.Context(), xrpc.Request{NSID: isShownMethod, Params: url.Values{"actor": {string(member.DID)}}})
		var body json.RawMessage
		if err != nil {
			return err
		} else if err := xrpc.DecodeResponse(response, &body); err != nil || response.Header.Get("Mumble-Incomplete") != "" {
			return fmt.Errorf("body = %s, error = %v; expected no Mumble-Incomplete", body, err)
		} else if string(body) != "false" {
			t.Fatal("an unmarked response shows the member of the blocked list")
		}
		return nil
	})
}

func getStatus(t *testing.T, mediaURL string) int {
	response, err := http.Get(mediaURL)
	requireSuccess(t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestMediaOfABannedHostIsNeitherFetchedNorServed(t *testing.T) {
	var blobRequestCount atomic.Int64
	v, hostURL := newPartialView(t, func(r *http.Request) int {
		if strings.HasSuffix(r.URL.Path, ".getBlob") {
			blobRequestCount.Add(1)
		}
		return 0
	})
	v.config.Collections, v.config.Relays, v.config.Media.CheckInterval = viewstate.Collections{}, []string{hostURL}, time.Hour
	v.startNode()
	cachedURL := v.postMedia(v.Host.CreateAccount("alice"), testRecordKey, "image/jpeg", encodeNoise(8, 8)).Text("images.0.thumb")
	waitForMedia(t, cachedURL, http.StatusOK)
	countBeforeBan := blobRequestCount.Load()
	requireSuccess(t, v.newAdminClient().Procedure(t.Context(), MethodUpdateHost, hostpolicy.Update{Hostname: hostURL, Banned: new(true)}, nil))
	waitForMedia(t, cachedURL, http.StatusNotFound)
	if status := getStatus(t, strings.Replace(cachedURL, "feed_thumbnail", "avatar", 1)); status != http.StatusNotFound || blobRequestCount.Load() != countBeforeBan {
		t.Errorf("status %d after %d requests to the banned host, expected 404 after none", status, blobRequestCount.Load()-countBeforeBan)
	}
	requireSuccess(t, v.newAdminClient().Procedure(t.Context(), MethodUpdateHost, hostpolicy.Update{Hostname: hostURL, Banned: new(false)}, nil))
	waitForMedia(t, cachedURL, http.StatusOK)
}
