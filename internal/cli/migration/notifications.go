package migration

import (
	"context"
	"net/url"
)

// Standard hosts need their view for the read state of notifications, so a failure to copy it does not stop a move.

func (m *migration) recordSeenAt(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, formerHostTimeout)
	defer cancel()
	var page struct{ SeenAt, SeenSet string }
	if m.Source.Query(ctx, "app.bsky.notification.listNotifications", url.Values{"limit": {"1"}, "includeSeenSet": {"stored"}}, &page) == nil && page.SeenAt != "" {
		m.state.SeenAt, m.state.SeenSet = page.SeenAt, page.SeenSet
	}
}

func (m *migration) restoreSeenAt(ctx context.Context) {
	if m.state.SeenAt != "" {
		_ = m.destination.Procedure(ctx, "app.bsky.notification.updateSeen", map[string]string{"seenAt": m.state.SeenAt, "seenSet": m.state.SeenSet}, nil)
	}
}
