package view

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/changestream"
	"mumble.social/mumble/internal/view/indexer/indexertest"
	"mumble.social/mumble/internal/view/labels/labeltest"
)

const testRecordKey, testCreatedAt = "3kaaaaaaaaaa2", "2026-01-01T00:00:00Z"

// labeledView has a default labeler, and a post with a like from each partition.
type labeledView struct {
	*testView
	labeler  *labeltest.Labeler
	accounts []*hosttest.Account
	post     string
	likes    []string
}

func startLabeledView(t *testing.T) *labeledView {
	t.Parallel()
	v := &labeledView{testView: startPartitionedView(t, indexertest.StartNetwork(t), 1, nil), labeler: labeltest.Start(t)}
	for _, account := range createAccountInEachPartition(v.Host, v.Host) {
		v.accounts, v.likes = append(v.accounts, account), append(v.likes, bsky.FormatURI(account.DID, bsky.LikeCollection+"/"+testRecordKey))
	}
	v.post = bsky.FormatURI(v.accounts[0].DID, bsky.PostCollection+"/"+testRecordKey)
	v.putRecord(v.accounts[0], bsky.PostCollection, testRecordKey, map[string]any{"text": "post", "createdAt": testCreatedAt})
	for _, account := range v.accounts {
		v.putLike(account, testCreatedAt)
	}
	v.restartWithLabelers(v.labeler.DID)
	v.waitForLikeCount(2)
	return v
}

func (v *labeledView) putLike(account *hosttest.Account, createdAt string) {
	subject := map[string]any{"uri": v.post, "cid": "bafyreidfayvfuwqa7qlnopdjiqrxzs6blmoeu4rujcjtnci5beludirz2a"}
	v.putRecord(account, bsky.LikeCollection, testRecordKey, map[string]any{"subject": subject, "createdAt": createdAt})
}

func (v *labeledView) restartWithLabelers(defaults ...ids.DID) {
	v.config.Labels.DefaultLabelers = defaults
	v.Restart()
}

func (v *labeledView) publishTakedown(subject string, overrides ...map[string]any) {
	v.labeler.Publish(v.labeler.SignLabel(subject, "!takedown", overrides...))
}

// waitForLikeCount waits until both the count and the list have the expected length.
func (v *labeledView) waitForLikeCount(expected int) {
	v.t.Helper()
	daemontest.WaitUntil(v.t, "the post has the expected likes", func() error {
		var output struct {
			Posts []struct{ LikeCount int }
			Likes []any
		}
		ctx, client := v.t.Context(), v.Client()
		err := errors.Join(client.Query(ctx, "app.bsky.feed.getPosts", url.Values{"uris": {v.post}}, &output), client.Query(ctx, "app.bsky.feed.getLikes", url.Values{"uri": {v.post}}, &output))
		if err != nil || len(output.Posts) != 1 || output.Posts[0].LikeCount != expected || len(output.Likes) != expected {
			return fmt.Errorf("posts = %+v with %d listed likes, error = %v; expected %d", output.Posts, len(output.Likes), err, expected)
		}
		return nil
	})
}

func TestTakedownsOfADefaultLabelerLeaveCounts(t *testing.T) {
	v, negation := startLabeledView(t), map[string]any{"neg": true}
	v.publishTakedown(v.likes[0])
	v.waitForLikeCount(1)
	v.publishTakedown(string(v.accounts[1].DID))
	v.waitForLikeCount(0)
	v.publishTakedown(v.likes[0], negation)
	v.waitForLikeCount(1)
	v.publishTakedown(string(v.accounts[1].DID), negation)
	v.waitForLikeCount(2)

	v.labeler.Publish(v.labeler.SignLabel(string(v.accounts[1].DID), "!suspend", map[string]any{"exp": time.Now().Add(3 * time.Second).Format(time.RFC3339Nano)}))
	v.waitForLikeCount(1)
	v.waitForLikeCount(2)

	var like struct{ CID string }
	params := url.Values{"repo": {string(v.accounts[1].DID)}, "collection": {bsky.LikeCollection}, "rkey": {testRecordKey}}
	if err := v.Client().Query(t.Context(), "com.atproto.repo.getRecord", params, &like); err != nil {
		t.Fatal(err)
	}
	v.publishTakedown(v.likes[1], map[string]any{"cid": like.CID})
	v.waitForLikeCount(1)
	v.putLike(v.accounts[1], "2026-01-02T00:00:00Z")
	v.waitForLikeCount(2)
	v.putLike(v.accounts[1], testCreatedAt)
	v.waitForLikeCount(1)

	v.restartWithLabelers()
	v.waitForLikeCount(2)
	v.restartWithLabelers(v.labeler.DID)
	v.waitForLikeCount(1)
}

func TestLabelerAndOperatorReverseOnlyTheirOwnTakedowns(t *testing.T) {
	v := startLabeledView(t)
	did := string(v.accounts[1].DID)
	updateSubject := func(isApplied bool) {
		input := map[string]any{"subject": map[string]string{"$type": hostapi.RepoSubjectType, "did": did}, "takedown": hostapi.StatusFlag{Applied: isApplied}}
		if err := v.newAdminClient().Procedure(t.Context(), "com.atproto.admin.updateSubjectStatus", input, nil); err != nil {
			t.Fatal(err)
		}
	}
	v.publishTakedown(did)
	v.waitForLikeCount(1)
	updateSubject(false)
	v.publishTakedown(v.likes[0])
	v.waitForLikeCount(0)

	updateSubject(true)
	v.publishTakedown(did, map[string]any{"neg": true})
	v.publishTakedown(v.likes[0], map[string]any{"neg": true})
	v.waitForLikeCount(1)
	updateSubject(false)
	v.waitForLikeCount(2)
}

func TestQueryNodeThatMissedATakedownHidesItWhileTheLabelerIsDown(t *testing.T) {
	v := startLabeledView(t)
	if err := v.Stop(); err != nil {
		t.Fatal(err)
	}
	other := &labeledView{testView: &testView{Network: v.Network, t: t, config: v.config}, post: v.post}
	other.startNode()
	v.publishTakedown(v.likes[1])
	other.waitForLikeCount(1)
	v.labeler.SetDown(true)
	v.Start()
	v.WaitUntilReady()
	v.waitForLikeCount(1)
}

func TestRebuiltPartitionsRegainTheTakedownsOfALabeler(t *testing.T) {
	v := startLabeledView(t)
	v.publishTakedown(v.likes[0])
	v.publishTakedown(string(v.accounts[1].DID))
	v.waitForLikeCount(0)
	for _, member := range v.indexers {
		if err := member.Stop(); err != nil {
			t.Fatal(err)
		}
		member.Config.DataDir = t.TempDir()
		member.Start()
		member.WaitUntilReady()
	}
	v.putLike(v.accounts[0], "2026-01-02T00:00:00Z")
	v.waitForResponse("social.mumble.view.listRecords", url.Values{"did": {string(v.accounts[0].DID)}}, `"takendown":true`)
	v.waitForResponse("social.mumble.view.listRecords", url.Values{"did": {string(v.accounts[1].DID)}}, "RepoTakendown")
	v.waitForLikeCount(0)
}

// readSnapshots returns the messages of subscribeChanges for did, up to the end of its first snapshot.
func (v *labeledView) readSnapshots(did ids.DID) (messages []byte) {
	conn, buffered, _, err := ws.Dial(v.t.Context(), strings.Replace(v.URL, "http", "ws", 1)+"/xrpc/"+changestream.NSID+"?did="+string(did))
	if err != nil {
		v.t.Fatal(err)
	}
	defer conn.Close()
	stream := struct {
		io.Reader
		io.Writer
	}{conn, conn}
	if buffered != nil {
		stream.Reader = buffered
	}
	for !bytes.Contains(messages, []byte(`"last":true`)) {
		message, err := wsutil.ReadServerText(stream)
		if err != nil {
			v.t.Fatal(err)
		}
		messages = append(messages, message...)
	}
	return messages
}

func TestExportsAndStreamsWaitForTheTakedownsOfALabeler(t *testing.T) {
	triggers := map[string]func(*labeledView){
		"rebuilt partitions": func(v *labeledView) {
			v.publishTakedown(v.likes[0])
			v.waitForLikeCount(1)
			for _, member := range v.indexers {
				if err := member.Stop(); err != nil {
					v.t.Fatal(err)
				}
				member.Config.DataDir = v.t.TempDir()
				member.Start()
				member.WaitUntilReady()
			}
		},
		"label during a restart": func(v *labeledView) {
			if err := v.Stop(); err != nil {
				v.t.Fatal(err)
			}
			v.publishTakedown(v.likes[0])
			v.labeler.SetDown(true)
			time.AfterFunc(2*time.Second, func() { v.labeler.SetDown(false) })
			v.Start()
			daemontest.WaitUntil(v.t, "the node knows its partitions", func() error { return v.Service.Routing().Table().CheckComplete() })
		},
	}
	for name, trigger := range triggers {
		t.Run(name+", export", func(t *testing.T) {
			v := startLabeledView(t)
			trigger(v)
			daemontest.WaitUntil(t, "the view refuses the export", func() error {
				_, err := v.downloadRepo(v.URL, v.accounts[0].DID)
				if err == nil {
					t.Fatal("the view exported a record that the labeler has taken down")
				} else if !xrpc.HasErrorName(err, "RepoTakendown") {
					return err
				}
				return nil
			})
		})
		t.Run(name+", stream", func(t *testing.T) {
			v := startLabeledView(t)
			trigger(v)
			if messages := v.readSnapshots(v.accounts[0].DID); bytes.Contains(messages, []byte(`"subject"`)) || !bytes.Contains(messages, []byte(`"text":"post"`)) {
				t.Errorf("messages = %s, expected the post without the like", messages)
			}
		})
	}
}
