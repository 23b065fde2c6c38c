package querytest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"mumble.social/mumble/internal/view/viewstate"
)

// Fill implements viewstate.Partition.
func (p *Partition) Fill(ctx context.Context, minPosition viewstate.FeedPosition, queries []viewstate.Query) (viewstate.FillResponse, error) {
	if p.RefusesFills.Load() {
		return viewstate.FillResponse{}, viewstate.ErrOverloaded
	}
	response, hook, err := p.readSnapshot(minPosition, queries, viewstate.PrefersEarliestState(ctx) && !p.RetainsNoStates.Load())
	var recordBytes int64
	for _, result := range response.Results {
		if result.Record != nil {
			recordBytes += int64(len(result.Record.Value))
		}
	}
	if recordBytes > viewstate.GetMaxFillBytes(ctx) {
		return viewstate.FillResponse{}, viewstate.ErrResponseTooLarge
	}
	if err == nil && hook != nil {
		hook(queries)
	}
	return response, err
}

func (p *Partition) readSnapshot(minPosition viewstate.FeedPosition, queries []viewstate.Query, isEarliest bool) (viewstate.FillResponse, func([]viewstate.Query), error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	response := viewstate.FillResponse{Position: p.getPosition()}
	if p.failure != nil {
		return response, nil, p.failure
	}
	if !minPosition.IsZero() && minPosition.FeedID != p.feedID {
		return response, nil, viewstate.ErrFeedReset
	}
	state, rowCount := p, 0
	if isEarliest && !minPosition.IsZero() {
		state = p.selectRetainedState(minPosition.Offset)
		response.Position.Offset = state.offset
	}
	for _, query := range queries {
		rowCount += query.RowCount()
		if err := p.validateQuery(query); err != nil {
			return response, nil, err
		}
		result := state.answerQuery(query)
		if query.AllowsDeferral && (len(result.Entries) > 0 || result.Count != 0 || slices.ContainsFunc(result.Counts, func(count int64) bool { return count != 0 })) {
			result = viewstate.Result{More: true}
		}
		result.IsUnconfirmed = p.isUnconfirmed(query, result)
		response.Results = append(response.Results, result)
	}
	if len(queries) > viewstate.MaxFillQueries || rowCount > viewstate.MaxFillRows {
		return response, nil, fmt.Errorf("%w: %d queries for %d rows", viewstate.ErrInvalidQuery, len(queries), rowCount)
	}
	return response, p.hooks.AfterFill, nil
}

// selectRetainedState returns the earliest copy at or after minOffset. It also retains the current state.
func (p *Partition) selectRetainedState(minOffset int64) *Partition {
	p.retained = slices.DeleteFunc(p.retained, func(state *Partition) bool { return state.offset < minOffset })
	if offset, last := p.getPosition().Offset, len(p.retained)-1; last < 0 || p.retained[last].offset < offset {
		p.retained = append(p.retained, &Partition{indexes: p.indexes, repositories: maps.Clone(p.repositories), counts: maps.Clone(p.counts), sources: p.sources, offset: offset})
	}
	return p.retained[0]
}

func (p *Partition) isUnconfirmed(query viewstate.Query, result viewstate.Result) bool {
	if result.Account != nil {
		return slices.Contains(p.unconfirmed, result.Account.DID)
	}
	return (query.Kind == viewstate.QueryAccount && slices.Contains(p.unconfirmed, query.DID)) || (query.Kind == viewstate.QueryHandle && len(p.unconfirmed) > 0)
}

func (p *Partition) validateQuery(query viewstate.Query) error {
	if query.Kind == viewstate.QuerySearch {
		_, err := viewstate.ParseSearch(query.Key)
		return err
	}
	definition := p.indexes[query.Index]
	isMisrouted := query.DID != "" && !p.slots.Contains(query.DID.Slot())
	isUnsupported := (query.Kind == viewstate.QueryCount && definition.Uncounted) || (query.Kind == viewstate.QueryList && definition.Unlisted) ||
		(query.Kind == viewstate.QueryLookup && !definition.Distinct)
	if isMisrouted || isUnsupported || query.Limit > viewstate.MaxQueryLimit || query.Kind == viewstate.QueryAccounts {
		return fmt.Errorf("%w: %+v", viewstate.ErrInvalidQuery, query)
	}
	return nil
}

func (p *Partition) answerQuery(query viewstate.Query) viewstate.Result {
	switch query.Kind {
	case viewstate.QueryHandle:
		for _, stored := range p.repositories {
			if account := stored.account; account.Handle == query.Key {
				return viewstate.Result{Found: true, Account: &account}
			}
		}
	case viewstate.QueryList, viewstate.QueryCount:
		return p.answerKeyQuery(query)
	case viewstate.QuerySearch:
		return p.answerSearch(query)
	case viewstate.QueryCounts:
		var result viewstate.Result
		for index := range query.Index + 1 {
			result.Counts = append(result.Counts, p.counts[entryID{index: index, key: query.Key}])
		}
		return result
	default:
		if stored := p.repositories[query.DID]; stored != nil {
			return stored.answerQuery(query)
		}
	}
	return viewstate.Result{}
}

func (p *Partition) answerKeyQuery(query viewstate.Query) viewstate.Result {
	var entries []viewstate.Entry
	for did := range p.sources[entryID{index: query.Index, key: query.Key}] {
		stored := p.repositories[did]
		if stored == nil { // The account is newer than this retained state.
			continue
		}
		entries = append(entries, stored.selectEntries(query.Index, func(entry viewstate.Entry) bool {
			return entry.Key == query.Key && (query.After.IsZero() || query.After.Compare(entry.Position) < 0)
		})...)
	}
	if query.Kind == viewstate.QueryCount {
		return viewstate.Result{Count: int64(len(entries))}
	}
	return newEntryPage(entries, query)
}

func newEntryPage(entries []viewstate.Entry, query viewstate.Query) viewstate.Result {
	slices.SortFunc(entries, func(a, b viewstate.Entry) int { return a.Compare(b.Position) })
	return viewstate.Result{Entries: entries[:min(len(entries), query.Limit)], More: len(entries) > query.Limit}
}

func (r *repository) selectEntries(index viewstate.IndexID, isSelected func(viewstate.Entry) bool) []viewstate.Entry {
	var entries []viewstate.Entry
	for id, entry := range r.entries {
		if id.index == index && isSelected(entry) {
			entries = append(entries, entry)
		}
	}
	return entries
}

func (r *repository) answerQuery(query viewstate.Query) (result viewstate.Result) {
	switch query.Kind {
	case viewstate.QueryAccount:
		result.Found, result.Account = true, new(r.account)
	case viewstate.QueryRecord:
		if record, isFound := r.records[query.Path]; isFound {
			result.Found, result.Record = true, &record
		}
	case viewstate.QueryLookup:
		result.Entries = r.selectEntries(query.Index, func(entry viewstate.Entry) bool { return entry.Key == query.Key })
		result.Found = len(result.Entries) > 0
	case viewstate.QuerySourceCount:
		result.Count = int64(len(r.selectEntries(query.Index, func(viewstate.Entry) bool { return true })))
	case viewstate.QuerySourceEntries:
		if query.AllowsEdges {
			return r.answerWithEdges(query)
		}
		entries := r.selectEntries(query.Index, func(entry viewstate.Entry) bool { return query.Path == "" || entry.Path < query.Path })
		slices.SortFunc(entries, func(a, b viewstate.Entry) int { return cmp.Compare(b.Path, a.Path) })
		if result.More = len(entries) > query.Limit; result.More {
			entries, result.Cursor = entries[:query.Limit], entries[query.Limit-1].Path
		}
		result.Entries = entries
	case viewstate.QueryPaths:
		for _, path := range slices.Sorted(maps.Keys(r.records)) {
			if path > query.Path {
				result.Records = append(result.Records, r.records[path])
			}
		}
		if result.More = len(result.Records) > query.Limit; result.More {
			result.Records, result.Cursor = result.Records[:query.Limit], result.Records[query.Limit-1].Path
		}
	}
	return result
}
