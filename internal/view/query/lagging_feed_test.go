package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/view/bsky"
)

// Client.Send waits for a running feed, so only a paused one makes the node itself wait for a write.
func TestMinRevReadWaitsForALaggingFeedAndShowsTheWrite(t *testing.T) {
	t.Parallel()
	for _, state := range []string{"new account", "uncached account", "cached account"} {
		for _, nsid := range []string{getTimeline, getAuthorFeed, getPostThread, getPosts, getLikes, getFollows, getFollowers, listRecords} {
			t.Run(state+", "+nsid, func(t *testing.T) {
				t.Parallel()
				network, client := startNode(t, 1, 0)
				partition, bob := network.Partitions[0], network.CreateAccount("bob")
				root := createPost(bob, "root")
				client.Synchronize()
				partition.SetFeedPaused(state == "new account")
				alice := network.CreateAccount("alice")
				reply := alice.NewWrite(bsky.PostCollection, newReply(root, root))
				params, expected := []string{"actor", alice.Handle}, reply.Path
				switch nsid {
				case getPostThread:
					params = []string{"uri", root}
				case getPosts:
					params = []string{"uris", alice.FormatURI(reply.Path)}
				case getLikes:
					params, expected = []string{"uri", root}, alice.Handle
				case getFollows:
					expected = bob.Handle
				case getFollowers:
					params, expected = []string{"actor", bob.Handle}, alice.Handle
				case listRecords:
					params = []string{"did", string(alice.DID)}
				}
				if client = client.As(alice); state == "cached account" {
					client.Get(nsid, params...)
				} else if state == "uncached account" {
					client.Synchronize()
				}
				partition.SetFeedPaused(true)
				alice.Commit(reply, alice.NewWrite(bsky.LikeCollection, newSubject(root)), alice.NewWrite(bsky.FollowCollection, object{"subject": string(bob.DID)}))
				time.AfterFunc(100*time.Millisecond, func() { partition.SetFeedPaused(false) })
				response := client.WithHeader(headerMinRev, formatRev(alice)).WithHeader(headerTimeout, "5000").Get(nsid, params...)
				if !strings.Contains(fmt.Sprint(response.Value), expected) || !strings.Contains(response.Header.Get(headerRepoRev), formatRev(alice)) {
					t.Errorf("response = %v at %q, expected %s at %s", response.Value, response.Header.Get(headerRepoRev), expected, formatRev(alice))
				}
			})
		}
	}
}
