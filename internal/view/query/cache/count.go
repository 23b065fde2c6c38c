package cache

import (
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// countCell holds the result of a QueryCount or a QuerySourceCount.
type countCell struct {
	subject   string // The key, or the source's DID.
	count     int64
	index     viewstate.IndexID
	bySource  bool
	isPartial bool
}

// Count returns the length of the list of key in index, or zero on a miss. It fails the read if a
// partition did not answer.
func (r *Reader) Count(index viewstate.IndexID, key string) int64 {
	count, isKnown := r.OptionalCount(index, key)
	if !isKnown {
		r.FailForPartialCell()
	}
	return count
}

// OptionalCount is Count for a caller that can do without the result.
func (r *Reader) OptionalCount(index viewstate.IndexID, key string) (count int64, isKnown bool) {
	r.unknown.mayOmitCounts = r.unknown.mayOmitCounts || r.lacksEntries(index, key)
	return r.getCount(HashString(key).derive(roleCount, index), countCell{subject: key, index: index})
}

// SourceCount returns the number of entries of source in index, or zero on a miss.
func (r *Reader) SourceCount(index viewstate.IndexID, source ids.DID) int64 {
	count, _ := r.getCount(HashDID(source).derive(roleSourceCount, index), countCell{subject: string(source), index: index, bySource: true})
	return count
}

func (r *Reader) getCount(key Key, template countCell) (count int64, isKnown bool) {
	if cell := find[countCell](r, key); cell != nil {
		return cell.count, !cell.isPartial
	}
	r.addMiss(key, new(template))
	return 0, true
}

func (c *countCell) omitResult(*viewstate.Query) bool {
	c.isPartial = !c.bySource
	return c.isPartial
}

func (c *countCell) kind() kind { return kindCount }

func (c *countCell) clone() cell { return new(*c) }

func (c *countCell) planQueries(plan *planner) {
	if c.bySource {
		source := ids.DID(c.subject)
		plan.queryOwner(source, viewstate.Query{Kind: viewstate.QuerySourceCount, Index: c.index, DID: source})
		return
	}
	plan.queryKey(viewstate.Query{Kind: viewstate.QueryCount, Index: c.index, Key: c.subject})
}

func (c *countCell) loadResult(_ *viewstate.Query, result *viewstate.Result) { c.count += result.Count }

func (c *countCell) applyEvent(event event) { c.count += getCountDelta(event.entry) }

// lookupCell holds the result of a QueryLookup.
type lookupCell struct {
	path   string // Empty if the source has no entry for the key.
	source ids.DID
	key    string
	index  viewstate.IndexID
}

// Lookup returns the path of the entry of source for key in a Distinct index. It returns ""
// if there is none, and on a miss.
func (r *Reader) Lookup(index viewstate.IndexID, key string, source ids.DID) string {
	cellKey := HashDID(source).combine(HashString(key)).derive(roleLookup, index)
	if cell := find[lookupCell](r, cellKey); cell != nil {
		return cell.path
	}
	r.addMiss(cellKey, &lookupCell{source: source, key: key, index: index})
	return ""
}

func (c *lookupCell) kind() kind { return kindLookup }

func (c *lookupCell) clone() cell { return new(*c) }

func (c *lookupCell) planQueries(plan *planner) {
	plan.queryOwner(c.source, viewstate.Query{Kind: viewstate.QueryLookup, Index: c.index, Key: c.key, DID: c.source})
}

func (c *lookupCell) loadResult(_ *viewstate.Query, result *viewstate.Result) {
	if result.Found {
		c.path = result.Entries[0].Path
	}
}

func (c *lookupCell) applyEvent(event event) {
	switch path := event.entry.Path; {
	case !event.entry.Removed:
		c.path = path
	case path == c.path:
		c.path = ""
	}
}
