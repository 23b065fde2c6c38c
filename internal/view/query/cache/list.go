package cache

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// feedHeadLength is the number of newest items loaded for an author. A timeline takes few
	// items from each of many authors, so it is much smaller than a page.
	feedHeadLength = 12
	// windowLength is the number of items loaded for any other window: the largest page, and one
	// more item to tell whether another page follows.
	windowLength = 101
	// maxTails bounds the windows that one list keeps for deep pages. The oldest are dropped.
	maxTails = 128
	// emptyListTime is the List.newestTime of a list that is known to be empty.
	emptyListTime = -1
)

// Item is one entry of a list.
type Item struct {
	SortTime int64
	// text is the AT URI of the entry's record, followed by the entry's value.
	text      string
	post      Ref
	didLength uint16
	uriLength uint16
	// Flags is set in an author feed only.
	Flags bsky.FeedFlags
	// isPost reports that the entry's record is a post.
	isPost bool
}

// URI returns the AT URI of the record that the entry was extracted from.
func (i *Item) URI() string { return i.text[:i.uriLength] }

// Source returns the repository of that record.
func (i *Item) Source() ids.DID { return ids.DID(i.text[len("at://"):][:i.didLength]) }

// Value returns the entry's value or, in a source list, its key.
func (i *Item) Value() string { return i.text[i.uriLength:] }

// Position returns the cursor that follows the item.
func (i *Item) Position() viewstate.Position {
	return viewstate.Position{SortTime: i.SortTime, Source: i.Source(), Path: i.text[len("at:///")+int(i.didLength) : i.uriLength]}
}

// Post returns the reference and the URI of the reposted post if the item is a repost in an author
// feed, and otherwise those of the item's own record.
func (i *Item) Post() (*Ref, string) {
	if i.Flags&bsky.FeedRepost != 0 {
		return &i.post, i.Value()
	}
	return &i.post, i.URI()
}

// window holds every item of a list in the interval (after, end].
type window struct {
	items []Item
	after viewstate.Position // Zero at the start of the list.
	end   viewstate.Position // Zero if the window reaches the end of the list.
}

func (w *window) contains(position viewstate.Position) bool {
	return (w.after.IsZero() || w.after.Compare(position) < 0) && (w.end.IsZero() || position.Compare(w.end) <= 0)
}

// continuesAt reports whether the window holds what directly follows cursor.
func (w *window) continuesAt(cursor viewstate.Position) bool {
	if cursor.IsZero() {
		return w.after.IsZero()
	}
	return (w.after.IsZero() || w.after.Compare(cursor) <= 0) && (w.end.IsZero() || cursor.Compare(w.end) < 0)
}

// search returns the index of the first item that is not before position.
func (w *window) search(position viewstate.Position) (index int, isFound bool) {
	low, high := 0, len(w.items)
	for low < high {
		middle := (low + high) / 2
		item := &w.items[middle]
		if item.SortTime > position.SortTime || (item.SortTime == position.SortTime && item.Position().Compare(position) < 0) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(w.items) && w.items[low].SortTime == position.SortTime && w.items[low].Position() == position
}

func (w *window) limitLength(length int) {
	if len(w.items) > length {
		w.end = w.items[length-1].Position()
		w.items = w.items[:length]
	}
}

// List holds the first window of a list, and some deeper ones. It is either the list of a key, in
// the order of viewstate.Position, or a source list: the entries of one source in a Distinct
// index, in descending path order, with a SortTime of zero.
type List struct {
	// newestTime is at least the SortTime of the first item.
	newestTime int64
	head       window
	// tails is empty until a read has needed more than the head. Clones share it until they modify it.
	tails []window
	// ownedTail is one more than the index of the tail that this clone has copied, with tails itself, or zero.
	ownedTail int
	subject   string // The key, or the source's DID.
	index     viewstate.IndexID
	bySource  bool
}

// List returns the list of key in index, or nil on a miss. A list is never partial: the read fails if a
// partition that can hold its entries does not answer.
func (r *Reader) List(index viewstate.IndexID, key string) *List {
	if !r.instance.cache.config.Indexes[index].Local {
		r.NoteUseOfList(index, key)
	}
	if int(index) < bsky.EngagementIndexCount { // Most posts have no such entries, which their counts show.
		if post := find[Post](r, HashString(key).derive(rolePost, 0)); post != nil && post.Counts[index] == 0 && !post.LacksCounts {
			return emptyList
		}
	}
	return r.getList(index, key, false)
}

var emptyList = &List{newestTime: emptyListTime}

// SourceList returns the entries of source in a Distinct index that has at most one entry per
// record, or nil on a miss.
func (r *Reader) SourceList(index viewstate.IndexID, source ids.DID) *List {
	return r.getList(index, string(source), true)
}

func (r *Reader) getList(index viewstate.IndexID, subject string, bySource bool) *List {
	key := getListKey(index, subject, bySource)
	list := find[List](r, key)
	if list == nil {
		r.addMiss(key, newList(index, subject, bySource))
	}
	return list
}

func newList(index viewstate.IndexID, subject string, bySource bool) *List {
	return &List{subject: subject, index: index, bySource: bySource}
}

func getListKey(index viewstate.IndexID, subject string, bySource bool) Key {
	if bySource {
		return HashString(subject).derive(roleSourceList, index)
	}
	return HashString(subject).derive(roleList, index)
}

// findWindow returns the window that continues the list at cursor, or nil.
func (l *List) findWindow(cursor viewstate.Position) *window {
	if l.head.continuesAt(cursor) {
		return &l.head
	}
	for index := len(l.tails) - 1; index >= 0; index-- {
		if l.tails[index].continuesAt(cursor) {
			return &l.tails[index]
		}
	}
	return nil
}

// findWindow returns the window that continues list at cursor, or nil on a miss.
func (r *Reader) findWindow(list *List, cursor viewstate.Position) *window {
	if found := list.findWindow(cursor); found != nil {
		return found
	}
	key := getListKey(list.index, list.subject, list.bySource)
	tail := &List{subject: list.subject, index: list.index, bySource: list.bySource, head: window{after: cursor}}
	r.misses = append(r.misses, miss{key: key, after: tail.head.after, cell: tail, pin: r.pin})
	return nil
}

func (l *List) addTail(tail window) {
	tails := l.tails
	if len(tails) >= maxTails {
		// If only one were dropped, the fill of that gap would drop the window before it, and so on.
		tails = tails[maxTails/4:]
	}
	l.tails, l.ownedTail = append(slices.Clip(tails), tail), 0
}

func (l *List) getLoadLength(w *window) int {
	if l.index == bsky.IndexAuthorFeed && w.after.IsZero() {
		return feedHeadLength
	}
	return windowLength
}

func (l *List) getPosition(entry *viewstate.Entry) viewstate.Position {
	position := entry.Position
	if l.bySource {
		position.SortTime = 0
	}
	return position
}

func (l *List) newItem(entry *viewstate.Entry) Item {
	item := Item{
		SortTime:  l.getPosition(entry).SortTime,
		didLength: uint16(len(entry.Source)),
		uriLength: uint16(len("at:///") + len(entry.Source) + len(entry.Path)),
		isPost:    strings.HasPrefix(entry.Path, bsky.PostCollection+"/"),
	}
	var value string
	switch {
	case l.bySource:
		value = entry.Key
	case bsky.IsFeedIndex(l.index):
		item.Flags, value = bsky.ParseFeedValue(entry.Value)
	default:
		value = string(entry.Value)
	}
	item.text = "at://" + string(entry.Source) + "/" + entry.Path + value
	_, uri := item.Post()
	item.post.Key = HashString(uri)
	return item
}

func (l *List) kind() kind { return kindList }

func (l *List) clone() cell {
	cloned := *l
	cloned.ownedTail = 0
	cloned.head.items = append(make([]Item, 0, len(l.head.items)+1), l.head.items...)
	return &cloned
}

func (l *List) planQueries(plan *planner) {
	query := viewstate.Query{Index: l.index, Limit: l.getLoadLength(&l.head)}
	if l.bySource {
		query.Kind, query.DID, query.Path = viewstate.QuerySourceEntries, ids.DID(l.subject), l.head.after.Path
		plan.queryOwner(query.DID, query)
		return
	}
	query.Kind, query.Key, query.After = viewstate.QueryList, l.subject, l.head.after
	plan.queryKey(query)
}

// loadResult merges one partition's page. The window ends where the first truncated page does.
func (l *List) loadResult(query *viewstate.Query, result *viewstate.Result) {
	w := &l.head
	if result.More {
		end := viewstate.Position{Source: query.DID, Path: result.Cursor}
		if !l.bySource {
			end = result.Entries[len(result.Entries)-1].Position
		}
		if w.contains(end) {
			w.end = end
			length, isFound := w.search(end)
			if isFound {
				length++
			}
			w.items = w.items[:length]
		}
	}
	if len(result.Entries) > 0 {
		w.items = l.mergeEntries(w, result.Entries)
	}
	w.limitLength(l.getLoadLength(w))
	l.updateNewestTime()
}

// mergeEntries returns the first items of w and of entries, which are in list order: up to one more than the window keeps.
func (l *List) mergeEntries(w *window, entries []viewstate.Entry) []Item {
	maxLength, rest := l.getLoadLength(w)+1, w.items
	merged := make([]Item, 0, min(len(rest)+len(entries), maxLength))
	for index := 0; index < len(entries) && len(merged) < maxLength; index++ {
		if position := l.getPosition(&entries[index]); w.contains(position) {
			earlierCount, _ := (&window{items: rest}).search(position)
			earlierCount = min(earlierCount, maxLength-len(merged))
			if merged, rest = append(merged, rest[:earlierCount]...), rest[earlierCount:]; len(merged) < maxLength {
				merged = append(merged, l.newItem(&entries[index]))
			}
		}
	}
	return append(merged, rest[:min(len(rest), maxLength-len(merged))]...)
}

func (l *List) applyEvent(event event) {
	position := l.getPosition(&event.entry.Entry)
	var rests []window
	for index := range l.tails {
		if l.tails[index].contains(position) {
			if l.ownedTail != index+1 {
				l.tails, l.ownedTail = slices.Clone(l.tails), index+1
				l.tails[index].items = slices.Clone(l.tails[index].items)
			}
			rests = l.applyToWindow(&l.tails[index], event.entry, rests)
		}
	}
	if l.head.contains(position) {
		rests = l.applyToWindow(&l.head, event.entry, rests)
	}
	for _, rest := range rests {
		l.addTail(rest)
	}
	for len(l.head.items) == 0 && l.promoteTail() {
	}
	l.updateNewestTime()
}

// promoteTail replaces an empty head with the tail that continues it, and returns false if there is
// none. While a list is purged from its start, every read and every change would otherwise step
// through a growing chain of empty windows.
func (l *List) promoteTail() bool {
	index := slices.IndexFunc(l.tails, func(tail window) bool { return !l.head.end.IsZero() && tail.continuesAt(l.head.end) })
	if index < 0 {
		return false
	}
	l.head = window{items: slices.Clone(l.tails[index].items), end: l.tails[index].end}
	l.tails, l.ownedTail = slices.Concat(l.tails[:index], l.tails[index+1:]), 0
	return true
}

// applyToWindow shortens a window that has grown. If the list is read in depth, it appends the rest to rests,
// because a gap would otherwise open before the existing tails.
func (l *List) applyToWindow(w *window, change *viewstate.EntryChange, rests []window) []window {
	switch index, isFound := w.search(l.getPosition(&change.Entry)); {
	case change.Removed && isFound:
		w.items = slices.Delete(w.items, index, index+1)
	case !change.Removed && !isFound:
		w.items = slices.Insert(w.items, index, l.newItem(&change.Entry))
	}
	if length := l.getLoadLength(w); len(w.items) > length*3/2 && !change.Removed {
		if len(l.tails) > 0 {
			rests = append(rests, window{items: slices.Clone(w.items[length:]), after: w.items[length-1].Position(), end: w.end})
		}
		w.limitLength(length)
	}
	return rests
}

func (l *List) updateNewestTime() {
	switch {
	case len(l.head.items) > 0:
		l.newestTime = l.head.items[0].SortTime
	case l.head.end.IsZero():
		l.newestTime = emptyListTime
	default:
		l.newestTime = l.head.end.SortTime
	}
}
