package verify

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"mumble.social/mumble/internal/testing/loadgen/population"
)

// maxUnreadCount is the count at which getUnreadCount stops.
const maxUnreadCount = 1000

type actorView struct {
	DID, Handle, DisplayName string
}

type notification struct {
	URI, Reason string
	Record      json.RawMessage
}

// notifiedKinds maps each reason that generated records can have to the kind of the record.
var notifiedKinds = map[string]population.Kind{
	"like": population.Like, "repost": population.Repost, "follow": population.Follow, "reply": population.Reply, "quote": population.Quote,
}

// checkNewestFirst checks the order of records by the times in their keys.
func checkNewestFirst(uris []string) error {
	for index := 1; index < len(uris); index++ {
		if createdAt := getCreationTime(uris[index]); createdAt.Add(-getTolerance(createdAt)).After(getCreationTime(uris[index-1])) {
			return fmt.Errorf("%s is newer than the preceding %s", uris[index], uris[index-1])
		}
	}
	return nil
}

// checkAppFeed checks what the built-in feeds select under their default names. The others may have any posts.
func (c *Checker) checkAppFeed(request *Request, page *page, shown revisions, isFirstPage bool) error {
	switch request.Term {
	case "following":
		return c.checkFeed(request, page, shown, isFirstPage)
	case "media":
		if index := slices.IndexFunc(page.Feed, func(item FeedItem) bool { return item.Post.Record.Embed == nil }); index >= 0 {
			return fmt.Errorf("%s has no embed", page.Feed[index].Post.URI)
		}
		return checkNewestFirst(page.listItems())
	case "topics":
		return checkNewestFirst(page.listItems())
	}
	return nil
}

func containsWord(text, word string) bool {
	return slices.Contains(strings.FieldsFunc(text, func(r rune) bool { return r == ' ' || r == '#' }), word)
}

// checkPostSearch checks that every post has the word, and that the post from which it was drawn is not skipped.
func (c *Checker) checkPostSearch(request *Request, page *page) error {
	for _, post := range page.Posts {
		if !containsWord(post.Record.Text, request.Term) {
			return fmt.Errorf("%s does not contain the word %q", post.URI, request.Term)
		}
	}
	subject, key := request.Subject, request.Post
	isPassed := page.Cursor == "" || len(page.Posts) > 0 && getCreationTime(page.Posts[len(page.Posts)-1].URI).Before(key.Time())
	isExpected := request.Public && !request.MayOmit && key.IsBulk() && !c.model.IsVolatile(subject) && containsWord(c.model.PostText(subject, key), request.Term)
	if uri := c.model.URI(subject, key); isPassed && isExpected && !request.seen[uri] {
		return fmt.Errorf("%s is missing from the posts with the word %q", uri, request.Term)
	}
	return checkNewestFirst(page.listItems())
}

// checkActorSearch checks a search for the number in the subject's display name. Whole words precede other matches.
func (c *Checker) checkActorSearch(request *Request, page *page, isFirstPage bool) error {
	for _, actor := range page.Actors {
		if !strings.Contains(actor.Handle+" "+actor.DisplayName, request.Term) {
			return fmt.Errorf("the names of %+v do not contain %q", actor, request.Term)
		}
	}
	hasOtherMatch := slices.ContainsFunc(page.Actors, func(actor actorView) bool { return !containsWord(actor.DisplayName, request.Term) })
	isPassed := len(page.Actors) == 0 || hasOtherMatch
	if did := c.model.DID(request.Subject); isFirstPage && isPassed && request.Public && !request.MayOmit && !c.model.IsVolatile(request.Subject) && !request.seen[did] {
		return fmt.Errorf("%s is missing from the accounts named %q", did, request.Term)
	}
	return nil
}

// checkNotifications checks that each record has the kind of its reason, and refers to the viewer or to its post.
func (c *Checker) checkNotifications(request *Request, page *page) error {
	viewer := c.model.DID(request.Subject)
	for _, item := range page.Notifications {
		_, key, _ := c.model.ParseURI(item.URI)
		if kind, isKnown := notifiedKinds[item.Reason]; !isKnown || kind != key.Kind() {
			return fmt.Errorf("%s has the reason %q", item.URI, item.Reason)
		}
		if !bytes.Contains(item.Record, []byte(viewer)) {
			return fmt.Errorf("%s does not concern %s", item.URI, viewer)
		}
	}
	return checkNewestFirst(page.listItems())
}
