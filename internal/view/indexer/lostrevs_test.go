package indexer

import (
	"cmp"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/view/indexer/repostore"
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

func TestRevisionBeforeAMoveIsLostWithoutEvidence(t *testing.T) {
	const plcDID, previousRev, headRev = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", 20, 90
	stored := repostate.Head{Rev: previousRev, Data: cid.SumCBOR(nil), State: repostate.AwaitingHost}
	purged := repostate.Head{Rev: previousRev, State: repostate.AwaitingHost}
	// The snapshot lacks a record that the view has, as it does after a deletion and after a loss.
	reversion := repostore.NewReversion(stored)
	reversion.AddWrite(new(repostore.NewDelete("test.mumble.note/" + ids.TID(10).String())))
	type ranges = []viewstate.RevRange
	for _, test := range []struct {
		name     string
		change   repostate.Change
		moves    []identity.Move
		expected ranges
	}{
		{"complete move to a standard host", repostate.Change{Previous: stored, Snapshot: &preparedSnapshot{reversion: reversion}}, []identity.Move{{Time: 50, KeptRev: 40}}, ranges{{First: 41, Last: 50}}},
		{"older backup", repostate.Change{Previous: stored}, []identity.Move{{Time: 50, KeptRev: 5}}, ranges{{First: 6, Last: 50}}},
		{"another tool", repostate.Change{Previous: stored}, []identity.Move{{Time: 50}}, ranges{{First: 21, Last: 50}}},
		{"another tool, and a record is gone", repostate.Change{Previous: stored, Snapshot: &preparedSnapshot{reversion: reversion}}, []identity.Move{{Time: 50}}, ranges{{First: 10, Last: 20}, {First: 21, Last: 50}}},
		{"another tool, and a purged account", repostate.Change{Previous: purged}, []identity.Move{{Time: 50}}, ranges{{First: 1, Last: 50}}},
		{"another tool, and a new view", repostate.Change{}, []identity.Move{{Time: 50}}, ranges{{First: 1, Last: 50}}},
		{"head signed before the move", repostate.Change{Previous: stored}, []identity.Move{{Time: 95, KeptRev: 40}}, ranges{{First: 41, Last: 89}, {First: 91, Last: 95}}},
		{"move that the view has seen", repostate.Change{Previous: stored}, []identity.Move{{Time: 15}}, nil},
		{"signed links", repostate.Change{Previous: stored, IsDescendant: true}, []identity.Move{{Time: 50}}, nil},
		{"report", repostate.Change{LastImport: &hostapi.Import{Rev: 45, NextRev: 55, SourceStart: 1}}, []identity.Move{{Time: 50}}, ranges{{First: 46, Last: 54}}},
		{
			"report of the second move", repostate.Change{Previous: stored, LastImport: &hostapi.Import{Rev: 65, NextRev: 75, SourceStart: 50}},
			[]identity.Move{{Time: 50}, {Time: 70}}, ranges{{First: 21, Last: 50}, {First: 66, Last: 74}},
		},
		{"did:web", repostate.Change{DID: "did:web:alice.test", Previous: stored}, nil, ranges{{First: 21, Last: 89}}},
	} {
		test.change.DID, test.change.Head.Rev = cmp.Or(test.change.DID, plcDID), headRev
		if lost := viewstate.NewRevSet(findLossesOfMoves(&test.change, test.moves)...); lost != viewstate.NewRevSet(test.expected...) {
			t.Errorf("%s: lost = %d, expected %d", test.name, lost.ListRanges(), test.expected)
		}
	}
}
