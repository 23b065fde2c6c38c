package endpoint

import (
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/cache"
)

func getProfile(c *Call) error {
	actor, err := c.requireActor(c.RequestProfileCounts)
	if err != nil {
		return err
	}
	c.AppendProfileDetailed(actor)
	return nil
}

func getProfiles(c *Call) error {
	var dids []ids.DID
	return c.serveBatch("actors", `{"profiles":[`, func(text string) error {
		did, err := c.resolveIdentifier("actors", text)
		if did == "" || slices.Contains(dids, did) {
			return err
		}
		dids = append(dids, did)
		if actor := c.ReportSubject(did); actor == nil {
			c.RequestProfileCounts(did) // The same fill loads them.
		} else if c.IsShown(actor) {
			c.AppendSeparator()
			c.AppendProfileDetailed(actor)
		}
		return nil
	})
}

func resolveHandle(c *Call) error {
	text, err := c.Params.GetRequired("handle")
	if err != nil {
		return err
	}
	if strings.Contains(text, ":") {
		return xrpc.InvalidRequest("parameter \"handle\" is %.256q, expected a handle", text)
	}
	did, err := c.resolveIdentifier("handle", text)
	if err != nil {
		return err
	}
	var actor *cache.Actor
	if did != "" {
		actor = c.ReportDID(did)
	}
	if did == "" || actor != nil && actor.Account.Status == "deleted" {
		return xrpc.NewError(http.StatusBadRequest, "HandleNotFound", "Unable to resolve handle %q", text)
	}
	c.AppendIdentifier(`{"did":`, string(did))
	c.Append("}")
	return nil
}

// listGraph serves a page of a list that belongs to the "actor" parameter, in the array that opening
// starts.
func (c *Call) listGraph(opening string, getList func(ids.DID) *cache.List, appendItem func(*cache.Item) bool) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	subject, err := c.requireUnblockedActor(func(did ids.DID) { getList(did) })
	if err != nil {
		return err
	}
	merger.AddList(getList(subject.Account.DID))
	c.Append(`{"subject":`)
	c.AppendProfile(subject)
	c.Append(opening)
	c.FinishPage(merger, limit, appendItem)
	return nil
}

func getFollows(c *Call) error {
	getList := func(did ids.DID) *cache.List { return c.Reader.SourceList(bsky.IndexFollows, did) }
	return c.listGraph(`,"follows":[`, getList, func(item *cache.Item) bool { return c.isSubjectListed(item) && c.appendSubjectProfile(item) })
}

func getFollowers(c *Call) error {
	getList := func(did ids.DID) *cache.List { return c.Reader.List(bsky.IndexFollows, string(did)) }
	return c.listGraph(`,"followers":[`, getList, c.appendSourceProfile)
}

// getKnownFollowers pages through the viewer's follows, which are far fewer than an account's followers can be.
func getKnownFollowers(c *Call) error {
	c.Reader.NoteUseOfAllAccounts()
	var subject ids.DID
	getList := func(did ids.DID) *cache.List {
		subject = did
		return c.Reader.SourceList(bsky.IndexFollows, c.Viewer())
	}
	return c.listGraph(`,"followers":[`, getList, func(item *cache.Item) bool {
		if c.Reader.Lookup(bsky.IndexFollows, string(subject), ids.DID(item.Value())) == "" {
			return false
		}
		follower := c.Reader.Actor(ids.DID(item.Value()))
		return follower == nil || (c.IsShown(follower) && !c.HasBlock(follower) && c.appendSubjectProfile(item))
	})
}

func getBlocks(c *Call) error {
	merger, limit, err := c.StartMerge()
	if err != nil {
		return err
	}
	merger.AddList(c.Reader.SourceList(bsky.IndexBlocks, c.Viewer()))
	c.Append(`{"blocks":[`)
	c.FinishPage(merger, limit, c.appendSubjectProfile)
	return nil
}

// isSourceListed reports whether the viewer may see item, which source wrote.
func (c *Call) isSourceListed(item *cache.Item, source *cache.Actor) bool {
	return c.IsShown(source) && !c.HasBlock(source) && !c.Labels.IsRedacted(item.URI())
}

// isSubjectListed reports whether the viewer may see item, whose value is a DID. A block does not hide the
// viewer's own record, which could otherwise not be found and deleted.
func (c *Call) isSubjectListed(item *cache.Item) bool {
	subject := c.Reader.Actor(ids.DID(item.Value()))
	return !c.Labels.IsRedacted(item.URI()) && (subject == nil || item.Source() == c.Viewer() || !c.HasBlock(subject))
}

// appendSourceProfile appends the profileView of the account that wrote item, if it is visible.
func (c *Call) appendSourceProfile(item *cache.Item) bool {
	actor := c.Reader.Source(item)
	if actor == nil || !c.isSourceListed(item, actor) {
		return actor == nil
	}
	c.AppendSeparator()
	c.AppendProfile(actor)
	return true
}

// appendSubjectProfile appends the profileView of the account that an item of a source list names.
// That of an inactive or unknown account is a placeholder, so that the record can be found and deleted.
func (c *Call) appendSubjectProfile(item *cache.Item) bool {
	if actor := c.Reader.Actor(ids.DID(item.Value())); actor != nil {
		c.OmitsRecords = c.OmitsRecords || actor.IsUnknown()
		c.AppendSeparator()
		c.AppendProfile(actor)
	}
	return true
}
