package migration_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/seenset"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/host/hosttest"
)

func TestMoveKeepsNotificationsRead(t *testing.T) {
	t.Parallel()
	const seenAt = "2026-01-02T03:04:05.000000Z"
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = xrpc.WriteJSON(w, map[string]any{"seenAt": r.URL.Query().Get("seenAt"), "notifications": []any{}})
	}))
	defer view.Close()
	n, useView := startNetwork(t), func(host *hosttest.Host) { host.HostConfig.ViewURL = view.URL }
	n.oldHost, n.newHost = hosttest.Start(t, n.directory.URL, useView), hosttest.Start(t, n.directory.URL, useView)
	u := n.createUser(t, "bob", true)
	requireNoError(t, u.session.Procedure(t.Context(), "app.bsky.notification.updateSeen", map[string]string{"seenAt": seenAt}, nil))
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	var page struct{ SeenAt string }
	if err := u.resumeOnNewHost(state).Query(t.Context(), "app.bsky.notification.listNotifications", nil, &page); err != nil || page.SeenAt != seenAt {
		t.Errorf("seenAt = %q, error %v, expected %s", page.SeenAt, err, seenAt)
	}
}

func TestMoveKeepsADelayedNotificationUnread(t *testing.T) {
	t.Parallel()
	const readURI, delayedURI = "at://did:web:a.test/app.bsky.feed.post/1", "at://did:web:a.test/app.bsky.feed.post/2"
	seen, current := seenset.Set{AllSeenUntil: -1}, seenset.Set{AllSeenUntil: -1}
	seen.AddURI(readURI)
	current.AddURI(readURI)
	current.AddURI(delayedURI)
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		page := map[string]any{"seenAt": query.Get("seenAt"), "notifications": []any{}, "receivedSet": query.Get("seenSet")}
		if mode := query.Get("includeSeenSet"); mode != "" {
			page["seenSet"] = map[string]string{"true": current.String(), "stored": query.Get("seenSet")}[mode]
		}
		_ = xrpc.WriteJSON(w, page)
	}))
	defer view.Close()
	n, useView := startNetwork(t), func(host *hosttest.Host) { host.HostConfig.ViewURL = view.URL }
	n.oldHost, n.newHost = hosttest.Start(t, n.directory.URL, useView), hosttest.Start(t, n.directory.URL, useView)
	u := n.createUser(t, "bob", true)
	input := map[string]string{"seenAt": "2026-01-02T03:04:05.000000Z", "seenSet": seen.String()}
	requireNoError(t, u.session.Procedure(t.Context(), "app.bsky.notification.updateSeen", input, nil))
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	var page struct{ ReceivedSet string }
	requireNoError(t, u.resumeOnNewHost(state).Query(t.Context(), "app.bsky.notification.listNotifications", nil, &page))
	if page.ReceivedSet != seen.String() {
		t.Errorf("the new host sends seenSet=%q, expected %q", page.ReceivedSet, seen)
	}
}

func TestMoveOfAnInactiveAccountKeepsNotificationsRead(t *testing.T) {
	t.Parallel()
	const seenAt = "2026-01-02T03:04:05.000000Z"
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		xrpc.WriteError(w, xrpc.NewError(http.StatusBadRequest, "AccountDeactivated", "seenAt=%s", r.URL.Query().Get("seenAt")))
	}))
	defer view.Close()
	n, useView := startNetwork(t), func(host *hosttest.Host) { host.HostConfig.ViewURL = view.URL }
	n.oldHost, n.newHost = hosttest.Start(t, n.directory.URL, useView), hosttest.Start(t, n.directory.URL, useView)
	for _, status := range []string{"deactivated", "takedown"} {
		u := n.createUser(t, status, true)
		requireNoError(t, u.session.Procedure(t.Context(), "app.bsky.notification.updateSeen", map[string]string{"seenAt": seenAt}, nil))
		input := map[string]any{"subject": map[string]any{"did": u.config.DID}, status: map[string]bool{"applied": true}}
		requireNoError(t, n.oldHost.NewAdminClient().Procedure(t.Context(), "com.atproto.admin.updateSubjectStatus", input, nil))
		state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
		requireNoError(t, err)
		if err := u.resumeOnNewHost(state).Query(t.Context(), "app.bsky.notification.listNotifications", nil, nil); !strings.Contains(fmt.Sprint(err), seenAt) {
			t.Errorf("%s: the view answered %v, expected it to receive seenAt=%s", status, err, seenAt)
		}
	}
}

func TestResumedMoveKeepsNotificationsReadBeforeItsFence(t *testing.T) {
	t.Parallel()
	const seenAt = "2026-01-02T03:04:05.000000Z"
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = xrpc.WriteJSON(w, map[string]any{"seenAt": r.URL.Query().Get("seenAt"), "notifications": []any{}})
	}))
	defer view.Close()
	n, useView := startNetwork(t), func(host *hosttest.Host) { host.HostConfig.ViewURL = view.URL }
	n.oldHost, n.newHost = hosttest.Start(t, n.directory.URL, useView), hosttest.Start(t, n.directory.URL, useView)
	u := n.createUser(t, "bob", true)
	interrupted := n.runUntilFailure(u, handover.MethodFenceAccount)
	requireNoError(t, u.session.Procedure(t.Context(), "app.bsky.notification.updateSeen", map[string]string{"seenAt": seenAt}, nil))
	state, err := migration.Run(t.Context(), u.config, interrupted)
	requireNoError(t, err)
	var page struct{ SeenAt string }
	if err := u.resumeOnNewHost(state).Query(t.Context(), "app.bsky.notification.listNotifications", nil, &page); err != nil || page.SeenAt != seenAt {
		t.Errorf("seenAt = %q, error %v, expected %s", page.SeenAt, err, seenAt)
	}
}

func TestMoveKeepsNotificationsReadWhileTheOldHostsViewFails(t *testing.T) {
	t.Parallel()
	const seenAt = "2026-01-02T03:04:05.000000Z"
	view := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = xrpc.WriteJSON(w, map[string]any{"seenAt": r.URL.Query().Get("seenAt"), "notifications": []any{}})
	}))
	defer view.Close()
	failingView := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer failingView.Close()
	useFailingView := func(host *hosttest.Host) { host.HostConfig.ViewURL = failingView.URL }
	n, useView := startNetwork(t), func(host *hosttest.Host) { host.HostConfig.ViewURL = view.URL }
	n.oldHost, n.newHost = hosttest.Start(t, n.directory.URL, useFailingView), hosttest.Start(t, n.directory.URL, useView)
	u := n.createUser(t, "bob", true)
	requireNoError(t, u.session.Procedure(t.Context(), "app.bsky.notification.updateSeen", map[string]string{"seenAt": seenAt}, nil))
	state, err := migration.Run(t.Context(), u.config, migration.NewState(n.newHost.URL))
	requireNoError(t, err)
	var page struct{ SeenAt string }
	if err := u.resumeOnNewHost(state).Query(t.Context(), "app.bsky.notification.listNotifications", nil, &page); err != nil || page.SeenAt != seenAt {
		t.Errorf("seenAt = %q, error %v, expected %s", page.SeenAt, err, seenAt)
	}
}
