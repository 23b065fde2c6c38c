package feedindex

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/feedhead"
	"mumble.social/mumble/internal/view/query/accountid"
	"mumble.social/mumble/internal/view/viewstate"
)

// feeds has every entry of each account, in list order. Its slices are immutable.
type feeds map[ids.DID][]viewstate.Entry

func compareEntries(a, b viewstate.Entry) int { return a.Compare(b.Position) }

// modelPartition runs ahead of its change feed. Each of its snapshots waits for a verdict.
type modelPartition struct {
	viewstate.Partition
	mu          sync.Mutex
	feeds       feeds
	position    viewstate.FeedPosition
	undelivered []viewstate.Change
	states      []feeds // After each of those.
	delivered   viewstate.FeedPosition
	verdicts    chan error
}

func (p *modelPartition) Slots() ids.SlotRange { return ids.AllSlots }

func (p *modelPartition) ReadFeedHeads(ctx context.Context, _ viewstate.FeedPosition, visit func([]byte) error) (viewstate.FeedPosition, error) {
	p.mu.Lock()
	state, position := p.feeds, p.position
	p.mu.Unlock()
	for did, entries := range state {
		head := feedhead.NewEmpty(nil)
		for _, entry := range entries {
			head = head.Apply(entry.SortTime, entry.Path, entry.Value, false)
		}
		if len(entries) > 0 {
			_ = visit(feedhead.AppendAccount(nil, did, head)) // The select below reports a cancellation.
		}
	}
	select {
	case err := <-p.verdicts:
		return position, err
	case <-ctx.Done():
		return position, ctx.Err()
	}
}

// model drives an Index, and remembers the feeds of each version that a reader may use.
type model struct {
	t                      *testing.T
	random                 *rand.Rand
	dids                   []ids.DID // Number i is in partition i % len(partitions).
	partitions             []*modelPartition
	accounts               *accountid.Table
	index                  *Index
	versions               map[uint64]feeds
	version, oldestVersion uint64
	now, timeUnit          int64
	checkCount, restCount  int
}

func (m *model) drawEntry(did ids.DID) viewstate.Entry {
	m.now += m.random.Int64N(3) * m.timeUnit
	sortTime := []int64{m.now, m.now, m.now, m.now, m.random.Int64N(m.now + 1), m.now + 20*m.timeUnit, 0}[m.random.IntN(7)]
	drawRecordKey := func() string {
		if m.random.IntN(150) == 0 {
			return fmt.Sprint("key", m.random.Int())
		}
		return ids.TID(m.random.Uint64()).String()
	}
	entry := viewstate.Entry{Index: bsky.IndexAuthorFeed, Key: string(did), Position: viewstate.Position{SortTime: sortTime, Source: did}}
	switch entry.Path = bsky.PostCollection + "/" + drawRecordKey(); m.random.IntN(4) {
	case 0:
		entry.Value = append([]byte{byte(bsky.FeedRepost)}, bsky.FormatURI(m.dids[m.random.IntN(len(m.dids))], entry.Path)...)
		entry.Path = bsky.RepostCollection + "/" + drawRecordKey()
	case 1:
		entry.Value = []byte{byte(bsky.FeedReply | bsky.FeedVideo)}
	}
	return entry
}

// write changes one account, whose number is usually small.
func (m *model) write() {
	number := m.random.IntN(1 + m.random.IntN(len(m.dids)))
	did, p := m.dids[number], m.partitions[number%len(m.partitions)]
	p.mu.Lock()
	defer p.mu.Unlock()
	p.position.Offset += 1 + m.random.Int64N(2)
	change, entries := viewstate.Change{Offset: p.position.Offset, Account: viewstate.Account{DID: did}}, slices.Clone(p.feeds[did])
	change.Entries = append(change.Entries, viewstate.EntryChange{Entry: viewstate.Entry{Index: bsky.IndexLikes, Position: m.drawEntry(did).Position}})
	for range []int{0, 0, 0, 1, 1, 2, len(entries)}[m.random.IntN(7)] {
		if len(entries) > 0 {
			index := m.random.IntN(1 + m.random.IntN(len(entries)))
			change.Entries = append(change.Entries, viewstate.EntryChange{Entry: entries[index], Removed: true})
			entries = slices.Delete(entries, index, index+1)
		}
	}
	for range []int{0, 1, 1, 1, 1, 1, 2, 3, 3, 60}[m.random.IntN(10)] {
		entries = append(entries, m.drawEntry(did))
		change.Entries = append(change.Entries, viewstate.EntryChange{Entry: entries[len(entries)-1]})
	}
	slices.SortFunc(entries, compareEntries)
	p.feeds = maps.Clone(p.feeds)
	p.feeds[did] = entries
	p.undelivered, p.states = append(p.undelivered, change), append(p.states, p.feeds)
}

// deliverBatch keeps pinnedVersion readable.
func (m *model) deliverBatch(partitionIndex int, pinnedVersion uint64) {
	p, state := m.partitions[partitionIndex], maps.Clone(m.versions[m.version])
	count := m.random.IntN(len(p.undelivered) + 1)
	if p.delivered.IsZero() { // A feed starts at the current state.
		p.undelivered, p.states, p.delivered, count = nil, nil, p.position, 0
		maps.Copy(state, p.feeds)
	} else if count > 0 {
		p.delivered.Offset = p.undelivered[count-1].Offset
		maps.Copy(state, p.states[count-1])
	}
	m.version++
	m.versions[m.version] = state
	if m.random.IntN(5) == 0 {
		m.oldestVersion += m.random.Uint64N(pinnedVersion - m.oldestVersion + 1)
	}
	m.index.Apply(partitionIndex, &viewstate.ChangeBatch{Position: p.delivered, Changes: p.undelivered[:count]}, m.version, m.oldestVersion)
	p.undelivered, p.states = p.undelivered[count:], p.states[count:]
}

// listMerged returns limit items of merge, for which it takes the rest of an exhausted head from state.
func (m *model) listMerged(merge *Merge, state feeds, after viewstate.Position, limit int) (merged []viewstate.Entry) {
	var rest []viewstate.Entry
	for len(merged) < limit {
		feed := merge.Peek()
		var next viewstate.Entry
		if feed != nil && len(feed.Items) > 0 {
			next.Position = viewstate.Position{SortTime: feed.Items.SortTime(), Source: m.accounts.GetDID(feed.Account), Path: string(feed.Items.AppendPath(nil))}
			next.Value = feed.Items.AppendRepostedURI([]byte{byte(feed.Items.Flags())})
		}
		switch {
		case feed != nil && len(feed.Items) == 0:
			for _, entry := range state[m.accounts.GetDID(feed.Account)] {
				if entry.SortTime < feed.RestBound && (after.IsZero() || after.Compare(entry.Position) < 0) {
					rest = append(rest, entry)
				}
			}
			slices.SortFunc(rest, compareEntries)
			merge.Advance()
		case len(rest) > 0 && (feed == nil || compareEntries(rest[0], next) < 0):
			merged, rest = append(merged, rest[0]), rest[1:]
			m.restCount++
		case feed == nil:
			return merged
		default:
			merged = append(merged, next)
			m.checkCount++
			merge.Advance()
		}
	}
	return merged
}

func (m *model) checkTimeline() {
	version := m.oldestVersion + m.random.Uint64N(m.version-m.oldestVersion+1)
	snapshot, isComplete := m.index.GetSnapshot(version)
	if !isComplete {
		return
	}
	state, owner, fraction := m.versions[version], m.dids[m.random.IntN(len(m.dids))], m.random.Float64()
	expected := slices.Clone(state[owner])
	var follows []accountid.ID
	for _, did := range m.dids {
		if m.random.Float64() < fraction {
			if follows = append(follows, m.accounts.Intern(did)); did != owner {
				expected = append(expected, state[did]...)
			}
		}
	}
	slices.SortFunc(expected, compareEntries)
	var after viewstate.Position
	if len(expected) > 0 && m.random.IntN(2) == 0 {
		index := m.random.IntN(1 + m.random.IntN(len(expected)))
		after, expected = expected[index].Position, expected[index+1:]
	}
	limit := 1 + m.random.IntN(150)
	var merge Merge
	merge.Start(snapshot, follows, m.accounts.Find(owner), after)
	if m.random.IntN(2) == 0 { // The writer continues during the read.
		m.write()
		m.deliverBatch(m.random.IntN(len(m.partitions)), version)
	}
	actual := m.listMerged(&merge, state, after, limit)
	if expected = expected[:min(limit, len(expected))]; !slices.EqualFunc(actual, expected, func(a, b viewstate.Entry) bool {
		aFlags, aURI := bsky.ParseFeedValue(a.Value)
		bFlags, bURI := bsky.ParseFeedValue(b.Value)
		return a.Position == b.Position && aFlags == bFlags && aURI == bURI
	}) {
		m.t.Fatalf("version %d after %v:\n%v\nexpected:\n%v", version, after, actual, expected)
	}
}

func (m *model) runStep() {
	partitionIndex := m.random.IntN(len(m.partitions))
	switch p, choice := m.partitions[partitionIndex], m.random.IntN(1000); {
	case choice < 450:
		m.write()
	case choice < 750:
		m.deliverBatch(partitionIndex, m.version)
	case choice < 780:
		select {
		case p.verdicts <- []error{nil, nil, errors.New("injected failure")}[m.random.IntN(3)]:
		default:
			time.Sleep(maxRetryDelay)
		}
	case choice < 782:
		p.mu.Lock()
		p.delivered, p.position.FeedID = viewstate.FeedPosition{}, p.position.FeedID+1
		p.mu.Unlock()
		m.index.Reset(partitionIndex)
	default:
		m.checkTimeline()
	}
	synctest.Wait()
}

func TestMergeEqualsASortOfWholeFeedsAtEveryVersion(t *testing.T) {
	checkCount, restCount := 0, 0
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			defer func() {
				if t.Failed() {
					t.Log("seed", seed)
				}
			}()
			m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), accounts: accountid.NewTable(), versions: map[uint64]feeds{0: {}}}
			m.timeUnit = []int64{1, 400_000, 600_000_000}[seed%3]
			for number := range []int{5, 60, 200, 200}[seed%4] {
				if m.dids = append(m.dids, ids.DID(ids.PackedPLC{m.random.Uint64() >> 4, 1}.Append(nil))); number%40 == 3 {
					m.dids[number] = ids.DID(fmt.Sprintf("did:web:user%d.test", number))
				}
			}
			var sources []viewstate.Partition
			for range 1 + m.random.IntN(3) {
				p := &modelPartition{feeds: feeds{}, position: viewstate.FeedPosition{FeedID: 1}, verdicts: make(chan error)}
				m.partitions, sources = append(m.partitions, p), append(sources, p)
			}
			for range len(m.dids) {
				m.write()
			}
			m.index = New(m.accounts, sources, slog.New(slog.DiscardHandler))
			go m.index.Run(t.Context())
			for range 800 {
				m.runStep()
			}
			checkCount, restCount = checkCount+m.checkCount, restCount+m.restCount
		})
	}
	if checkCount < 20_000 || restCount < 2000 {
		t.Errorf("%d items came from the index and %d from feeds, expected at least 20000 and 2000", checkCount, restCount)
	}
}

func TestUnknownAccountIsReportedAtTheVersionsAtWhichItHasNoItems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const did = "did:web:moving.test"
		accounts, p := accountid.NewTable(), &modelPartition{position: viewstate.FeedPosition{FeedID: 1}, verdicts: make(chan error)}
		index := New(accounts, []viewstate.Partition{p}, slog.New(slog.DiscardHandler))
		go index.Run(t.Context())
		index.Apply(0, &viewstate.ChangeBatch{Position: p.position}, 1, 0)
		p.verdicts <- nil
		synctest.Wait()
		post := viewstate.Entry{Index: bsky.IndexAuthorFeed, Position: viewstate.Position{SortTime: 5, Source: did, Path: bsky.PostCollection + "/" + ids.TID(1).String()}}
		steps := []struct {
			isWithheld, expected bool
			entries              []viewstate.EntryChange
		}{{true, true, nil}, {false, false, []viewstate.EntryChange{{Entry: post}}}, {true, false, nil}, {true, true, []viewstate.EntryChange{{Entry: post, Removed: true}}}, {false, false, nil}}
		for number, step := range steps {
			change := viewstate.Change{Account: viewstate.Account{DID: did, Active: true, Withheld: step.isWithheld}, Entries: step.entries}
			index.Apply(0, &viewstate.ChangeBatch{Position: p.position, Changes: []viewstate.Change{change}}, uint64(2+number), 1)
		}
		for number, step := range steps {
			snapshot, isComplete := index.GetSnapshot(uint64(2 + number))
			var merge Merge
			merge.Start(snapshot, []accountid.ID{accounts.Find(did)}, 0, viewstate.Position{})
			if merge.Peek(); !isComplete || merge.HasUnknownEmptyFeed != step.expected {
				t.Errorf("step %d: complete = %t, HasUnknownEmptyFeed = %t, expected %t", number, isComplete, merge.HasUnknownEmptyFeed, step.expected)
			}
		}
	})
}

func TestReplacedHeadsAreReused(t *testing.T) {
	s, head := newStore(), feedhead.NewEmpty(nil)
	for version := uint64(1); version < 10_000; version++ {
		head = head.Apply(int64(version), bsky.PostCollection+"/"+ids.TID(version).String(), nil, false)
		s.replaceHead(1, version, head)
		s.reclaim(version - 1)
	}
	if unitCount := s.endUnit.Load(); unitCount > 20*maxBlockUnits {
		t.Errorf("one account occupies %d units", unitCount)
	}
}
