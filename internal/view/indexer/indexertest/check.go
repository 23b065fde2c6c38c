package indexertest

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// FillFunc answers one query.
type FillFunc func(viewstate.Query) (viewstate.Result, error)

// Check compares every kind of query, with random page sizes, and returns the first difference.
func (m *Model) Check(random *rand.Rand, fill FillFunc) error {
	c := &checker{Model: m, random: random, fillFunc: fill}
	c.checkAccounts()
	for _, repository := range m.Repositories {
		c.checkRecords(repository)
	}
	for id := range viewstate.IndexID(len(m.Indexes)) {
		c.checkLists(id)
		for _, repository := range m.Repositories {
			c.checkSourceEntries(repository, id)
		}
	}
	return c.err
}

// checker keeps the first failure, after which every query has an empty result.
type checker struct {
	*Model
	random   *rand.Rand
	fillFunc FillFunc
	err      error
}

func (c *checker) fill(query viewstate.Query) (result viewstate.Result) {
	if c.err == nil {
		result, c.err = c.fillFunc(query)
	}
	return result
}

func (c *checker) expectEqual(query viewstate.Query, actual, expected any) {
	if c.err == nil && !reflect.DeepEqual(actual, expected) {
		c.err = fmt.Errorf("query %+v:\n  actual %.2000s\nexpected %.2000s", query, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

// choosePageSize returns a limit that takes a few pages for rowCount rows.
func (c *checker) choosePageSize(rowCount int) int {
	return min(1+rowCount/8+c.random.IntN(rowCount+1), viewstate.MaxQueryLimit)
}

func (c *checker) checkAccounts() {
	query := viewstate.Query{Kind: viewstate.QueryAccounts, Limit: c.choosePageSize(len(c.Repositories))}
	var listed []ids.DID
	for hasMore := true; hasMore; {
		result := c.fill(query)
		for _, account := range result.Accounts {
			listed, query.DID = append(listed, account.DID), account.DID
			c.expectEqual(query, c.fill(viewstate.Query{Kind: viewstate.QueryAccount, DID: account.DID}).Account, &account)
			if repository := c.Repositories[account.DID]; repository != nil {
				c.expectEqual(query, account.Visible(), repository.IsActive)
			}
		}
		hasMore = result.More
	}
	c.expectEqual(query, listed, slices.Sorted(maps.Keys(c.Repositories)))
}

func (c *checker) checkRecords(repository *Repository) {
	query := viewstate.Query{Kind: viewstate.QueryPaths, DID: repository.DID, WithValues: true, Limit: c.choosePageSize(len(repository.Records))}
	var listed []viewstate.Record
	for hasMore := true; hasMore; {
		result := c.fill(query)
		listed, query.Path, hasMore = append(listed, result.Records...), result.Cursor, result.More
	}
	c.expectEqual(query, listed, repository.ListRecords())
	for range 4 {
		query := viewstate.Query{Kind: viewstate.QueryRecord, DID: repository.DID, Path: NewPath(c.random, 16)}
		var expected viewstate.Result
		if record, found := repository.Records[query.Path]; found && !record.IsTakenDown {
			expected = viewstate.Result{Found: true, Record: &record}
		}
		c.expectEqual(query, c.fill(query), expected)
	}
}

func selectEntries(entries []viewstate.Entry, keep func(viewstate.Entry) bool) (selected []viewstate.Entry) {
	for _, entry := range entries {
		if keep(entry) {
			selected = append(selected, entry)
		}
	}
	return selected
}

func (c *checker) listKeys(id viewstate.IndexID) (keys []string) {
	if c.Indexes[id].Local {
		for did := range c.Repositories {
			keys = append(keys, string(did))
		}
		return keys
	}
	for number := range tagCount {
		keys = append(keys, formatTag(number))
	}
	return keys
}

func (c *checker) checkLists(id viewstate.IndexID) {
	all := c.listEntries(id)
	for _, key := range c.listKeys(id) {
		expected := selectEntries(all, func(entry viewstate.Entry) bool { return entry.Key == key })
		if query := (viewstate.Query{Kind: viewstate.QueryCount, Index: id, Key: key}); !c.Indexes[id].Uncounted {
			c.expectEqual(query, c.fill(query).Count, int64(len(expected)))
		}
		c.checkCounts(id, key)
		query := viewstate.Query{Kind: viewstate.QueryList, Index: id, Key: key, Limit: c.choosePageSize(len(expected))}
		c.expectEqual(query, c.readList(query), expected)
		if len(all) == 0 {
			continue
		}
		// A cursor may come from another index or another partition.
		query.After = all[c.random.IntN(len(all))].Position
		query.After.Path = NewPath(c.random, 16)
		if source := query.After.Source; c.random.IntN(2) == 0 {
			query.After.Source = source[:len(source)-1] + ids.DID("2mz"[c.random.IntN(3)])
		}
		c.expectEqual(query, c.readList(query), selectEntries(expected, func(entry viewstate.Entry) bool { return query.After.Compare(entry.Position) < 0 }))
	}
}

// checkCounts compares QueryCounts with QueryCount, if every index up to last is counted.
func (c *checker) checkCounts(last viewstate.IndexID, key string) {
	var expected []int64
	for id := range last + 1 {
		if c.Indexes[id].Uncounted {
			return
		}
		expected = append(expected, c.fill(viewstate.Query{Kind: viewstate.QueryCount, Index: id, Key: key}).Count)
	}
	query := viewstate.Query{Kind: viewstate.QueryCounts, Index: last, Key: key}
	actual := make([]int64, len(expected))
	copy(actual, c.fill(query).Counts)
	c.expectEqual(query, actual, expected)
}

func (c *checker) readList(query viewstate.Query) (entries []viewstate.Entry) {
	for {
		result := c.fill(query)
		if entries = append(entries, result.Entries...); !result.More {
			return entries
		}
		query.After = entries[len(entries)-1].Position
	}
}

func (c *checker) checkSourceEntries(repository *Repository, id viewstate.IndexID) {
	expected := c.listSourceEntries(repository, id)
	slices.SortStableFunc(expected, func(a, b viewstate.Entry) int { return cmp.Compare(b.Path, a.Path) })
	query := viewstate.Query{Kind: viewstate.QuerySourceCount, DID: repository.DID, Index: id}
	c.expectEqual(query, c.fill(query).Count, int64(len(expected)))

	query.Kind, query.Limit = viewstate.QuerySourceEntries, c.choosePageSize(len(expected))
	var listed []viewstate.Entry
	for hasMore := true; hasMore; {
		result := c.fill(query)
		listed, query.Path, hasMore = append(listed, result.Entries...), result.Cursor, result.More
	}
	c.expectEqual(query, listed, expected)
	if !c.Indexes[id].Distinct {
		return
	}
	for _, key := range c.listKeys(id) {
		query := viewstate.Query{Kind: viewstate.QueryLookup, DID: repository.DID, Index: id, Key: key}
		matches := selectEntries(expected, func(entry viewstate.Entry) bool { return entry.Key == key })
		c.expectEqual(query, c.fill(query), viewstate.Result{Found: matches != nil, Entries: matches})
	}
}
