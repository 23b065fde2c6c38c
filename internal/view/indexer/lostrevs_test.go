package indexer

import (
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

func TestDeletionBeforeAKeyRotationLosesNoRevision(t *testing.T) {
	view := newTestView(t)
	group := view.startGroup(ids.AllSlots, 1, false)
	member := group.Members[0]
	view.CreateAccounts(1)
	author := view.Accounts[0]
	post, err := author.Post(t.Context(), "deleted later")
	requireNoError(t, err)
	waitForAccount(t, member.Service, author.DID, "the view has the post", func(account viewstate.Account) bool { return account.Rev == post.Commit.Rev })
	requireNoError(t, member.Stop())
	_, err = author.Write(t.Context(), "deleteRecord", map[string]any{"collection": "app.bsky.feed.post", "rkey": post.URI[strings.LastIndex(post.URI, "/")+1:]})
	requireNoError(t, err)
	view.RotateKey(author)
	group.Start()
	waitForAccount(t, member.Service, author.DID, "the view has the new epoch", func(account viewstate.Account) bool {
		return account.Rev > post.Commit.Rev && !account.Withheld
	})
	if account, _ := readAccount(t, member.Service, viewstate.FeedPosition{}, author.DID); account.LostRevs.Contains(post.Commit.Rev) {
		t.Errorf("LostRevs = %v, expected it to lack rev=%d of the deleted post", account.LostRevs.ListRanges(), post.Commit.Rev)
	}
}

func TestRevisionThatTheFirstCommitOfAnEpochSkipsIsLost(t *testing.T) {
	view := newTestView(t)
	member := view.startGroup(ids.AllSlots, 1, false).Members[0]
	view.CreateAccounts(1)
	author := view.Accounts[0]
	post, err := author.Post(t.Context(), "kept")
	requireNoError(t, err)
	waitForAccount(t, member.Service, author.DID, "the view has the post", func(account viewstate.Account) bool { return account.Rev == post.Commit.Rev })
	view.RotateKey(author)
	waitForAccount(t, member.Service, author.DID, "the view has the new epoch", func(account viewstate.Account) bool {
		return account.Rev > post.Commit.Rev && !account.Withheld
	})
	account, _ := readAccount(t, member.Service, viewstate.FeedPosition{}, author.DID)
	if expected := viewstate.NewRevSet(viewstate.RevRange{First: post.Commit.Rev + 1, Last: account.Rev - 1}); account.LostRevs != expected {
		t.Errorf("LostRevs = %v, expected %v", account.LostRevs.ListRanges(), expected.ListRanges())
	}
}
