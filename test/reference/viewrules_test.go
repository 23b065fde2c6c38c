//go:build linux

package reference

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// isAt reports whether the difference is in a field whose path ends with one of suffixes.
func (d difference) isAt(suffixes ...string) bool {
	return d.kind == fieldDiffers && slices.ContainsFunc(suffixes, func(suffix string) bool { return strings.HasSuffix(d.path, "."+suffix) })
}

// isIn reports whether the request's method has one of names as its last part.
func (d difference) isIn(names ...string) bool {
	return slices.Contains(names, d.method[strings.LastIndex(d.method, ".")+1:])
}

// isItem reports whether the difference is an item of kind in a response to one of methods.
func (d difference) isItem(kind differenceKind, methods ...string) bool {
	return d.kind == kind && d.isIn(methods...)
}

func (d difference) hasStatuses(ours, theirs string) bool {
	return d.path == ".status" && d.ours == ours && d.theirs == theirs
}

// getItem returns the item that only one side has.
func (d difference) getItem() any {
	if d.ours != nil {
		return d.ours
	}
	return d.theirs
}

func (d difference) getOurParent() object { return d.ourParents[len(d.ourParents)-1] }

func (d difference) getViewer() string {
	if d.caller == nil {
		return ""
	}
	return d.caller.did
}

// getExcess returns how much larger the reference's number is, or -1 if either side has none.
func (d difference) getExcess() int {
	ours, isOurNumber := d.ours.(float64)
	theirs, isTheirNumber := d.theirs.(float64)
	if !isOurNumber || !isTheirNumber {
		return -1
	}
	return int(theirs - ours)
}

// isDefault reports whether value means the same as an absent field.
func isDefault(value any) bool {
	switch value := value.(type) {
	case object:
		for _, field := range value {
			if !isDefault(field) {
				return false
			}
		}
		return true
	case []any:
		return len(value) == 0
	}
	return value == nil || value == false || value == ""
}

// findPost returns the post of a post view, a feed item, a thread item or a notification. For any other value it has no author.
func (s *dataset) findPost(item any) *post {
	return cmp.Or(s.postsByURI[cmp.Or(getText(item, "uri"), getText(item, "post.uri"))], &post{author: new(account)})
}

func (s *dataset) isGone(subject *post) bool {
	return subject.isDeleted || s.inactive[subject.author.did]
}

// hasAncestor reports whether a post above reply satisfies isMatch.
func hasAncestor(reply *post, isMatch func(*post) bool) bool {
	return reply.parent != nil && (isMatch(reply.parent) || hasAncestor(reply.parent, isMatch))
}

// isContinuation reports whether p is a reply whose author also wrote all of its ancestors.
func (p *post) isContinuation() bool {
	return p.parent != nil && !hasAncestor(p, func(ancestor *post) bool { return ancestor.author != p.author })
}

// countUnlisted returns the number of records in a count of the reference that Mumble does not list.
func (s *dataset) countUnlisted(field, subject string) (count int) {
	collection := map[string]string{"likeCount": "feed.like", "repostCount": "feed.repost", "followersCount": "graph.follow"}[field]
	for _, next := range s.reactions {
		if next.collection == collection && next.subject == subject && (s.inactive[next.author] || s.blocks[accountPair{subject, next.author}]) {
			count++
		}
	}
	for _, next := range s.posts {
		target := map[string]*post{"replyCount": next.parent, "quoteCount": next.quote}[field]
		if target != nil && target.URI == subject && !next.isDeleted && (s.inactive[next.author.did] || next == s.lapsed) {
			count++
		}
	}
	return count
}

func (s *dataset) listViewRules() []rule {
	return slices.Concat(listFormatRules(), s.listVisibilityRules(), s.listFeedRules(), s.listThreadRules(), s.listNotificationRules())
}

// listFormatRules returns the rules that need no facts about the network.
func listFormatRules() []rule {
	return []rule{
		{"Defaults", func(d difference) bool { return d.kind == fieldDiffers && isDefault(d.ours) && isDefault(d.theirs) }},
		{"Defaults", func(d difference) bool {
			return d.isAt("$type") && (d.ours == nil || d.theirs == nil) && !strings.HasSuffix(d.path, "embed.$type")
		}},
		{"Extra fields", func(d difference) bool {
			return d.theirs == nil && (d.isAt("repoRev", "threadRoot", "listItemCount", "detachedReplies") || d.isIn("getMutes") && d.isAt("followersCount", "followsCount", "postsCount", "pinnedPost"))
		}},
		{"Extra fields", func(d difference) bool { // The author of a blocked post.
			return d.theirs == nil && d.isAt("viewer.blockingByList", "viewer.muted", "viewer.mutedByList", "viewer.following", "viewer.followedBy") && d.ourParents[len(d.ourParents)-2]["handle"] == nil
		}},
		{"Absent fields", func(d difference) bool {
			return d.ours == nil && d.isAt("bookmarkCount", "joinedAllTimeCount", "joinedWeekCount", "knownFollowers", "knownLikers", "threadContext",
				"reason.cid", "opThreadPostIndex", "opThreadPostCount", "hitsTotal", "associated.activitySubscription")
		}},
		{"Absent fields", func(d difference) bool { // Only a detailed profile has the numbers.
			return d.ours == nil && d.isAt("associated") && !slices.ContainsFunc([]string{"lists", "feedgens", "starterPacks"}, func(name string) bool {
				count, _ := getField(d.theirs, name).(float64)
				return count > 0
			})
		}},
		{"Absent fields", func(d difference) bool {
			return d.ours == nil && d.isAt("banner") && d.getOurParent()["postsCount"] == nil
		}},
		{"Media URLs", func(d difference) bool {
			theirs, isText := d.theirs.(string)
			if !isText || !d.isAt("avatar", "banner", "thumb", "fullsize", "playlist", "thumbnail") {
				return false
			}
			ours, _ := d.ours.(string)
			blobCID := regexp.MustCompile(`bafk[a-z2-7]{55}`).FindString(ours)
			return blobCID != "" && strings.Contains(theirs, blobCID)
		}},
		{"Times", func(d difference) bool {
			ours, ourErr := time.Parse(time.RFC3339, fmt.Sprint(d.ours))
			theirs, theirErr := time.Parse(time.RFC3339, fmt.Sprint(d.theirs))
			return ourErr == nil && theirErr == nil && (d.isAt("bookmarks.createdAt") || d.getOurParent()["reason"] == "starterpack-joined" || ours.Equal(theirs))
		}},
		{"Error names", func(d difference) bool {
			return d.hasStatuses("401 AuthenticationRequired", "401 AuthMissing") || d.hasStatuses("400 AccountDeactivated", "400 InvalidRequest") ||
				d.hasStatuses("400 UnknownFeed", "400 InvalidRequest") || d.isIn("getActorLikes") && d.hasStatuses("401 AuthenticationRequired", "400 InvalidRequest")
		}},
		{"Invalid parameters", func(d difference) bool {
			return d.params.Has("filter") && d.hasStatuses("400 InvalidRequest", "200") || d.params.Has("cursor") && d.hasStatuses("400 InvalidRequest", "500 InternalServerError")
		}},
		{"Absent subjects", func(d difference) bool {
			isAbsent := strings.Contains(d.params.Encode(), strings.TrimPrefix(absentDID, "did:plc:"))
			return isAbsent && (d.hasStatuses("400 InvalidRequest", "200") || d.hasStatuses("400 NotFound", "200")) ||
				d.hasStatuses("400 AccountDeactivated", "200") || d.hasStatuses("400 UnknownList", "200")
		}},
		{"Ranking", func(d difference) bool {
			return d.kind == orderDiffers && (d.isIn("searchActors", "searchActorsTypeahead", "getMutes") || strings.HasSuffix(d.path, "listItemsSample"))
		}},
	}
}

// getListedAccount returns the DID that an item of a list of accounts or posts stands for.
func getListedAccount(item any) string {
	return cmp.Or(getText(item, "did"), getText(item, "actor.did"), getText(item, "subject.did"), getText(item, "author.did"), getText(item, "post.author.did"))
}

// findSubject returns the DID of the account that the request is about, or that wrote its record.
func (s *dataset) findSubject(d difference) string {
	subject := cmp.Or(d.params.Get("actor"), d.params.Get("uri"), d.params.Get("list"))
	for _, candidate := range s.accounts {
		if strings.Contains(subject, candidate.did) || strings.EqualFold(subject, candidate.handle) {
			return candidate.did
		}
	}
	return ""
}

func (s *dataset) listVisibilityRules() []rule {
	return []rule{
		{"Counts", func(d difference) bool {
			subject := cmp.Or(getText(d.getOurParent(), "uri"), getText(d.getOurParent(), "did"))
			return d.isAt("likeCount", "repostCount", "replyCount", "quoteCount", "followersCount") && d.getExcess() == s.countUnlisted(d.path[strings.LastIndex(d.path, ".")+1:], subject)
		}},
		{"Inactive members", func(d difference) bool {
			return d.isItem(extraItem, "getFollows", "getList") && s.inactive[getListedAccount(d.ours)]
		}},
		{"Records across a block", func(d difference) bool {
			return d.isItem(extraItem, "getLikes", "getQuotes", "getFollows", "getFollowers", "getList", "getListFeed") && s.hasBlock(s.findSubject(d), getListedAccount(d.ours))
		}},
		{"Records across a block", func(d difference) bool {
			return d.theirs == nil && d.isAt("viewer.following", "viewer.followedBy") && s.hasBlock(d.getViewer(), getText(d.ourParents[len(d.ourParents)-2], "did"))
		}},
		{"Blocked accounts", func(d difference) bool {
			return (d.hasStatuses("400 BlockedActor", "200") || d.hasStatuses("400 BlockedByActor", "200")) && s.hasBlock(d.getViewer(), s.findSubject(d))
		}},
		{"Blocked accounts", func(d difference) bool {
			listed := cmp.Or(getListedAccount(d.theirs), s.findPost(d.theirs).author.did)
			return (d.kind == missingItem || d.ours == nil && d.isAt("grandparentAuthor")) && s.hasBlock(d.getViewer(), listed) ||
				d.isItem(missingItem, "getKnownFollowers") && s.blocks[accountPair{s.findSubject(d), listed}]
		}},
		{"Blocked accounts", func(d difference) bool {
			return d.ours == nil && d.path == ".threadgate" && s.hasBlock(d.getViewer(), s.findAccount(getText(d.theirs, "uri")).did)
		}},
		{"Muted lists", func(d difference) bool {
			isQuiet := d.isItem(missingItem, "getTimeline") && getListedAccount(d.theirs) == s.quiet.did ||
				d.isAt("viewer.muted", "viewer.mutedByList") && d.ourParents[len(d.ourParents)-2]["did"] == s.quiet.did
			return isQuiet && d.caller == s.accounts[mutingAccount]
		}},
	}
}

func (s *dataset) listFeedRules() []rule {
	return []rule{
		{"Replies to blocked accounts", func(d difference) bool {
			parent := s.findPost(d.ours).parent
			return d.isItem(extraItem, "getTimeline", "getListFeed", "getFeed") && parent != nil &&
				(s.hasBlock(d.getViewer(), parent.author.did) || parent.parent != nil && s.hasBlock(d.getViewer(), parent.parent.author.did))
		}},
		{"Feed contents", func(d difference) bool {
			return d.isItem(extraItem, "getListFeed") && getField(d.ours, "reason.by") != nil
		}},
		{"Own posts", func(d difference) bool {
			return d.isItem(extraItem, "getTimeline") && cmp.Or(getText(d.ours, "reason.by.did"), getListedAccount(d.ours)) == d.getViewer()
		}},
		{"Own posts", func(d difference) bool {
			return d.kind == extraItem && d.params.Get("filter") == "posts_and_author_threads" && s.findPost(d.ours).isContinuation()
		}},
		{"Feed contents", func(d difference) bool {
			embedType := cmp.Or(getText(d.ours, "post.embed.media.$type"), getText(d.ours, "post.embed.$type"))
			return d.kind == extraItem && d.params.Get("filter") == "posts_with_media" && embedType == "app.bsky.embed.video#view"
		}},
	}
}

func (s *dataset) listThreadRules() []rule {
	return []rule{
		{"Blocked replies", func(d difference) bool {
			reply := s.findPost(d.ours)
			return d.isItem(extraItem, "getPostThread") && getField(d.ours, "blocked") == true && s.hasBlock(reply.author.did, reply.parent.author.did)
		}},
		{"Replies to deleted posts", func(d difference) bool {
			reply := s.findPost(d.ours)
			return d.isItem(extraItem, "getPostThreadV2") && getField(d.ours, "depth").(float64) > 0 && (s.isGone(reply) || hasAncestor(reply, s.isGone))
		}},
		{"Large threads", func(d difference) bool {
			return d.params.Get("anchor") == s.popular.URI && (d.kind == missingItem || d.isAt("moreReplies"))
		}},
		{"Changes after a reply", func(d difference) bool {
			return d.kind == missingItem && s.findPost(d.theirs) == s.lapsed || d.isAt("reply", "replyDisabled") && s.findPost(d.findEnclosingItem()) == s.lapsed
		}},
		{"Refused replies", func(d difference) bool {
			if d.isItem(missingItem, "getPostThreadV2") { // An ancestor of the refused reply.
				return getField(d.theirs, "depth").(float64) < -1 && s.findPost(d.theirs).hasThreadgate
			}
			ancestor := s.findPost(d.findEnclosingItem())
			return d.isAt("parent.$type", "value.$type") && strings.Contains(strings.ToLower(d.ours.(string)), "notfound") && ancestor.parent != nil && ancestor.parent.hasThreadgate
		}},
		{"Thread markers", func(d difference) bool {
			return d.isAt("mutedByViewer") && getField(d.getOurParent(), "post.author.viewer.muted") == true
		}},
		{"Thread markers", func(d difference) bool {
			return d.isAt("opThread") && s.findPost(d.getOurParent()).isContinuation()
		}},
		{"Thread markers", func(d difference) bool {
			parent := s.findPost(d.getOurParent())
			return d.isAt("moreReplies") && slices.ContainsFunc(s.posts, func(reply *post) bool {
				author := reply.author.did
				isHidden := s.inactive[author] || s.hasBlock(author, d.getViewer()) || s.hasBlock(author, parent.author.did) || d.caller == nil && reply.author == s.accounts[signedInOnlyAccount]
				return reply.parent == parent && isHidden && d.getExcess() > 0
			})
		}},
		{"Muted replies", func(d difference) bool {
			parent := s.findPost(d.getOurParent())
			if d.isItem(missingItem, "getPostThreadV2") && d.params.Has("branchingFactor") {
				parent = s.findPost(d.theirs).parent
			} else if !d.isAt("moreReplies") || d.getExcess() > 0 {
				return false
			}
			return d.caller == s.accounts[mutingAccount] && slices.ContainsFunc(s.posts, func(reply *post) bool { return reply.parent == parent && s.muted[reply.author] })
		}},
		{"Order of replies", func(d difference) bool {
			if !d.isItem(orderDiffers, "getPostThreadV2") {
				return false
			}
			anchor := s.postsByURI[d.params.Get("anchor")]
			isPromoted := func(reply *post) bool {
				isLiked := s.written[fmt.Sprint(reply.getRoot().author.name, " feed.like ", reply.Ref)] != ""
				return reply != anchor && !hasAncestor(anchor, func(other *post) bool { return other == reply }) && (reply.isContinuation() || (isLiked || s.countUnlisted("likeCount", reply.URI) > 0) && d.params.Get("sort") == "top")
			}
			listOthers := func(items any) []any {
				return slices.DeleteFunc(slices.Clone(items.([]any)), func(item any) bool { return isPromoted(s.findPost(item)) || hasAncestor(s.findPost(item), isPromoted) })
			}
			return hasSameKeys(listOthers(d.ours), listOthers(d.theirs))
		}},
	}
}

func isViaRepost(notification any) bool {
	return strings.Contains(strings.ToLower(getText(notification, "reason")), "via")
}

func (s *dataset) listNotificationRules() []rule {
	isNotification := func(d difference, kind differenceKind) bool { return d.kind == kind && d.path == ".notifications" }
	return []rule{
		{"Reply notifications", func(d difference) bool {
			reply := s.findPost(d.getItem())
			if getText(d.getItem(), "reason") != "reply" || reply.parent == nil || reply.parent.author == d.caller {
				return false
			}
			return isNotification(d, missingItem) && reply.root.author != d.caller || isNotification(d, extraItem) && reply.root.author == d.caller
		}},
		{"Reply notifications", func(d difference) bool {
			return d.isAt("reasonSubject") && d.ours == s.findPost(d.getOurParent()).getRoot().URI
		}},
		{"Reply notifications", func(d difference) bool {
			parent := s.findPost(d.getItem()).parent
			if getText(d.getItem(), "reason") != "reply" || parent == nil {
				return false
			}
			return isNotification(d, missingItem) && (s.hasBlock(d.getViewer(), parent.author.did) || parent.getRoot().hasThreadgate && parent.author != d.caller) ||
				isNotification(d, extraItem) && parent.isDeleted
		}},
		{"Reply notifications", func(d difference) bool {
			quoted := s.findPost(d.ours).quote
			return isNotification(d, extraItem) && getText(d.ours, "reason") == "quote" && quoted.isDeleted
		}},
		{"Notification reasons", func(d difference) bool {
			notified := s.findPost(d.getItem())
			isByViewer := func(other *post) bool { return other != nil && other.author == d.caller }
			isMention, isQuote, isReply := notified.mentioned == d.caller, isByViewer(notified.quote), hasAncestor(notified, isByViewer)
			return (isNotification(d, extraItem) || isNotification(d, missingItem)) && (isMention && (isQuote || isReply) || isQuote && isReply)
		}},
		{"Notification reasons", func(d difference) bool {
			author := s.findPost(getField(d.getItem(), "record.subject")).author
			return isViaRepost(d.getItem()) && (isNotification(d, missingItem) && author == d.caller || isNotification(d, extraItem) && author.did == getListedAccount(d.ours))
		}},
		{"Notification reasons", func(d difference) bool {
			return isNotification(d, extraItem) && s.findPost(getField(d.ours, "record.subject")) == s.duplicated && getListedAccount(d.ours) == s.accounts[13].did
		}},
		{"Withdrawn notifications", func(d difference) bool {
			subject, via := s.findPost(getField(d.theirs, "record.subject")), getText(d.theirs, "record.via.uri")
			_, hasVia := s.reactions[via]
			isMuted := d.caller == s.accounts[mutingAccount] && (subject == s.mutedThread || s.findPost(d.theirs).root == s.mutedThread)
			return isNotification(d, missingItem) && (s.isGone(subject) || s.hasBlock(d.getViewer(), subject.author.did) || isViaRepost(d.theirs) && !hasVia || isMuted || s.findPost(d.theirs).isDetached)
		}},
		{"Unread notifications", func(d difference) bool {
			return d.caller == s.accounts[3] && (d.isAt("isRead") && d.ours == false || d.isAt("seenAt") && d.ours == nil) // It has never called updateSeen.
		}},
		{"Unread notifications", func(d difference) bool {
			return d.isAt("isRead") && d.ours == true && d.getOurParent()["indexedAt"] == d.ourParents[0]["seenAt"]
		}},
		{"Unread notifications", func(d difference) bool {
			if !d.isIn("getUnreadCount") || !d.isAt("count") {
				return false
			}
			list := request{caller: d.caller, method: "app.bsky.notification.listNotifications", params: newParams(), pagedField: "notifications"}
			unread := slices.DeleteFunc(s.getViewSides()[0].fetch(list)["notifications"].([]any), func(item any) bool { return getField(item, "isRead") == true })
			return d.ours == float64(len(unread))
		}},
	}
}
