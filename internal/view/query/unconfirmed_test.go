package query_test

import (
	"fmt"
	"net/http"
	"testing"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/query/querytest"
)

func listReadsAbout(did, post string) [][]string {
	return [][]string{
		{getProfile, "actor", did}, {getProfiles, "actors", did}, {getAuthorFeed, "actor", did}, {getFollowers, "actor", did},
		{getPosts, "uris", post}, {getPostThread, "uri", post}, {getLikes, "uri", post}, {listRecords, "did", did},
	}
}

func waitForStatus(t *testing.T, client querytest.Client, expected int, nsid string, pairs ...string) {
	t.Helper()
	daemontest.WaitUntil(t, nsid+" has the expected status", func() error {
		if status := client.Send(nsid, pairs...).Status; status != expected {
			return fmt.Errorf("status %d, expected %d", status, expected)
		}
		return nil
	})
}

func TestUnconfirmedAccountIsUnavailableUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	stored, reader, absent := network.CreateAccount("stored"), network.CreateAccount("reader"), querytest.FormatDID("absent")
	post := createPost(stored, "possibly deleted")
	createFollow(reader, stored)
	stored.Partition.SetUnconfirmed(stored.DID, absent)

	reads := append(listReadsAbout(string(stored.DID), post), listReadsAbout(string(absent), "at://"+string(absent)+"/app.bsky.feed.post/a")...)
	for _, read := range append(reads, []string{getRepoStatus, "did", string(absent)}, []string{resolveHandle, "handle", "absent.test"}, []string{getProfile, "actor", stored.Handle}) {
		client.ExpectError(http.StatusServiceUnavailable, "ServiceUnavailable", read[0], read[1:]...)
	}
	client.As(stored).ExpectError(http.StatusServiceUnavailable, "ServiceUnavailable", getTimeline)
	expectEqual(t, "length of the timeline", len(client.As(reader).Get(getTimeline).Items("feed")), 0)
	waiting := client.As(reader).WithHeader("Mumble-Min-Rev", formatRev(stored))
	waiting.WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").ExpectError(http.StatusPreconditionFailed, "NotYet", getTimeline)

	stored.Partition.SetUnconfirmed()
	expectEqual(t, "post", waiting.WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000").Get(getTimeline).Text("feed.0.post.uri"), post)
	waitForStatus(t, client, http.StatusOK, getProfile, "actor", stored.Handle)
	waitForStatus(t, client, http.StatusBadRequest, getProfile, "actor", string(absent))
	waitForStatus(t, client, http.StatusBadRequest, resolveHandle, "handle", "absent.test")
}

func TestWithheldAccountIsNotReportedAsAbsent(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 1, 0)
	alice, bob := network.CreateAccount("alice"), network.CreateAccount("bob")
	post, other := createPost(alice, "post"), createPost(bob, "other")
	alice.Withheld = true
	alice.Publish()
	for _, read := range listReadsAbout(string(alice.DID), post) {
		client.WithHeader("Mumble-Min-Rev-Timeout-Ms", "0").ExpectError(http.StatusServiceUnavailable, "ServiceUnavailable", read[0], read[1:]...)
	}
	expectEqual(t, "batch", querytest.CollectTexts(client.Get(getPosts, "uris", post, "uris", other).Items("posts"), "uri"), []string{other})

	// A read that waits asks for the repair through a barrier.
	alice.Withheld = false
	alice.Partition.SetHooks(querytest.Hooks{BeforeBarrier: func() error {
		alice.Publish()
		return nil
	}})
	client.WithHeader("Mumble-Min-Rev-Timeout-Ms", "5000").Get(getPostThread, "uri", post)
}
