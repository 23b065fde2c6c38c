package endpoint

import (
	"strconv"
	"strings"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	defaultPageLength = 50
	maxPageLength     = 100
	// A page ends early, with a cursor, once it has examined maxScannedItems items, most of which
	// were hidden, or has grown to maxPageBytes.
	maxScannedItems = 2000
	maxPageBytes    = 4 << 20
	// largeBodyBytes is above the size of a usual page of maxPageLength.
	largeBodyBytes = 192 << 10
	// itemBatchLength is the number of items whose cells are prefetched together.
	itemBatchLength = 32
	// maxReadAheadItems bounds the items beyond a page whose cells one fill loads.
	maxReadAheadItems = 200
	// cursorSeparator cannot occur in a number or a DID.
	cursorSeparator = "~"
)

// page is the requested part of a list.
type page struct {
	limit int
	after viewstate.Position
}

func (c *Call) parsePage(defaultLimit, maxLimit int64) (page, error) {
	limit, err := c.Params.getInteger("limit", defaultLimit, 1, maxLimit)
	if err != nil {
		return page{}, err
	}
	after, err := parseCursor(c.Params.Get("cursor"))
	return page{limit, after}, err
}

// ParseLimit returns the standard "limit" parameter.
func (c *Call) ParseLimit() (int, error) {
	return c.Params.getInteger("limit", defaultPageLength, 1, maxPageLength)
}

// parseCursor is the inverse of AppendCursor. Empty text is the start of the list.
func parseCursor(text string) (viewstate.Position, error) {
	if text == "" {
		return viewstate.Position{}, nil
	}
	timeText, rest, _ := strings.Cut(text, cursorSeparator)
	didText, path, _ := strings.Cut(rest, cursorSeparator)
	sortTime, timeErr := strconv.ParseInt(timeText, 10, 64)
	did, didErr := ids.ParseDID(didText)
	if timeErr != nil || sortTime < 0 || didErr != nil || ids.ValidatePath(path) != nil {
		return viewstate.Position{}, NewCursorError(text)
	}
	return viewstate.Position{SortTime: sortTime, Source: did, Path: path}, nil
}

// NewCursorError returns the error for a malformed cursor.
func NewCursorError(text string) error {
	return xrpc.InvalidRequest("parameter \"cursor\" is %.128q, which this endpoint did not return", text)
}

// AppendCursor appends the text form of a position, which needs no escaping in JSON. A cursor holds
// no server state, so it never expires and works on every node of a view.
func AppendCursor(dst []byte, position viewstate.Position) []byte {
	dst = append(strconv.AppendInt(dst, position.SortTime, 10), cursorSeparator...)
	return append(append(append(dst, position.Source...), cursorSeparator...), position.Path...)
}

// StartMerge parses the standard paging parameters, and returns an empty merger at the cursor.
func (c *Call) StartMerge() (merger *cache.Merger, limit int, err error) {
	page, err := c.parsePage(defaultPageLength, maxPageLength)
	return c.startMerger(page.after), page.limit, err
}

// A merger's buffers grow to a megabyte for a viewer with many follows. A read holds one only while it assembles, so a few
// serve all reads, stay in the processor's cache, and do not enlarge the heap when thousands of reads wait.
var mergerPool = sync.Pool{New: func() any { return new(cache.Merger) }}

// startMerger returns the call's merger, empty and at the cursor after.
func (c *Call) startMerger(after viewstate.Position) *cache.Merger {
	if c.merger == nil {
		c.merger = mergerPool.Get().(*cache.Merger)
	}
	c.merger.Reset(c.Reader, after)
	return c.merger
}

// ReleaseMerger is called at the end of each assembly.
func (c *Call) ReleaseMerger() {
	if c.merger != nil {
		c.merger.Reset(nil, viewstate.Position{})
		mergerPool.Put(c.merger)
		c.merger = nil
	}
}

// VisitItems passes items to appendItem until it has accepted limit of them. It returns the last
// item examined if more follow, and otherwise nil.
func (c *Call) VisitItems(merger *cache.Merger, limit int, appendItem func(*cache.Item) bool) (last *cache.Item) {
	return c.visitItemsUntil(merger, limit, nil, appendItem)
}

// visitItemsUntil is VisitItems for a list that ends before the first item that isEnd accepts. isEnd may be nil.
func (c *Call) visitItemsUntil(merger *cache.Merger, limit int, isEnd, appendItem func(*cache.Item) bool) (last *cache.Item) {
	var buffer [itemBatchLength]*cache.Item
	pageLimit := limit
	for acceptedCount, scannedCount := 0, 0; ; {
		// One item beyond the page tells whether more follow.
		items := merger.Take(buffer[:min(limit-acceptedCount+1, len(buffer))])
		if len(items) == 0 {
			return nil
		}
		c.Reader.PrefetchItems(items[:min(len(items), limit-acceptedCount)])
		for _, item := range items {
			if isEnd != nil && isEnd(item) {
				return nil
			}
			if acceptedCount == limit || scannedCount == maxScannedItems || (last != nil && c.isPageFull()) {
				return last
			}
			if c.reserveBody(); appendItem(item) {
				acceptedCount++
			}
			last = item
			scannedCount++
			// An assembly that will be repeated reads ahead of hidden items, or each fill would advance by only pageLimit.
			if hiddenCount := scannedCount - acceptedCount; hiddenCount > pageLimit && c.Reader.HasMissed() {
				limit = pageLimit + min(hiddenCount, maxReadAheadItems)
			}
		}
	}
}

// reserveBody spares a large response most of its growth. It invalidates slices of Body.
func (c *Call) reserveBody() {
	if len(c.Body) > largeBodyBytes {
		c.BodyOwner.EnlargeBody()
	}
}

// isPageFull reports whether nothing more may be appended to the response.
func (c *Call) isPageFull() bool { return len(c.Body) > maxPageBytes }

// fitPage serves a response whose items are selected before they are appended. While it is too large,
// it is assembled again with limits that are divided by twice as much. appendPage may stop once isPageFull.
func (c *Call) fitPage(appendPage func(divisor int) error) error {
	for divisor := 1; ; divisor *= 2 {
		if err := appendPage(divisor); err != nil || !c.isPageFull() || divisor > maxPageLength {
			return err
		}
		c.Body, c.SegmentEnds = c.Body[:0], c.SegmentEnds[:0]
	}
}

// FinishPage appends the items of the array that has just been opened, closes it, adds the cursor,
// and closes the response.
func (c *Call) FinishPage(merger *cache.Merger, limit int, appendItem func(*cache.Item) bool) {
	last := c.VisitItems(merger, limit, appendItem)
	c.Append("]")
	c.closeResponse(last)
}

// closeResponse appends the cursor that follows last, unless it is nil, and the closing brace.
func (c *Call) closeResponse(last *cache.Item) {
	if last != nil {
		c.appendPosition(`,"cursor":`, last.Position())
	}
	c.Append("}")
}

// appendPosition appends prefix, and then the cursor of position as a JSON string.
func (c *Call) appendPosition(prefix string, position viewstate.Position) {
	c.Body = append(AppendCursor(append(append(c.Body, prefix...), '"'), position), '"')
}

// listNewest returns the first items of list, which is nil on a miss.
func (c *Call) listNewest(list *cache.List, limit int) (items []*cache.Item) {
	var merger cache.Merger
	merger.Reset(c.Reader, viewstate.Position{})
	merger.AddList(list)
	c.VisitItems(&merger, limit, func(item *cache.Item) bool {
		items = append(items, item)
		return true
	})
	return items
}
