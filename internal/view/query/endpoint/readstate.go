package endpoint

import (
	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/seenset"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// readState says which notifications the viewer has read.
type readState struct {
	seenAt int64 // No later sort time is read. It is -1 if none is.
	seen   seenset.Set
}

func (s *readState) isRead(item *cache.Item) bool {
	return item.SortTime <= s.seen.AllSeenUntil || item.SortTime <= s.seenAt && s.seen.ContainsURI(item.URI())
}

// parseReadState parses "seenAt" and "seenSet". It ignores a malformed set, because a host repeats it in every read.
func (c *Call) parseReadState() (state readState, err error) {
	state.seenAt = -1
	if text := c.Params.Get("seenAt"); text != "" {
		seenAt, err := syntax.ParseDatetimeTime(text)
		if err != nil {
			return state, xrpc.InvalidRequest("parameter \"seenAt\" is %.64q, expected a datetime", text)
		}
		state.seenAt = seenset.GetLastSortTime(seenAt)
	}
	state.seen = seenset.Parse(c.Params.Get("seenSet"), state.seenAt)
	return state, nil
}

// appendSeenSet appends the member "seenSet" and a comma, if "includeSeenSet" asks for the current set or for that of state.
func (c *Call) appendSeenSet(state readState) {
	switch c.Params.Get("includeSeenSet") {
	case "true":
		state.seen = c.buildSeenSet()
	case "stored":
	default:
		return
	}
	c.AppendIdentifier(`"seenSet":`, state.seen.String())
	c.Append(",")
}

// buildSeenSet includes the notifications that are hidden now.
func (c *Call) buildSeenSet() seenset.Set {
	var merger cache.Merger
	merger.Reset(c.Reader, viewstate.Position{})
	c.addNotificationLists(&merger)
	set := seenset.Set{AllSeenUntil: -1}
	last := c.VisitItems(&merger, seenset.PageLength, func(item *cache.Item) bool {
		set.AddURI(item.URI())
		return true
	})
	if last != nil {
		set.AllSeenUntil = last.SortTime
	}
	return set
}
