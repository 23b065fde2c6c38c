package endpoint

import (
	"bytes"
	"cmp"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// threadCursorSeparator cannot occur in the cursor of a list.
const threadCursorSeparator = "|"

// threadPage is the requested part of two lists: the direct replies, and the nested ones that may be detached.
type threadPage struct {
	page
	nested               page
	hasDirect, hasNested bool
	// lastContinuation is the oldest direct reply by the anchor's author that the first page has, or zero. That page also has all newer ones.
	lastContinuation viewstate.Position
}

// hasServed reports whether the first page has listed item, a direct reply to a post by author, ahead of its position.
func (p *threadPage) hasServed(item *cache.Item, author ids.DID) bool {
	return !p.lastContinuation.IsZero() && item.Source() == author && item.Position().Compare(p.lastContinuation) <= 0
}

// parseThreadPage reverses closeThread.
func (c *Call) parseThreadPage(defaultLimit, maxLimit int64) (parsed threadPage, err error) {
	text := c.Params.Get("cursor")
	directText, rest, _ := strings.Cut(text, threadCursorSeparator)
	nestedText, continuationText, _ := strings.Cut(rest, threadCursorSeparator)
	parsed.hasDirect, parsed.hasNested, parsed.nested.limit = text == "" || directText != "", text == "" || nestedText != "", laterScanLength
	if text == "" {
		parsed.nested.limit = detachedScanLength
	}
	var directErr, nestedErr, continuationErr error
	parsed.limit, err = c.Params.getInteger("limit", defaultLimit, 1, maxLimit)
	parsed.after, directErr = parseCursor(directText)
	parsed.lastContinuation, continuationErr = parseCursor(continuationText)
	if parsed.nested.after, nestedErr = parseCursor(nestedText); !parsed.hasDirect && !parsed.hasNested {
		nestedErr = NewCursorError(text)
	}
	return parsed, cmp.Or(err, directErr, nestedErr, continuationErr)
}

// closeThread is closeResponse with the last examined item of each list of the page.
func (c *Call) closeThread(served *threadPage, lastDirect, lastNested *cache.Item) {
	if lastDirect != nil || lastNested != nil {
		c.Append(`,"cursor":"`)
		for _, last := range [...]*cache.Item{lastDirect, lastNested} {
			if last != nil {
				c.Body = AppendCursor(c.Body, last.Position())
			}
			c.Append(threadCursorSeparator)
		}
		if lastDirect != nil && !served.lastContinuation.IsZero() {
			c.Body = AppendCursor(c.Body, served.lastContinuation)
		}
		c.Body = append(bytes.TrimRight(c.Body, threadCursorSeparator), '"')
	}
	c.Append("}")
}
