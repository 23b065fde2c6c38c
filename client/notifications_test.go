package client_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/view/viewtest"
)

func TestDelayedNotificationArrivesAsUnread(t *testing.T) {
	directory := identitytest.Start(t)
	host := hosttest.Start(t, directory.URL)
	reader := viewtest.Start(t, directory, host.URL)
	host.HostConfig.ViewURL = reader.URL
	host.Restart()
	alice, start := signUp(t, host, client.Options{}), time.Now().UTC()

	addFollower := func(name string, delay time.Duration) {
		t.Helper()
		follower, err := client.SignUp(t.Context(), host.URL, client.SignUpInput{Handle: host.FormatHandle(name)}, client.Options{})
		if err == nil {
			_, err = follower.CreateRecord(t.Context(), "app.bsky.graph.follow", map[string]string{"subject": alice.Session().DID, "createdAt": start.Add(-delay).Format(time.RFC3339)})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	// expectRead waits for the notifications, and returns the seenSet of their page.
	expectRead := func(expected ...bool) string {
		t.Helper()
		var page struct {
			Notifications []struct{ IsRead bool }
			SeenSet       string
		}
		daemontest.WaitUntil(t, "the notifications", func() error {
			if err := alice.QueryView(t.Context(), "app.bsky.notification.listNotifications", url.Values{"includeSeenSet": {"true"}}, &page); err != nil || len(page.Notifications) != len(expected) {
				return fmt.Errorf("%d notifications, expected %d; error %v", len(page.Notifications), len(expected), err)
			}
			return nil
		})
		for index, notification := range page.Notifications {
			if notification.IsRead != expected[index] {
				t.Fatalf("isRead of the notifications = %v, expected %v", page.Notifications, expected)
			}
		}
		return page.SeenSet
	}
	updateSeen := func(seenSet string) {
		t.Helper()
		if err := alice.Procedure(t.Context(), "app.bsky.notification.updateSeen", map[string]any{"seenAt": start, "seenSet": seenSet}, nil); err != nil {
			t.Fatal(err)
		}
	}

	addFollower("bob", 0)
	expectRead(false)
	updateSeen("")
	addFollower("carol", 4*time.Second)
	seenSet := expectRead(true, false)
	// This one arrives between the page and its updateSeen.
	addFollower("dave", 8*time.Second)
	expectRead(true, false, false)
	updateSeen(seenSet)
	expectRead(true, true, false)
	updateSeen("")
	expectRead(true, true, true)
	// A second device sends the set of an earlier page.
	updateSeen(seenSet)
	expectRead(true, true, true)
}
