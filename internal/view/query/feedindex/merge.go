package feedindex

import (
	"bytes"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"

	"mumble.social/mumble/internal/platform/offheap"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// minOpenedFeeds is enough feeds for the usual page.
	minOpenedFeeds = 32
	// openBatchLength is the number of blocks that are prefetched together, and prefetchedWords their usual length.
	openBatchLength, prefetchedWords = 64, 8
)

// Feed is the part of an author feed that a Merge has not returned yet.
type Feed struct {
	// Items is empty if the head is exhausted. The feed then continues with items below RestBound that the index lacks.
	Items     feedhead.Items
	RestBound int64
	Account   accountid.ID
}

// heapEntry has twice the sort time of a feed's next item. For an exhausted head, it has the odd number above
// that of any of the remaining items.
type heapEntry struct {
	rank      int64
	feedIndex int
}

func (f *Feed) getRank() int64 {
	if len(f.Items) > 0 {
		return 2 * f.Items.SortTime()
	}
	return 2*f.RestBound - 1
}

// Merge iterates over the union of author feeds, in list order. It reads one word for each account, and the head only
// of those whose items can be next. The zero value is empty. It is not safe for concurrent use.
type Merge struct {
	snapshot Snapshot
	after    viewstate.Position
	keys     []uint64
	// closedKeys is the part of keys whose heads have not been read. Their items are below closedBound.
	closedKeys  []uint64
	closedBound int64
	feeds       []Feed
	heap        []heapEntry
	// HasUnknownEmptyFeed reports, after a call of Peek, that one of the accounts IsUnknown and has no item in its head.
	HasUnknownEmptyFeed bool
	// UnknownAccounts has, after a call of Peek, the other accounts for which IsUnknown holds.
	UnknownAccounts []accountid.ID
}

// Clear empties the merge, and keeps its buffers.
func (m *Merge) Clear() {
	*m = Merge{keys: m.keys[:0], feeds: m.feeds[:0], heap: m.heap[:0]}
}

// Start selects the items that follow the cursor after in the feeds of accounts, which must be distinct or zero, and of owner,
// which may be among them or be zero.
func (m *Merge) Start(snapshot Snapshot, accounts []accountid.ID, owner accountid.ID, after viewstate.Position) {
	m.Clear()
	m.snapshot, m.after = snapshot, after
	if snapshot.isPartial {
		m.addUnloadedFeeds(accounts, owner)
		return
	}
	keys, allKeys := slices.Grow(m.keys, len(accounts)+1)[:len(accounts)+1], &snapshot.store.keys
	offheap.Gather(allKeys, keys, accounts)
	if keys[len(accounts)] = 0; !slices.Contains(accounts, owner) {
		keys[len(accounts)] = allKeys.Load(uint64(owner))
	}
	m.keys = keys[:moveLargerKeys(keys, math.MaxUint32)]
	m.closedKeys, m.closedBound = m.keys, math.MaxInt64
	if !after.IsZero() { // The feeds that reach the cursor must be read in any case.
		m.openFeeds(moveLargerKeys(m.closedKeys, makeKey(min(after.SortTime, math.MaxInt64/2), math.MaxUint32)))
	}
}

// addUnloadedFeeds adds an exhausted head for each account. Their bounds descend, so they are a heap without ties.
func (m *Merge) addUnloadedFeeds(accounts []accountid.ID, owner accountid.ID) {
	const firstBound = 1 << 60 // Above every sort time.
	addFeed := func(account accountid.ID) {
		if feed := (Feed{RestBound: firstBound - int64(len(m.feeds)), Account: account}); account != 0 {
			m.heap, m.feeds = append(m.heap, heapEntry{feed.getRank(), len(m.feeds)}), append(m.feeds, feed)
		}
	}
	addFeed(owner)
	for _, account := range accounts {
		if account != owner {
			addFeed(account)
		}
	}
}

// moveLargerKeys moves the keys above pivot to the start, without branches on their values, and returns their number.
func moveLargerKeys(keys []uint64, pivot uint64) (largerCount int) {
	for index, key := range keys {
		keys[index] = keys[largerCount]
		keys[largerCount] = key
		_, isLarger := bits.Sub64(pivot, key, 0)
		largerCount += int(isLarger)
	}
	return largerCount
}

// selectLargest moves the largest keys to the start: at least minCount, and less than a quarter more. It returns their
// number and, unless that is all, a key that is at least the largest of the others. The keys must be distinct,
// and minCount at least 8.
func selectLargest(keys []uint64, minCount int) (count int, boundary uint64) {
	for candidates := keys; count < minCount; {
		if count+len(candidates) < minCount+minCount/4 {
			return count + len(candidates), boundary
		}
		// Fixed samples would make this quadratic, because accounts are often numbered in the order of their keys.
		const sampleBits = 21
		random, length := rand.Uint64(), uint64(len(candidates))
		drawKey := func(shift int) uint64 { return candidates[random>>shift%(1<<sampleBits)*length>>sampleBits] }
		a, b, c := drawKey(0), drawKey(sampleBits), drawKey(2*sampleBits)
		pivot := max(min(a, b), min(max(a, b), c))
		if len(candidates) > 4*minCount { // Few of the keys are needed.
			pivot = max(a, b, c)
		}
		if largerCount := moveLargerKeys(candidates, pivot-1); count+largerCount > minCount {
			candidates, boundary = candidates[:largerCount], pivot
		} else if candidates, count = candidates[largerCount:], count+largerCount; count == minCount {
			boundary = pivot
		}
	}
	return count, boundary
}

// openFeeds adds the feeds of the first count closed keys to the heap.
func (m *Merge) openFeeds(count int) {
	s := m.snapshot.store
	for keys := range slices.Chunk(m.closedKeys[:count], openBatchLength) {
		for _, key := range keys {
			s.blocks.Prefetch(uint64(blockRef(key))*wordsPerUnit, prefetchedWords)
		}
		for _, key := range keys {
			if found := s.findBlock(blockRef(key), m.snapshot.version); found != nil {
				m.openFeed(found)
			}
		}
	}
	m.closedKeys = m.closedKeys[count:]
	for index := len(m.heap)/2 - 1; index >= 0; index-- {
		m.siftDown(index)
	}
}

func (m *Merge) openFeed(found block) {
	head := found.getHead()
	feed := Feed{Items: head.Items(), RestBound: head.RestBound(), Account: found.getAccount()}
	if head.IsUnknown() && len(feed.Items) == 0 {
		m.HasUnknownEmptyFeed = true
	} else if head.IsUnknown() {
		m.UnknownAccounts = append(m.UnknownAccounts, feed.Account)
	}
	if m.after.IsZero() {
		m.snapshot.accounts.Prefetch(feed.Account)
	} else {
		for len(feed.Items) > 0 && !m.followsCursor(&feed) {
			feed.Items = feed.Items.Next()
		}
	}
	if rank := feed.getRank(); rank >= 0 {
		m.heap, m.feeds = append(m.heap, heapEntry{rank, len(m.feeds)}), append(m.feeds, feed)
	}
}

func (m *Merge) followsCursor(feed *Feed) bool {
	if sortTime := feed.Items.SortTime(); sortTime != m.after.SortTime {
		return sortTime < m.after.SortTime
	}
	var buffer [64]byte
	if order := bytes.Compare(m.snapshot.accounts.AppendDID(buffer[:0], feed.Account), []byte(m.after.Source)); order != 0 {
		return order < 0
	}
	return string(feed.Items.AppendPath(buffer[:0])) < m.after.Path
}

// Peek returns the feed that is next, or nil at the end. It is valid until the next call of a method. A feed whose
// head is exhausted is returned before every item that one of its remaining items could precede.
func (m *Merge) Peek() *Feed {
	for len(m.closedKeys) > 0 && (len(m.heap) == 0 || m.heap[0].rank/2 < m.closedBound) {
		count, boundary := selectLargest(m.closedKeys, max(minOpenedFeeds, len(m.feeds)/2))
		m.closedBound = getKeyBound(boundary)
		m.openFeeds(count)
	}
	if len(m.heap) == 0 {
		return nil
	}
	return &m.feeds[m.heap[0].feedIndex]
}

// Advance skips the first item of the feed that Peek has returned, or the whole feed if its head is exhausted.
func (m *Merge) Advance() {
	first := &m.heap[0]
	if feed := &m.feeds[first.feedIndex]; len(feed.Items) > 0 {
		feed.Items = feed.Items.Next()
		if first.rank = feed.getRank(); first.rank >= 0 {
			m.siftDown(0)
			return
		}
	}
	last := len(m.heap) - 1
	*first, m.heap = m.heap[last], m.heap[:last]
	m.siftDown(0)
}

func (m *Merge) precedes(a, b heapEntry) bool {
	if a.rank != b.rank {
		return a.rank > b.rank
	}
	return m.breakTie(a, b)
}

func (m *Merge) breakTie(a, b heapEntry) bool {
	return m.snapshot.accounts.CompareDIDs(m.feeds[a.feedIndex].Account, m.feeds[b.feedIndex].Account) > 0
}

func (m *Merge) siftDown(index int) {
	heap := m.heap
	for child := 2*index + 1; child < len(heap); index, child = child, 2*child+1 {
		if child+1 < len(heap) {
			if difference := heap[child].rank - heap[child+1].rank; difference != 0 {
				child += int(uint64(difference) >> 63)
			} else if m.breakTie(heap[child+1], heap[child]) {
				child++
			}
		}
		if !m.precedes(heap[child], heap[index]) {
			return
		}
		heap[index], heap[child] = heap[child], heap[index]
	}
}
