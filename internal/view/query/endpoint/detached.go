package endpoint

import (
	"slices"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/hydrate"
)

// A reply is detached if its parent, itself a reply, is gone. No remaining record says where in the
// thread that parent was, so such replies are listed under the root. See journal/app-methods.md.

// detachedScanLength is the number of a thread's newest nested replies whose parents are checked.
const detachedScanLength = 100

// detachedGroup is the replies to one absent post, newest first.
type detachedGroup struct {
	parent  hydrate.Post
	replies []hydrate.Post
}

// listDetached returns nothing unless the response is the first page of a root's thread, with at least two levels.
func (t *threadWalker) listDetached(anchor *hydrate.Post, depth int) (groups []detachedGroup) {
	if depth < 2 || anchor.ParentLink() != nil || !t.replyPage.after.IsZero() {
		return nil
	}
	for _, item := range t.listNewest(t.Reader.List(bsky.IndexNestedReplies, anchor.URI), detachedScanLength) {
		parent := t.ResolveURI(item.Value())
		if parent.State != hydrate.PostNotFound {
			continue
		}
		reply := t.ResolvePost(item.Post())
		if reply.State != hydrate.PostVisible || t.ViolatesThreadgate(&reply) || t.IsHiddenReply(&reply) {
			continue
		}
		index := slices.IndexFunc(groups, func(group detachedGroup) bool { return group.parent.URI == parent.URI })
		if index < 0 {
			index, groups = len(groups), append(groups, detachedGroup{parent: parent})
		}
		groups[index].replies = append(groups[index].replies, reply)
	}
	return groups
}

// appendDetached appends the extension "detachedReplies", so that "replies" keeps the length of replyCount.
func (t *threadWriter) appendDetached(anchor *hydrate.Post, depth int) {
	groups := t.listDetached(anchor, depth)
	if len(groups) == 0 {
		return
	}
	t.Append(`,"detachedReplies":[`)
	for _, group := range groups {
		for _, reply := range group.replies {
			t.AppendSeparator()
			t.openPost(&reply)
			t.Append(`,"parent":`)
			t.AppendHiddenPost(&group.parent)
			t.appendReplies(&reply, depth-2)
			t.Append("}")
		}
	}
	t.Append("]")
}

func (t *flatThreadWriter) appendDetached(anchor *hydrate.Post) {
	if !t.isShown(anchor) {
		return
	}
	for _, group := range t.listDetached(anchor, t.maxDepth) {
		replies := slices.DeleteFunc(group.replies, func(reply hydrate.Post) bool { return !t.isShown(&reply) })
		for index, reply := range t.sortReplies(replies, 1) {
			if index == 0 {
				t.appendItem(&flatItem{Post: group.parent, depth: 1})
			}
			t.appendSubtree(flatItem{Post: reply, depth: 2})
		}
	}
}
