package proxy

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
)

type object = map[string]any

// getField returns the value at a path of field names, or nil.
func getField(value any, path ...string) any {
	for _, name := range path {
		fields, _ := value.(object)
		value = fields[name]
	}
	return value
}

func getText(value any, path ...string) string {
	text, _ := getField(value, path...).(string)
	return text
}

// removeItems filters the array in a field of parent, and returns its new length.
func removeItems(parent object, field string, isRemoved func(item any) bool) int {
	items, isArray := parent[field].([]any)
	if items = slices.DeleteFunc(items, isRemoved); isArray {
		parent[field] = items
	}
	return len(items)
}

func containsSorted(set []string, member string) bool {
	_, found := slices.BinarySearch(set, member)
	return found
}

func (x exchange) forwardWithMutes(ctx context.Context, method string) error {
	var output object
	if err := x.queryService(ctx, method, x.r.URL.Query(), &output); err != nil {
		return err
	}
	switch method {
	case "app.bsky.feed.getTimeline", "app.bsky.feed.getFeed", "app.bsky.feed.getListFeed":
		removeItems(output, "feed", x.isFeedItemMuted)
	case "app.bsky.feed.getAuthorFeed": // The viewer has asked for this account, but not for those that it reposts.
		removeItems(output, "feed", func(item any) bool {
			reposter := getField(item, "reason", "by")
			return reposter != nil && !x.isMuted(reposter) && x.isMuted(getField(item, "post", "author"))
		})
	case listNotificationsMethod:
		removeItems(output, "notifications", x.isListedNotificationMuted)
	case groupedNotificationsMethod:
		x.filterGroups(output)
	case threadMethod:
		x.removeMutedReplies(output)
	case otherRepliesMethod:
		if err := x.addMutedReplies(ctx, output); err != nil {
			return err
		}
	}
	return x.writeMarked(output)
}

// omitMutedField is the member in which the response of an app names the array whose elements have an "author".
const omitMutedField = "omitMutedFrom"

// noMutesParameter tells a view that the response is forwarded unchanged, and so must not have omitMutedField.
// The field is the default for a Mumble node, because hosts of earlier releases rely on it.
const noMutesParameter = omitMutedField + "=false"

// forwardAppQuery applies the mutes to a query of an app, whose response can be any JSON value.
func (x exchange) forwardAppQuery(ctx context.Context, method string) error {
	var output any
	params := x.r.URL.Query()
	params.Set(omitMutedField, "true")
	if err := x.queryService(ctx, method, params, &output); err != nil {
		return err
	}
	if fields, isObject := output.(object); isObject && fields[omitMutedField] != nil {
		removeItems(fields, getText(fields, omitMutedField), func(item any) bool { return x.isMuted(getField(item, "author")) })
		delete(fields, omitMutedField)
	}
	x.markViews(output)
	return xrpc.WriteJSON(x.w, output)
}

// isMuted reports whether the account of a profile view is muted, directly or, as the view says, by a list.
func (x exchange) isMuted(profile any) bool {
	return containsSorted(x.mutes.DIDs, getText(profile, "did")) || getField(profile, "viewer", "muted") == true
}

func (x exchange) isFeedItemMuted(item any) bool {
	author, reposter := getField(item, "post", "author"), getField(item, "reason", "by")
	embedded := getField(item, "post", "record", "embed", "record")
	isQuote := strings.Contains(cmp.Or(getText(embedded, "uri"), getText(embedded, "record", "uri")), "/"+postCollection+"/")
	return x.isMuted(author) || x.isMuted(reposter) || containsSorted(x.mutes.RepostDIDs, getText(reposter, "did")) ||
		(isQuote && containsSorted(x.mutes.QuoteDIDs, getText(author, "did")))
}

// getRootURI returns the root of the thread of a post view or a notification.
func getRootURI(post any) string {
	return cmp.Or(getText(post, "record", "reply", "root", "uri"), getText(post, "uri"))
}

// preferenceNamesByReason has the reasons, and the kinds of groups, that differ from the name of their preference.
var preferenceNamesByReason = map[string]string{
	"like-via-repost": "likeViaRepost", "repost-via-repost": "repostViaRepost", "generatorLike": "like",
	"starterpack-joined": "starterpackJoined", "starterPackJoined": "starterpackJoined",
}

func (x exchange) isNotificationMuted(reason string, author any, rootURI string) bool {
	preference, isSet := x.mutes.Notifications[cmp.Or(preferenceNamesByReason[reason], reason)]
	isUnwanted := isSet && (!preference.List || (preference.Include == "follows" && getField(author, "viewer", "following") == nil))
	return isUnwanted || x.isMuted(author) || containsSorted(x.mutes.Threads, rootURI)
}

func (x exchange) isListedNotificationMuted(item any) bool {
	return x.isNotificationMuted(getText(item, "reason"), getField(item, "author"), cmp.Or(getText(item, "threadRoot"), getRootURI(item)))
}

// filterGroups applies isNotificationMuted to the output of getGroupedNotifications.
func (x exchange) filterGroups(output object) {
	related, _ := output["relatedViews"].([]any)
	views := make(map[string]any, len(related))
	for _, view := range related {
		views[cmp.Or(getText(view, "did"), getText(view, "uri"))] = view
	}
	removeItems(output, "groups", func(item any) bool {
		group, _ := item.(object)
		kind, _ := group["kind"].(object)
		_, name, _ := strings.Cut(getText(kind, "$type"), "#")
		post := views[getText(kind, "post")]
		reason, isGroup := strings.CutSuffix(name, "Group")
		if !isGroup {
			author := getField(post, "author")
			if did := getText(kind, "actor"); did != "" {
				author = views[did]
			}
			return x.isNotificationMuted(strings.TrimSuffix(name, "Notification"), author, getRootURI(post))
		}
		group["count"] = removeItems(kind, "items", func(member any) bool {
			return x.isNotificationMuted(reason, views[getText(member, "actor")], getRootURI(post))
		})
		return group["count"] == 0
	})
}

func (x exchange) writeMarked(output object) error {
	x.markViews(output)
	return xrpc.WriteJSON(x.w, output)
}

// markViews adds the mutes to the viewer's state in each view within value. It leaves the signed records as they are.
func (x exchange) markViews(value any) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			x.markViews(item)
		}
	case object:
		x.markView(value)
		for name, field := range value {
			// The view of a record has a "cid". Other objects have views under these names.
			if (name != "value" && name != "record") || value["cid"] == nil {
				x.markViews(field)
			}
		}
	}
}

func (x exchange) markView(view object) {
	setViewerFlag := func(name string, isSet bool) {
		if viewer, hasViewer := view["viewer"].(object); isSet && hasViewer {
			viewer[name] = true
		} else if isSet {
			view["viewer"] = object{name: true}
		}
	}
	switch {
	case view["handle"] != nil:
		did, isMuted := getText(view, "did"), x.isMuted(view)
		setViewerFlag("muted", isMuted)
		setViewerFlag("mutedOnlyReposts", !isMuted && containsSorted(x.mutes.RepostDIDs, did))
		setViewerFlag("mutedOnlyQuoteposts", !isMuted && containsSorted(x.mutes.QuoteDIDs, did))
	case view["mutedByViewer"] == false:
		view["mutedByViewer"] = x.isMuted(getField(view, "post", "author"))
	case view["author"] != nil && view["record"] != nil && view["reason"] == nil: // A notification has no viewer state.
		setViewerFlag("threadMuted", containsSorted(x.mutes.Threads, getRootURI(view)))
		setViewerFlag("bookmarked", containsSorted(x.bookmarks, getText(view, "uri")))
	}
}
