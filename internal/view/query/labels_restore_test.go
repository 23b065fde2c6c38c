package query_test

import (
	"errors"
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

// The subscription that compares the event at the stored cursor is then accepted, and silent.
func TestRestoredLabelerThatEndsOneEventBeforeTheCursorIsReadAgain(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"reconnection", "restart"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network, labeler := querytest.NewNetwork(t, 1, bsky.Indexes()), labeltest.Start(t)
			post := createPost(network.CreateAccount("alice"), "a")
			instance, client := startLabelingNode(t, network, &labels.Config{DefaultLabelers: []ids.DID{labeler.DID}})
			labeler.Publish(labeler.SignLabel(post, "a"))
			labeler.Publish(labeler.SignLabel(post, "b"))
			waitForLabels(client, post, "a", "b")
			labeler.SetDown(true)
			labeler.ResetStream()
			labeler.Publish(labeler.SignLabel(post, "c"))
			if name == "reconnection" {
				labeler.SetDown(false)
			} else {
				stopError := instance.Stop()
				labeler.SetDown(false)
				if err := errors.Join(stopError, instance.TryStart()); err != nil {
					t.Fatal(err)
				}
				instance.WaitUntilReady()
			}
			waitForLabels(client, post, "a", "b", "c")
		})
	}
}
