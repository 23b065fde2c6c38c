package proxy

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/seenset"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/preferences"
	"mumble.social/mumble/internal/host/state"
)

// A view stores nothing private, so the host keeps the read state of notifications and passes it along.

const (
	listNotificationsMethod    = "app.bsky.notification.listNotifications"
	groupedNotificationsMethod = "app.bsky.notification.getGroupedNotifications"
	getUnreadCountMethod       = "app.bsky.notification.getUnreadCount"
	updateSeenMethod           = "app.bsky.notification.updateSeen"
)

var (
	// preferenceNames are the members of app.bsky.notification.defs#preferences.
	preferenceNames = []string{
		"chat", "follow", "like", "likeViaRepost", "mention", "quote", "reply", "repost", "repostViaRepost", "starterpackJoined", "subscribedPost", "unverified", "verified",
	}
	defaultPreference = preferences.NotificationPreference{Include: "all", List: true, Push: true}
)

const (
	// seenAtLayout has a fixed width, so text order is time order. From state.Format4 on, a space and the seenSet can follow it in its row.
	seenAtLayout    = "2006-01-02T15:04:05.000000Z"
	maxSeenSetBytes = 2048
	seenSetTimeout  = 3 * time.Second
)

// updateSeen never moves the stored time backward. It also stores a view's seenSet, by which that view recognizes a delayed notification.
func (p *proxy) updateSeen(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	ctx, cancel := context.WithTimeout(r.Context(), Timeout)
	defer cancel()
	service, err := p.selectService(ctx, r, account, updateSeenMethod)
	if err != nil {
		return err
	}
	x := exchange{proxy: p, w: w, r: r, account: account, service: service, mutes: &emptyViewerState.Mutes}
	if service.url != "" && !service.isMumbleView {
		return x.forward(ctx, updateSeenMethod)
	}
	if err := p.Auth.AuthorizeLocalMethods(r, []string{updateSeenMethod}); err != nil {
		return err
	}
	var input struct {
		SeenAt  time.Time
		SeenSet string
	}
	if err := xrpc.ReadJSON(r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	if input.SeenAt.IsZero() {
		return xrpc.InvalidRequest("seenAt is required")
	}
	if len(input.SeenSet) > maxSeenSetBytes {
		return xrpc.InvalidRequest("seenSet has %d bytes; the limit is %d", len(input.SeenSet), maxSeenSetBytes)
	}
	if err := p.Limits.RecordWrites.Take(string(account.DID), 1); err != nil {
		return err
	}
	if input.SeenSet == "" {
		input.SeenSet = x.fetchSeenSet(ctx)
	}
	// A time in the future would hide notifications that have not arrived yet.
	seenAt := time.UnixMicro(min(input.SeenAt.UnixMicro(), p.Committer.Clock.Now().UnixMicro()))
	key := state.SeenAtKey(account.DID)
	_, err = p.Mutate(mutation.ByOwner(r, account), func(change *commit.Change) error {
		stored, err := p.Store.ReadRow(key)
		change.Account = nil
		change.Set(key, []byte(mergeReadState(string(stored), seenAt, input.SeenSet)))
		return err
	})
	return err
}

// mergeReadState returns a row in which every notification is read that either the stored row or seenAt and seenSet mark as read.
func mergeReadState(stored string, seenAt time.Time, seenSet string) string {
	storedTime, storedSet, _ := strings.Cut(stored, " ")
	row := max(seenAt.UTC().Format(seenAtLayout), storedTime)
	if seenSet == "" && storedSet == "" {
		return row
	}
	merged := seenset.Parse(seenSet, seenset.GetLastSortTime(seenAt))
	if storedAt, err := time.Parse(seenAtLayout, storedTime); err == nil {
		merged = merged.Merge(seenset.Parse(storedSet, seenset.GetLastSortTime(storedAt)))
	}
	return row + " " + merged.String()
}

// fetchSeenSet returns the current seenSet of the service. It returns "" if there is none, and the time alone then applies.
func (x exchange) fetchSeenSet(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, seenSetTimeout)
	defer cancel()
	var page struct{ SeenSet string }
	if x.service.url == "" || x.queryService(ctx, listNotificationsMethod, url.Values{"limit": {"1"}, "includeSeenSet": {"true"}}, &page) != nil || len(page.SeenSet) > maxSeenSetBytes {
		return ""
	}
	return page.SeenSet
}

// writeReadState answers includeSeenSet=stored without a view, which may be down or refuse an inactive account.
func (p *proxy) writeReadState(w http.ResponseWriter, did ids.DID) error {
	stored, err := p.Store.ReadRow(state.SeenAtKey(did))
	if err != nil {
		return err
	}
	page := object{"notifications": []any{}}
	if stored != nil {
		page["seenAt"], page["seenSet"], _ = strings.Cut(string(stored), " ")
	}
	return xrpc.WriteJSON(w, page)
}

// addSeenAt adds the stored read state to a notification query that has none.
func (p *proxy) addSeenAt(r *http.Request, did ids.DID, method string) error {
	if method != listNotificationsMethod && method != groupedNotificationsMethod && method != getUnreadCountMethod {
		return nil
	}
	stored, err := p.Store.ReadRow(state.SeenAtKey(did))
	if query := r.URL.Query(); stored != nil && !query.Has("seenAt") {
		seenAt, seenSet, hasSet := strings.Cut(string(stored), " ")
		if query.Set("seenAt", seenAt); hasSet {
			query.Set("seenSet", seenSet)
		}
		r.URL.RawQuery = query.Encode()
	}
	return err
}

// The bounds of countUnread, which are those of a view.
const (
	maxUnreadCount       = 1000
	maxUnreadPageCount   = 20
	notificationPageSize = 100
)

// countUnread pages through the notifications that the view counts as unread, because that count includes muted ones.
func (x exchange) countUnread(ctx context.Context) error {
	if len(x.mutes.DIDs)+len(x.mutes.Lists)+len(x.mutes.Threads)+len(x.mutes.Notifications) == 0 {
		return x.forward(ctx, getUnreadCountMethod)
	}
	var unfiltered struct{ Count int }
	params := x.r.URL.Query()
	if err := x.queryService(ctx, getUnreadCountMethod, params, &unfiltered); err != nil {
		return err
	}
	unreadCount, remainingCount := 0, unfiltered.Count
	params.Set("limit", strconv.Itoa(min(remainingCount+1, notificationPageSize)))
	for pageCount, hasMore := 0, remainingCount > 0; hasMore; pageCount++ {
		if pageCount == maxUnreadPageCount || unreadCount >= maxUnreadCount {
			if marks := x.w.Header().Get(incompleteHeader); !strings.Contains(marks, "records") && !strings.Contains(marks, "totals") {
				x.w.Header().Set(incompleteHeader, strings.TrimPrefix(marks+", totals", ", "))
			}
			break
		}
		var page struct {
			Cursor        string
			Notifications []any
		}
		if err := x.queryService(ctx, listNotificationsMethod, params, &page); err != nil {
			return err
		}
		isLastRead := false
		for _, item := range page.Notifications {
			if isLastRead = getField(item, "isRead") == true; !isLastRead {
				if remainingCount--; !x.isListedNotificationMuted(item) {
					unreadCount++
				}
			}
		}
		// A delayed notification can be unread below read ones, and a new one can arrive after the view's count.
		hasMore = page.Cursor != "" && (remainingCount > 0 || !isLastRead)
		params.Set("cursor", page.Cursor)
		params.Set("limit", strconv.Itoa(notificationPageSize))
	}
	return xrpc.WriteJSON(x.w, object{"count": min(unreadCount, maxUnreadCount)})
}

func (x exchange) getNotificationPreferences(context.Context) error {
	preferences := object{}
	for _, name := range preferenceNames {
		preference := cmp.Or(x.mutes.Notifications[name], defaultPreference)
		switch name {
		case "chat":
			preferences[name] = object{"include": preference.Include, "push": preference.Push}
		case "starterpackJoined", "subscribedPost", "unverified", "verified":
			preferences[name] = object{"list": preference.List, "push": preference.Push}
		default:
			preferences[name] = preference
		}
	}
	return xrpc.WriteJSON(x.w, object{"preferences": preferences})
}

func (x exchange) putNotificationPreferences(ctx context.Context) error {
	var input map[string]preferences.NotificationPreference
	if err := xrpc.ReadJSON(x.r, backend.MaxInputBytes, &input); err != nil {
		return err
	}
	err := x.updateMutes(func(mutes *preferences.Mutes) {
		changed := make(map[string]preferences.NotificationPreference)
		for _, name := range preferenceNames {
			preference, isGiven := input[name]
			if preference.Include = cmp.Or(preference.Include, defaultPreference.Include); !isGiven {
				preference = cmp.Or(mutes.Notifications[name], defaultPreference)
			}
			if preference != defaultPreference {
				changed[name] = preference
			}
		}
		mutes.Notifications, x.mutes = changed, mutes
	})
	if err != nil {
		return err
	}
	return x.getNotificationPreferences(ctx)
}
