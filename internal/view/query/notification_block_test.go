package query_test

import (
	"maps"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestGroupedNotificationHidesAParentAcrossABlock(t *testing.T) {
	t.Parallel()
	network, client := startNode(t, 2, 0)
	alice, bob, carol := network.CreateAccount("alice"), network.CreateAccount("bob"), network.CreateAccount("carol")
	root := createPost(alice, "root")
	parent := bob.Create(bsky.PostCollection, newReply(root, root))
	separated := carol.Create(bsky.PostCollection, newReply(parent, root))
	continuation := bob.Create(bsky.PostCollection, newReply(parent, root))
	bob.Create(bsky.BlockCollection, object{"subject": string(carol.DID)})
	client = client.As(alice)
	client.Synchronize()

	const shown, blocked = "app.bsky.feed.defs#postView", "app.bsky.feed.defs#blockedPost"
	actual, params := make(map[string][2]string), querytest.NewParams()
	for hasMore := true; hasMore; hasMore = params.Get("cursor") != "" {
		page, _ := client.TrySend("app.bsky.notification.getGroupedNotifications", params) // The catalog lacks its lexicon.
		typeByURI := make(map[string]string)
		for _, related := range page.Items("relatedViews") {
			typeByURI[related.Text("uri")] = related.Text("$type")
		}
		for _, group := range page.Items("groups") {
			actual[group.Text("kind.post")] = [2]string{typeByURI[group.Text("kind.post")], typeByURI[group.Text("kind.parent")]}
		}
		params.Set("cursor", page.Text("cursor"))
	}
	if expected := (map[string][2]string{parent: {shown, shown}, separated: {shown, blocked}, continuation: {shown, shown}}); !maps.Equal(actual, expected) {
		t.Errorf("types of each post and its parent = %v, expected %v", actual, expected)
	}
}
