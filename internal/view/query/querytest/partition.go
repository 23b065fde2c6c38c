// Package querytest provides an in-memory viewstate.Partition for tests of the query tier and of
// apps. It favors being obviously right over being fast, and lets a test delay fills, pause the
// change feed and make the partition fail. A Partition is safe for concurrent use.
package querytest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// Write creates or updates a record or, with a nil Value, deletes it.
type Write struct {
	Path     string
	Value    []byte
	SortTime int64 // Ignored in an update.
	// IsTakedown makes a deletion carry the record in the change feed.
	IsTakedown bool
}

// Hooks replace parts of a partition's behavior. All are optional, and run without its lock.
type Hooks struct {
	// AfterFill runs between reading a fill's snapshot and returning it.
	AfterFill func(queries []viewstate.Query)
	// AfterListFilter runs between building a filter of lists and sending it.
	AfterListFilter func()
	// BeforeBarrier can apply the identity changes that a barrier discovers, or fail it.
	BeforeBarrier func() error
}

type repository struct {
	account viewstate.Account
	records map[string]viewstate.Record
	entries map[entryID]viewstate.Entry
}

type entryID struct {
	index     viewstate.IndexID
	key, path string
}

// Partition implements viewstate.Partition.
type Partition struct {
	// HasPartialCounts is reported in each batch of the feed.
	HasPartialCounts atomic.Bool
	// WithheldKeys, if set, is reported in each batch in place of HasUnknownAccounts.
	WithheldKeys atomic.Pointer[viewstate.KeySet]
	// RefusesFills fails every fill while the feed continues, as an overloaded indexer does.
	RefusesFills atomic.Bool
	// SendsListFilter lets a query node skip the partition for lists that it does not have.
	SendsListFilter atomic.Bool
	// RetainsNoStates makes every fill use the current state, as an indexer of an earlier release does.
	RetainsNoStates atomic.Bool

	slots   ids.SlotRange
	indexes []viewstate.Index

	mu           sync.Mutex
	repositories map[ids.DID]*repository
	counts       map[entryID]int64 // By index and key.
	feedID       uint64
	changes      []viewstate.Change // The change at index i has offset i+1.
	changed      chan struct{}      // Closed and replaced whenever a follower may have work.
	isFeedPaused bool
	failure      error
	hooks        Hooks
	unconfirmed  []ids.DID
	withheld     []ids.DID // The accounts that are stored and IsUnknown.
	announced    []ids.DID
	// deliveredOffsets has what each call of Follow has applied.
	deliveredOffsets map[*viewstate.FeedPosition]int64
	// sources has, by index and key, every account that has ever had an entry. Retained states share it.
	sources map[entryID]map[ids.DID]bool
	// retained are copies from earlier fills, oldest first.
	retained []*Partition
	offset   int64 // Of such a copy.
}

// NewPartition returns an empty partition.
func NewPartition(slots ids.SlotRange, indexes []viewstate.Index) *Partition {
	return &Partition{slots: slots, indexes: indexes, repositories: make(map[ids.DID]*repository), counts: make(map[entryID]int64), sources: make(map[entryID]map[ids.DID]bool), deliveredOffsets: make(map[*viewstate.FeedPosition]int64), feedID: 1, changed: make(chan struct{})}
}

func (p *Partition) update(modify func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	modify()
	close(p.changed)
	p.changed = make(chan struct{})
}

// SetHooks replaces the hooks.
func (p *Partition) SetHooks(hooks Hooks) { p.update(func() { p.hooks = hooks }) }

// SetFeedPaused stops or resumes the delivery of changes. Heartbeats continue.
func (p *Partition) SetFeedPaused(isPaused bool) { p.update(func() { p.isFeedPaused = isPaused }) }

// SetFailure makes every call return err, until it is set to nil.
func (p *Partition) SetFailure(err error) { p.update(func() { p.failure = err }) }

// SetUnconfirmed replaces the set of unconfirmed accounts.
func (p *Partition) SetUnconfirmed(dids ...ids.DID) {
	p.update(func() { p.unconfirmed, p.retained = dids, nil })
}

// SetAnnounced replaces the set of accounts that only the directory has.
func (p *Partition) SetAnnounced(dids ...ids.DID) { p.update(func() { p.announced = dids }) }

// ResetFeed makes every earlier position invalid.
func (p *Partition) ResetFeed() {
	p.update(func() { p.feedID, p.changes, p.retained = p.feedID+1, nil, nil })
}

// Apply atomically replaces an account and applies writes to its records.
func (p *Partition) Apply(account viewstate.Account, writes ...Write) {
	p.update(func() {
		stored := &repository{records: make(map[string]viewstate.Record)}
		if previous := p.repositories[account.DID]; previous != nil { // Retained states share it.
			*stored = repository{previous.account, maps.Clone(previous.records), previous.entries}
		}
		p.repositories[account.DID] = stored
		change := viewstate.Change{Offset: int64(len(p.changes) + 1), Account: account}
		if stored.account.Handle != account.Handle {
			change.PreviousHandle = stored.account.Handle
		}
		change.HasSameIdentity = stored.account.DID != "" && account.WithIdentityOf(&stored.account) == account
		change.IsRevealed = stored.account.DID != "" && !stored.account.Visible() && account.Visible()
		stored.account = account
		if p.withheld = slices.DeleteFunc(p.withheld, func(did ids.DID) bool { return did == account.DID }); account.IsUnknown() {
			p.withheld = append(p.withheld, account.DID)
		}
		for _, write := range writes {
			change.Records = append(change.Records, stored.applyWrite(write))
		}
		previous := stored.entries
		stored.entries = p.extractEntries(stored)
		change.Entries = append(subtractEntries(previous, stored.entries, true), subtractEntries(stored.entries, previous, false)...)
		for id := range previous {
			p.counts[entryID{index: id.index, key: id.key}]--
		}
		for id := range stored.entries {
			list := entryID{index: id.index, key: id.key}
			if p.counts[list]++; p.sources[list] == nil {
				p.sources[list] = make(map[ids.DID]bool)
			}
			p.sources[list][account.DID] = true
		}
		p.changes = append(p.changes, change)
	})
}

func (r *repository) applyWrite(write Write) viewstate.RecordChange {
	record := viewstate.Record{DID: r.account.DID, Path: write.Path}
	if write.Value == nil {
		if write.IsTakedown {
			record = r.records[write.Path]
			record.IsTakenDown = true
		}
		delete(r.records, write.Path)
		return viewstate.RecordChange{Record: record, Deleted: true}
	}
	record.CID, record.Value, record.SortTime = cid.SumCBOR(write.Value), write.Value, write.SortTime
	previous, isUpdate := r.records[write.Path]
	if isUpdate {
		record.SortTime = previous.SortTime
	}
	r.records[write.Path] = record
	return viewstate.RecordChange{Record: record, IsUpdate: isUpdate}
}

func (p *Partition) extractEntries(stored *repository) map[entryID]viewstate.Entry {
	entries := make(map[entryID]viewstate.Entry)

	isTaken := make(map[entryID]bool)
	for _, path := range slices.Sorted(maps.Keys(stored.records)) {
		record := stored.records[path]
		for index, definition := range p.indexes {
			if definition.Text || (!stored.account.Active || stored.account.SyncState == viewstate.AwaitingHost) && !definition.IncludesHidden || !slices.Contains(definition.Collections, record.Collection()) {
				continue
			}
			definition.Extract(record, func(key string, value []byte) {
				id := entryID{viewstate.IndexID(index), key, path}
				slot := id
				if definition.Distinct {
					slot.path = ""
				}
				if definition.DistinctByValue {
					slot.path = string(value)
				}
				if !isTaken[slot] {
					isTaken[slot] = true
					entries[id] = viewstate.Entry{Index: id.index, Key: key, Position: definition.GetPosition(record), Value: slices.Clone(value)}
				}
			})
		}
	}
	return entries
}

func subtractEntries(from, other map[entryID]viewstate.Entry, isRemoved bool) []viewstate.EntryChange {
	var changes []viewstate.EntryChange
	for id, entry := range from {
		if same, exists := other[id]; !exists || same.Position != entry.Position || string(same.Value) != string(entry.Value) {
			changes = append(changes, viewstate.EntryChange{Entry: entry, Removed: isRemoved})
		}
	}
	return changes
}

// Slots implements viewstate.Partition.
func (p *Partition) Slots() ids.SlotRange { return p.slots }

func (p *Partition) getPosition() viewstate.FeedPosition {
	return viewstate.FeedPosition{FeedID: p.feedID, Offset: int64(len(p.changes))}
}

// Follow implements viewstate.Partition.
func (p *Partition) Follow(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	defer p.update(func() { delete(p.deliveredOffsets, &after) })
	for {
		batch, changed, err := p.readBatch(&after)
		if err == nil {
			err = apply(batch)
		}
		if err != nil {
			return err
		}
		p.mu.Lock()
		after, p.deliveredOffsets[&after] = batch.Position, batch.Position.Offset
		p.mu.Unlock()
		select {
		case <-changed:
		case <-time.After(viewstate.HeartbeatInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// waitForFollowers returns once every follower has applied the changes so far, unless the feed is paused or has failed.
func (p *Partition) waitForFollowers() {
	p.mu.Lock()
	defer p.mu.Unlock()
	end := p.getPosition()
	isBehind := func(offset int64) bool { return offset < end.Offset }
	for !p.isFeedPaused && p.failure == nil && p.feedID == end.FeedID && slices.ContainsFunc(slices.Collect(maps.Values(p.deliveredOffsets)), isBehind) {
		p.mu.Unlock()
		time.Sleep(50 * time.Microsecond)
		p.mu.Lock()
	}
}

// FollowBriefly implements viewstate.BriefFollower.
func (p *Partition) FollowBriefly(ctx context.Context, after viewstate.FeedPosition, apply func(viewstate.ChangeBatch) error) error {
	return p.Follow(ctx, after, func(batch viewstate.ChangeBatch) error {
		batch.Changes = slices.Clone(batch.Changes)
		for index := range batch.Changes {
			if change := &batch.Changes[index]; change.HasSameIdentity {
				change.Account = change.Account.WithIdentityOf(new(viewstate.Account))
			}
		}
		return apply(batch)
	})
}

func (p *Partition) readBatch(follower *viewstate.FeedPosition) (viewstate.ChangeBatch, <-chan struct{}, error) {
	after := *follower
	p.mu.Lock()
	defer p.mu.Unlock()
	p.deliveredOffsets[follower] = after.Offset
	batch := viewstate.ChangeBatch{Position: p.getPosition(), IdentityAge: time.Millisecond}
	batch.HasUnknownAccounts, batch.HasPartialCounts = len(p.unconfirmed) > 0 || len(p.withheld) > 0, p.HasPartialCounts.Load()
	if batch.WithheldKeys = p.WithheldKeys.Load(); batch.WithheldKeys != nil {
		batch.HasUnknownAccounts = false
	}
	switch {
	case p.failure != nil:
		return batch, nil, p.failure
	case after.IsZero():
	case after.FeedID != p.feedID:
		return batch, nil, viewstate.ErrFeedReset
	case p.isFeedPaused:
		batch.Position = after
	default:
		batch.Changes = p.changes[after.Offset:]
	}
	return batch, p.changed, nil
}

// Barrier implements viewstate.Partition.
func (p *Partition) Barrier(context.Context, []ids.DID) (viewstate.FeedPosition, error) {
	p.mu.Lock()
	hook := p.hooks.BeforeBarrier
	p.mu.Unlock()
	if hook != nil {
		if err := hook(); err != nil {
			return viewstate.FeedPosition{}, err
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.getPosition(), p.failure
}

// Status implements viewstate.Partition.
func (p *Partition) Status(_ context.Context, did ids.DID) (viewstate.RepoStatus, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if stored := p.repositories[did]; stored != nil {
		return viewstate.RepoStatus{Found: true, Account: stored.account}, p.failure
	}
	return viewstate.RepoStatus{HasIdentity: slices.Contains(p.announced, did)}, p.failure
}

// RequestRepair implements viewstate.Partition. It fails, because the partition has no hosts.
func (p *Partition) RequestRepair(_ context.Context, did ids.DID) error {
	return fmt.Errorf("%w: an in-memory partition cannot repair %s", viewstate.ErrInvalidQuery, did)
}
