package indexer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestFeedHeadsAreThoseOfTheAuthorFeeds(t *testing.T) {
	view := newTestView(t)
	view.Indexes = bsky.Indexes()
	group := view.startGroup(ids.AllSlots, 1, false)
	leader, _ := group.WaitForLeader()
	view.CreateAccounts(5)
	postCounts := []int{0, 1, 7, 70, 2}
	for index, account := range view.Accounts {
		for number := range postCounts[index] {
			post, err := account.Post(t.Context(), "text")
			if err == nil && number%3 == 0 {
				record := map[string]any{"$type": bsky.RepostCollection, "subject": map[string]any{"uri": post.URI, "cid": post.CID}, "createdAt": "2024-05-01T00:00:00Z"}
				_, err = account.Write(t.Context(), "createRecord", map[string]any{"collection": bsky.RepostCollection, "record": record})
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	var position viewstate.FeedPosition
	daemontest.WaitUntil(t, "every post and repost is indexed", func() error {
		for index, account := range view.Accounts {
			response, err := leader.Service.Fill(t.Context(), viewstate.FeedPosition{}, []viewstate.Query{{Kind: viewstate.QuerySourceCount, Index: bsky.IndexAuthorFeed, DID: account.DID}})
			if position = response.Position; err != nil || int(response.Results[0].Count) != postCounts[index]+(postCounts[index]+2)/3 {
				return fmt.Errorf("the feed of account %d is incomplete: %w", index, err)
			}
		}
		return nil
	})
	checkFeedHeads(view, leader.Service, position)
	checkFeedHeads(view, leader.Service.newConnector().NewPartition(ids.AllSlots, []string{leader.URL}), position)
}

// checkFeedHeads compares the snapshot of an idle partition with the lists that its fills return.
func checkFeedHeads(view *testView, partition viewstate.Partition, position viewstate.FeedPosition) {
	t, source := view.t, partition.(feedhead.Source)
	actual, expected := make(map[ids.DID]feedhead.Head), make(map[ids.DID]feedhead.Head)
	snapshotPosition, err := source.ReadFeedHeads(t.Context(), position, func(chunk []byte) (err error) {
		for len(chunk) > 0 && err == nil {
			var account feedhead.Account
			if chunk, err = account.Decode(chunk); account.DID == "" {
				account.DID = ids.DID(account.PLC.Append(nil))
			}
			actual[account.DID] = account.Head
		}
		return err
	})
	if err != nil || snapshotPosition.FeedID != position.FeedID || snapshotPosition.Offset < position.Offset {
		t.Fatalf("ReadFeedHeads = %+v, %v, expected %+v or later", snapshotPosition, err, position)
	}
	for _, account := range view.Accounts {
		response, err := partition.Fill(t.Context(), position, []viewstate.Query{{Kind: viewstate.QueryList, Index: bsky.IndexAuthorFeed, Key: string(account.DID), Limit: 1000}})
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range response.Results[0].Entries {
			if expected[account.DID] == nil {
				expected[account.DID] = feedhead.NewEmpty(nil)
			}
			expected[account.DID] = expected[account.DID].Apply(entry.SortTime, entry.Path, entry.Value, false)
		}
	}
	if len(expected) == 0 || !maps.EqualFunc(actual, expected, slices.Equal) {
		t.Errorf("feed heads = %v, expected %v", actual, expected)
	}
	position.FeedID++
	if _, err := source.ReadFeedHeads(t.Context(), position, func([]byte) error { return nil }); !errors.Is(err, viewstate.ErrFeedReset) {
		t.Errorf("ReadFeedHeads of another feed: error = %v, expected %v", err, viewstate.ErrFeedReset)
	}
}
