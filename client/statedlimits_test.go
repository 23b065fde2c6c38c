package client_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestDelayedNotificationArrivesAsReadWithoutASeenSet(t *testing.T) {
	alice := startNetwork(t, client.Options{})
	session := alice.Session()
	bob, err := client.SignUp(t.Context(), session.Host, client.SignUpInput{Handle: "b" + session.Handle}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	seenAt := time.Now().UTC()
	follow := map[string]string{"subject": session.DID, "createdAt": seenAt.Add(-4 * time.Second).Format(time.RFC3339)}
	if _, err := bob.CreateRecord(t.Context(), "app.bsky.graph.follow", follow); err != nil {
		t.Fatal(err)
	}
	var page struct{ Notifications []struct{ IsRead bool } }
	daemontest.WaitUntil(t, "the notification", func() error {
		if err := alice.QueryView(t.Context(), "app.bsky.notification.listNotifications", url.Values{"seenAt": {seenAt.Format(time.RFC3339)}}, &page); err != nil || len(page.Notifications) == 0 {
			return fmt.Errorf("no notification, error %v", err)
		}
		return nil
	})
	if !page.Notifications[0].IsRead {
		t.Error("a notification whose createdAt precedes seenAt is unread")
	}
}
