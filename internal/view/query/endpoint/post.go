package endpoint

import (
	"cmp"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/query/hydrate"
	"mumble.social/mumble/internal/view/query/render"
	"mumble.social/mumble/internal/view/viewstate"
)

func getPosts(c *Call) error {
	var uris []string
	return c.serveBatch("uris", `{"posts":[`, c.Reader.PrefetchPosts, func(text string) error {
		uri, err := c.resolveURI("uris", text)
		if uri != "" && !slices.Contains(uris, uri) {
			uris = append(uris, uri)
			c.appendPostIfVisible(c.ResolveURI(uri))
		}
		return err
	})
}

// appendPostIfVisible appends an element of an array of postView. A miss counts as visible.
func (c *Call) appendPostIfVisible(post hydrate.Post) bool {
	if post.State != hydrate.PostVisible {
		return post.State == hydrate.PostMissed
	}
	c.AppendSeparator()
	c.AppendPostView(&post)
	return true
}

// openBacklinks starts the response with the parameters "uri" and "cid", and returns them. It fails if the view
// lacks the repository of that record, because a page must have its revision.
func (c *Call) openBacklinks() (uri, version string, err error) {
	version, versionErr := c.Params.getCID("cid")
	if uri, err = c.requireURI("uri"); err != nil || versionErr != nil {
		return "", "", cmp.Or(versionErr, err)
	}
	if did := getAuthor(uri); did != "" {
		if author := c.Reader.Actor(did); author != nil && !author.Found {
			return "", "", xrpc.NewError(http.StatusBadRequest, "NotFound", "this view has no repository for %s", did)
		}
	}
	if c.AppendString(`{"uri":`, cmp.Or(uri, c.Params.Get("uri"))); version != "" {
		c.AppendString(`,"cid":`, version)
	}
	return uri, version, nil
}

// listBacklinks serves a page of the records in index that refer to the "uri" parameter, in the
// array that opening starts.
func (c *Call) listBacklinks(index viewstate.IndexID, opening string, appendItem func(*cache.Item) bool) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	uri, version, err := c.openBacklinks()
	if err != nil {
		return err
	}
	if uri != "" {
		merger.AddList(c.Reader.List(index, uri))
	}
	c.Append(opening)
	c.FinishPage(merger, limit, func(item *cache.Item) bool {
		if version != "" {
			if record := c.Reader.Record(item.URI()); record != nil && !refersToVersion(record.Value, version) {
				return false
			}
		}
		return appendItem(item)
	})
	return nil
}

// refersToVersion reports whether a like, repost or quote names the given CID of its subject.
func refersToVersion(value dagcbor.Value, version string) bool {
	quote := value.Get("embed").Get("record")
	return slices.ContainsFunc([]dagcbor.Value{value.Get("subject"), quote, quote.Get("record")}, func(reference dagcbor.Value) bool {
		return string(reference.Get("cid").TextBytes()) == version
	})
}

func getLikes(c *Call) error {
	return c.listBacklinks(bsky.IndexLikes, `,"likes":[`, func(item *cache.Item) bool {
		actor, like := c.Reader.Source(item), c.Reader.GetItemRecord(item)
		if actor == nil || like == nil {
			return true
		}
		if !c.isSourceListed(item, actor) {
			return false
		}
		c.AppendSeparator()
		c.Body = render.AppendDatetime(append(c.Body, `{"indexedAt":`...), item.SortTime)
		c.Body = append(append(c.Body, `,"createdAt":`...), like.CreatedAt...)
		c.Append(`,"actor":`)
		c.AppendProfile(actor)
		c.Append("}")
		return true
	})
}

func getRepostedBy(c *Call) error {
	return c.listBacklinks(bsky.IndexReposts, `,"repostedBy":[`, c.appendSourceProfile)
}

func getQuotes(c *Call) error {
	if order, err := c.Params.getChoice("sort", "latest", "top"); err != nil {
		return err
	} else if order == "top" {
		return searchQuotes(c)
	}
	return c.listBacklinks(bsky.IndexQuotes, `,"posts":[`, func(item *cache.Item) bool {
		return c.appendPostIfVisible(c.ResolvePost(item.Post()))
	})
}
