package query

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// heavyAccount follows 100,000 accounts, has 8 million followers and a million likes, and its
	// first post has 100,000 replies and a million likes.
	heavyAccount = 7
	// syntheticEpoch is the sort time before which every initial entry lies.
	syntheticEpoch = int64(1_700_000_000_000_000)
	postInterval   = int64(3_600_000_000)
)

var (
	syntheticAccountCount = getSetting("ACCOUNTS", 1_000_000)
	syntheticMeanFollows  = getSetting("FOLLOWS", 60)
	syntheticKey          = signing.DerivePrivateKey(signing.K256, []byte("synthetic"))
	syntheticPublicKey    = syntheticKey.Public()
)

// syntheticPartition computes its repositories from their numbers, so that a benchmark measures
// the query tier alone. Its fills ignore its feed, so its answers are plausible but not exact.
type syntheticPartition struct {
	viewstate.Partition
	offset atomic.Int64
	// commitsPerSecond and deletesPerSecond set the rates of the feed. Deletes come 200 per commit.
	commitsPerSecond, deletesPerSecond          atomic.Int64
	fillCallCount, fillRowCount, fillQueryCount atomic.Int64
}

func formatAccount(account int) ids.DID {
	return ids.DID("did:plc:aaaaaaaaaaa" + ids.TID(account).String())
}

func parseAccount(did string) int {
	number, _ := ids.ParseTID(did[len(did)-ids.TIDLength:])
	return int(number)
}

func formatPath(collection string, number int) string {
	return collection + "/" + ids.TID(number).String()
}

func formatPostURI(account, number int) string {
	return bsky.FormatURI(formatAccount(account), formatPath(bsky.PostCollection, number))
}

func newRandom(account, salt int) *rand.Rand {
	return rand.New(rand.NewPCG(uint64(account), uint64(salt)))
}

// drawPopular returns an account below limit, with a probability proportional to 1/(100+account).
func drawPopular(random *rand.Rand, limit int) int {
	return int(100*math.Pow(float64(limit+100)/100, random.Float64())) - 100
}

func drawPostURI(random *rand.Rand) string {
	return formatPostURI(drawPopular(random, syntheticAccountCount), random.IntN(4))
}

// drawLength returns a log-normal length, or heavyLength for heavyAccount.
func drawLength(account int, index viewstate.IndexID, mean float64, heavyLength int) int {
	if account == heavyAccount {
		return heavyLength
	}
	return int(mean * math.Exp(newRandom(account, int(index)).NormFloat64()-0.5))
}

func (p *syntheticPartition) Slots() ids.SlotRange { return ids.AllSlots }

func (p *syntheticPartition) getPosition() viewstate.FeedPosition {
	return viewstate.FeedPosition{FeedID: 1, Offset: p.offset.Load()}
}

func newSyntheticAccount(account int) viewstate.Account {
	return viewstate.Account{
		DID: formatAccount(account), Handle: "user" + strconv.Itoa(account) + ".host.test", Host: "https://host.test",
		SigningKey: syntheticPublicKey, Rev: ids.TID(syntheticEpoch) << 10, Active: true,
	}
}

// Fill answers at the caller's position, as an indexer does for results that have not changed.
func (p *syntheticPartition) Fill(_ context.Context, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	p.fillCallCount.Add(1)
	p.fillQueryCount.Add(int64(len(queries)))
	response := viewstate.FillResponse{Position: minPosition, Results: make([]viewstate.Result, len(queries))}
	for index, query := range queries {
		switch result := &response.Results[index]; query.Kind {
		case viewstate.QueryAccount:
			result.Found, result.Account = true, new(newSyntheticAccount(parseAccount(string(query.DID))))
		case viewstate.QueryRecord:
			result.Found, result.Record = true, newSyntheticRecord(query.DID, query.Path)
		case viewstate.QueryCount:
			result.Count = int64(countList(query))
		case viewstate.QueryCounts:
			for id := range query.Index + 1 {
				result.Counts = append(result.Counts, int64(countList(viewstate.Query{Index: id, Key: query.Key})))
			}
		case viewstate.QueryLookup:
			if did, path := bsky.SplitURI(query.Key); path == notifyingPostPath {
				result.Found, result.Entries = true, []viewstate.Entry{{Position: viewstate.Position{Path: formatPath(bsky.LikeCollection, parseAccount(string(did)))}}}
			}
		case viewstate.QueryList:
			*result = listByKey(query)
		case viewstate.QuerySourceEntries:
			*result = listBySource(query)
		}
		p.fillRowCount.Add(int64(max(1, len(response.Results[index].Entries))))
	}
	return response, nil
}

// ReadFeedHeads computes the chunks on every processor.
func (p *syntheticPartition) ReadFeedHeads(_ context.Context, minPosition viewstate.FeedPosition, visit func([]byte) error) (viewstate.FeedPosition, error) {
	const accountsPerChunk = 1000
	var mu sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < syntheticAccountCount; first += accountsPerChunk {
		workers.Go(func() error {
			var chunk []byte
			var head feedhead.Head
			for account := first; account < min(first+accountsPerChunk, syntheticAccountCount); account++ {
				did, list := formatAccount(account), newSyntheticList(account, bsky.IndexAuthorFeed, countFeedItems(account))
				head = feedhead.NewEmpty(head)
				for number := 0; number < list.length && head.RestBound() == 0; number++ {
					entry := list.getEntry(number)
					head = head.Apply(entry.SortTime, entry.Path, entry.Value, false)
				}
				chunk = feedhead.AppendAccount(chunk, did, head)
			}
			mu.Lock()
			defer mu.Unlock()
			return visit(chunk)
		})
	}
	return minPosition, workers.Wait()
}

// notifyingPostPath is the post that the likes in an account's notifications are of. Their key is the number of that account.
var notifyingPostPath = formatPath(bsky.PostCollection, 1<<21)

// newSyntheticRecord makes a quarter of the posts replies, and a twentieth quotes.
func newSyntheticRecord(did ids.DID, path string) *viewstate.Record {
	random := newRandom(parseAccount(string(did)), parseAccount("at://"+path))
	value := map[string]any{"createdAt": "2023-11-14T22:13:20.000Z"}
	if path == bsky.ProfilePath {
		value["displayName"], value["description"] = "Synthetic Account", strings.Repeat("about ", 15)
	} else if strings.HasPrefix(path, bsky.LikeCollection) {
		value["subject"] = map[string]any{"uri": bsky.FormatURI(formatAccount(parseAccount("at://"+path)), notifyingPostPath), "cid": cid.SumCBOR(nil).String()}
	} else {
		value["$type"], value["text"], value["langs"] = bsky.PostCollection, strings.Repeat("word ", random.IntN(48)), []any{"en"}
		reference := map[string]any{"uri": drawPostURI(random), "cid": cid.SumCBOR(nil).String()}
		if choice := random.IntN(20); choice < 5 {
			value["reply"] = map[string]any{"parent": reference, "root": reference}
		} else if choice == 5 {
			value["embed"] = map[string]any{"$type": bsky.EmbedRecord, "record": reference}
		}
	}
	encoded, err := dagcbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encoding %v: %v", value, err))
	}
	return &viewstate.Record{DID: did, Path: path, CID: cid.SumCBOR(encoded), Value: encoded, SortTime: syntheticEpoch}
}

func countList(query viewstate.Query) int {
	did, path := bsky.SplitURI(query.Key)
	account := parseAccount(string(did))
	if path != "" && path != formatPath(bsky.PostCollection, 0) {
		return account % 3 * int(query.Index+1) % 2
	}
	switch query.Index {
	case bsky.IndexAuthorFeed, bsky.IndexPosts:
		return countFeedItems(account)
	case bsky.IndexFollows:
		return drawLength(account+1, query.Index, 30, 0) + drawLength(account, query.Index, 0, 8_000_000)
	case bsky.IndexLikes, bsky.IndexNotifications:
		return drawLength(account, bsky.IndexLikes, 20, 1_000_000)
	case bsky.IndexReplies:
		return drawLength(account, query.Index, 3, 100_000)
	}
	return 0
}

func countFeedItems(account int) int {
	return 1 + drawLength(account, bsky.IndexAuthorFeed, 20, 100_000)
}

// syntheticList spaces its entries evenly in time. A tenth of an author feed is reposts.
type syntheticList struct {
	account, length      int
	did                  ids.DID
	index                viewstate.IndexID
	newestTime, interval int64
}

func newSyntheticList(account int, index viewstate.IndexID, length int) syntheticList {
	interval := 24 * postInterval / int64(length+1)
	return syntheticList{account, length, formatAccount(account), index, syntheticEpoch - newRandom(account, -1).Int64N(interval), interval}
}

func (l *syntheticList) getEntry(number int) viewstate.Entry {
	entry := viewstate.Entry{Index: l.index}
	entry.Position = viewstate.Position{SortTime: l.newestTime - int64(number)*l.interval, Source: l.did, Path: formatPath(bsky.PostCollection, number)}
	if l.index != bsky.IndexAuthorFeed && l.index != bsky.IndexPosts {
		entry.Source, entry.Path = formatAccount((l.account*31+number+8)%syntheticAccountCount), formatPath(bsky.PostCollection, 1<<20+number)
	} else if l.index == bsky.IndexAuthorFeed && (l.account+number)%10 == 0 {
		entry.Path, entry.Value = formatPath(bsky.RepostCollection, number), append([]byte{byte(bsky.FeedRepost)}, drawPostURI(newRandom(l.account, number))...)
	}
	if l.index == bsky.IndexNotifications {
		entry.Path = formatPath(bsky.LikeCollection, l.account)
	}
	return entry
}

func listByKey(query viewstate.Query) (result viewstate.Result) {
	if query.Index == bsky.IndexLatest { // Its key names no account.
		query.Index, query.Key = bsky.IndexFollows, string(formatAccount(heavyAccount))
	}
	did, _ := bsky.SplitURI(query.Key)
	list, first := newSyntheticList(parseAccount(string(did)), query.Index, countList(query)), 0
	if !query.After.IsZero() && query.After.SortTime <= list.newestTime {
		first = int((list.newestTime-query.After.SortTime)/list.interval) + 1
	}
	for number := first; number < min(list.length, first+query.Limit); number++ {
		entry := list.getEntry(number)
		entry.Key = query.Key
		result.Entries = append(result.Entries, entry)
	}
	result.More = first+query.Limit < list.length
	return result
}

func listBySource(query viewstate.Query) (result viewstate.Result) {
	account, end := parseAccount(string(query.DID)), 0
	switch {
	case query.Path != "":
		end = parseAccount(query.Path)
	case query.Index == bsky.IndexFollows:
		end = drawLength(account, query.Index, float64(syntheticMeanFollows), 100_000)
	case query.Index == bsky.IndexLikes:
		end = drawLength(account, query.Index, 30, 1_000_000)
	}
	for number := end - 1; number >= max(end-query.Limit, 0); number-- {
		random := newRandom(account, number+100)
		entry := viewstate.Entry{Index: query.Index, Position: viewstate.Position{Source: query.DID, Path: formatPath(bsky.FollowCollection, number)}}
		switch {
		case query.Index == bsky.IndexLikes:
			entry.Key = drawPostURI(random)
		case account == heavyAccount:
			entry.Key = string(formatAccount(number))
		default:
			entry.Key = string(formatAccount(drawPopular(random, syntheticAccountCount)))
		}
		result.Entries, result.Cursor = append(result.Entries, entry), entry.Path
	}
	result.More = end > query.Limit
	return result
}

// Follow delivers a batch every five milliseconds.
func (p *syntheticPartition) Follow(ctx context.Context, _ viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	random, ticker := newRandom(0, 0), time.NewTicker(5*time.Millisecond)
	defer ticker.Stop()
	for previous, commitsDue, purgesDue := time.Now(), 0.0, 0.0; ctx.Err() == nil; <-ticker.C {
		elapsed := min(time.Since(previous).Seconds(), 0.1)
		previous = time.Now()
		var changes []viewstate.Change
		for commitsDue += elapsed * float64(p.commitsPerSecond.Load()); commitsDue >= 1; commitsDue-- {
			changes = append(changes, newSyntheticCommit(random, p.offset.Add(1)))
		}
		for purgesDue += elapsed * float64(p.deletesPerSecond.Load()) / 200; purgesDue >= 1; purgesDue-- {
			changes = append(changes, newSyntheticPurge(random, p.offset.Add(1)))
		}
		if err := apply(viewstate.ChangeBatch{Position: p.getPosition(), Changes: changes}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// newSyntheticCommit creates a post, one time in nine, and otherwise a like.
func newSyntheticCommit(random *rand.Rand, offset int64) viewstate.Change {
	account := newSyntheticAccount(random.IntN(syntheticAccountCount))
	account.Rev += ids.TID(offset)
	entry := viewstate.Entry{Index: bsky.IndexLikes, Key: drawPostURI(random)}
	entry.Position = viewstate.Position{SortTime: syntheticEpoch + offset*125, Source: account.DID, Path: formatPath(bsky.LikeCollection, int(1<<30+offset))}
	if random.IntN(9) == 0 {
		entry.Index, entry.Key, entry.Path = bsky.IndexAuthorFeed, string(account.DID), formatPath(bsky.PostCollection, int(1<<30+offset))
	}
	record := viewstate.RecordChange{Record: viewstate.Record{DID: account.DID, Path: entry.Path}}
	if entry.Index == bsky.IndexAuthorFeed {
		record.Record = *newSyntheticRecord(account.DID, entry.Path)
	}
	return viewstate.Change{Offset: offset, Account: account, Records: []viewstate.RecordChange{record}, Entries: []viewstate.EntryChange{{Entry: entry}}}
}

// newSyntheticPurge deletes 200 old posts of a popular account, which is likely to be cached.
func newSyntheticPurge(random *rand.Rand, offset int64) viewstate.Change {
	change := viewstate.Change{Offset: offset, Account: newSyntheticAccount(drawPopular(random, syntheticAccountCount))}
	did := change.Account.DID
	for number := range 200 {
		position := viewstate.Position{SortTime: syntheticEpoch, Source: did, Path: formatPath(bsky.PostCollection, 1<<25+number)}
		change.Records = append(change.Records, viewstate.RecordChange{Record: viewstate.Record{DID: did, Path: position.Path}, Deleted: true})
		for _, index := range []viewstate.IndexID{bsky.IndexAuthorFeed, bsky.IndexPosts} {
			change.Entries = append(change.Entries, viewstate.EntryChange{Entry: viewstate.Entry{Index: index, Key: string(did), Position: position}, Removed: true})
		}
	}
	return change
}
