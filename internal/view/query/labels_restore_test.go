package query_test

import (
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/labels/labeltest"
	"mumble.social/mumble/internal/view/query/querytest"
)

func TestRestoredLabelerThatPassesTheCursorIsReadAgain(t *testing.T) {
	for _, name := range []string{"reconnection", "restart", "no FutureCursor"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
			post := createPost(network.CreateAccount("alice"), "a")
			instance, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
			publishLabels := func(values ...string) {
				for _, value := range values {
					labeler.Publish(labeler.SignLabel(post, value))
				}
			}
			publishLabels("a", "b", "c")
			waitForLabels(client, post, "a", "b", "c")
			labeler.SetDown(true)
			labeler.ResetStream()
			if name == "no FutureCursor" {
				labeler.WaitForFutureCursors()
				subscriptionCount := len(labeler.ListCursors())
				labeler.SetDown(false)
				daemontest.WaitUntil(t, "the node has resumed", func() error {
					if cursors := labeler.ListCursors(); !slices.Contains(cursors[subscriptionCount:], 2) {
						return fmt.Errorf("cursors are %v", cursors)
					}
					return nil
				})
				publishLabels("d", "e", "f", "g")
			} else {
				publishLabels("d", "e", "f", "g")
				if name == "restart" {
					instance.Restart()
				}
				labeler.SetDown(false)
			}
			waitForLabels(client, post, "a", "b", "c", "d", "e", "f", "g")
		})
	}
}
