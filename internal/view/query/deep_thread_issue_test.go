package query_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"mumble.social/mumble/internal/testing/knownissue"
	"mumble.social/mumble/internal/view/bsky"
)

func TestKnownIssueColdReadOfAReplyNeedsThePartitionOfEveryAncestor(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice := network.CreateAccount("alice")
	remote := alice
	for index := 0; remote.Partition == alice.Partition; index++ {
		remote = network.CreateAccount(fmt.Sprint("user", index))
	}
	root := createPost(alice, "root")
	createChain := func(parent string) {
		for range 4 { // A feed shows no ancestor above the grandparent, except the root.
			parent = alice.Create(bsky.PostCollection, newReply(parent, root))
		}
	}
	createChain(remote.Create(bsky.PostCollection, newReply(root, root)))
	createChain(root)
	client.Synchronize()
	remote.Partition.SetFailure(errors.New("connection refused"))
	waitForStatus(t, client, http.StatusOK, getAuthorFeed, "actor", string(alice.DID), "limit", "1") // The newest chain has only local ancestors.
	var violation error
	if response := client.Send(getAuthorFeed, "actor", string(alice.DID), "limit", "5"); response.Status != http.StatusOK {
		violation = fmt.Errorf("status = %d while only the partition of a distant ancestor is down, expected 200", response.Status)
	}
	knownissue.ExpectFailure(t, violation)
}
