package query_test

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query/querytest"
)

func compareCount(count string, list []querytest.JSON) error {
	if count != strconv.Itoa(len(list)) {
		return fmt.Errorf("the count is %q, and its list has %d items", count, len(list))
	}
	return nil
}

func TestCountExcludesALikeThatADefaultLabelerRedacts(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
	post := createPost(network.CreateAccount("alice"), "post")
	labeler.Publish(labeler.SignLabel(network.CreateAccount("bob").Create(bsky.LikeCollection, newSubject(post)), "!takedown"))
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	if err := compareCount(client.Get(getPosts, "uris", post).Text("posts.0.likeCount"), client.Get(getLikes, "uri", post).Items("likes")); err != nil {
		t.Error(err)
	}
}

func TestCountsExcludeRedactedRecordsAndAccounts(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 2, bsky.Indexes()), labeltest.Start(t)
	alice := network.CreateAccount("alice")
	post := createPost(alice, "post")
	createRecords := func(account *querytest.Account) []string {
		return []string{
			account.Create(bsky.LikeCollection, newSubject(post)), account.Create(bsky.RepostCollection, newSubject(post)), createFollow(account, alice),
			account.Create(bsky.PostCollection, newReply(post, post)), account.Create(bsky.PostCollection, newQuote(post)),
		}
	}
	redacted := network.CreateAccount("redacted")
	createRecords(redacted)
	for _, subject := range append(createRecords(network.CreateAccount("bob")), string(redacted.DID)) {
		labeler.Publish(labeler.SignLabel(subject, "!takedown"))
	}
	for index := range 120 {
		createRecords(network.CreateAccount(fmt.Sprint("other", index)))
	}
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	for header, expected := range map[string]string{string(labeler.DID) + ";redact": "120", string(labeler.DID): "122"} {
		reader := client.WithHeader(labels.AcceptHeader, header)
		expectFields(t, reader.Get(getPosts, "uris", post).At("posts.0"), map[string]string{"likeCount": expected, "repostCount": expected, "replyCount": expected, "quoteCount": expected})
		expectEqual(t, "followersCount", reader.Get(getProfile, "actor", alice.Handle).Text("followersCount"), expected)
	}
}

func TestCountWhoseListNeedsAFailedPartitionIsOmitted(t *testing.T) {
	t.Parallel()
	network, labeler := querytest.NewNetwork(t, 2, bsky.Indexes()), labeltest.Start(t)
	alice := network.CreateAccount("alice")
	bob, post := createAccountInOtherPartition(network, alice), createPost(alice, "post")
	labeler.Publish(labeler.SignLabel(bob.Create(bsky.LikeCollection, newSubject(post)), "!takedown"))
	_, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
	client.WithHeader(labels.AcceptHeader, string(labeler.DID)).Get(getPosts, "uris", post) // This caches the post without its list.
	bob.Partition.SetFailure(errors.New("connection refused"))
	waitForStatus(t, client, http.StatusOK, getPosts, "uris", post)
	response := client.Get(getPosts, "uris", post)
	expectFields(t, response.At("posts.0"), map[string]string{"likeCount": "", "repostCount": "0"})
	expectEqual(t, "Mumble-Incomplete", response.Header.Get("Mumble-Incomplete"), "counts")
}

func compareCountOfRefusedReplies(t *testing.T, replyCount int) error {
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	root := createPost(alice, "root")
	putThreadgate(alice, root)
	var writes []querytest.Write
	for range replyCount {
		writes = append(writes, bob.NewWrite(bsky.PostCollection, newRefusedReply(root, root)))
	}
	bob.Commit(writes...)
	thread := client.Get(getPostThread, "uri", root).At("thread")
	return compareCount(thread.Text("post.replyCount"), thread.Items("replies"))
}

func TestCountExcludesRefusedRepliesBeyondTheNewestHundred(t *testing.T) {
	t.Parallel()
	if err := errors.Join(compareCountOfRefusedReplies(t, 101), compareCountOfRefusedReplies(t, 1000)); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueCountOfALongListIncludesHiddenItems(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, compareCountOfRefusedReplies(t, 1001))
}
