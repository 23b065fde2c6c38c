package endpoint

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/fulltext"
	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// These are the parts of the standard endpoints that package apphost builds on.

// MaxPageBytes is the size at which a page ends early.
const MaxPageBytes = maxPageBytes

// ParseCursor is the inverse of AppendCursor. Empty text is the start of the list.
func ParseCursor(text string) (viewstate.Position, error) { return parseCursor(text) }

// VisitItemsFrom is VisitItems for a list that ends before the first item whose SortTime is below minSortTime.
func (c *Call) VisitItemsFrom(merger *cache.Merger, limit int, minSortTime int64, appendItem func(*cache.Item) bool) (last *cache.Item) {
	return c.visitItemsUntil(merger, limit, func(item *cache.Item) bool { return item.SortTime < minSortTime }, appendItem)
}

// servedKeysSeparator ends the ServedKeys at the start of a cursor. No position has it.
const servedKeysSeparator = "!"

// ServedKeys has the fingerprints of the results that a client already has. A cursor keeps the last maxServedResults.
type ServedKeys []uint32

// Contains reports whether key was added.
func (s ServedKeys) Contains(key string) bool {
	return slices.Contains(s, fingerprintPosition(viewstate.Position{Path: key}))
}

// Add appends key.
func (s *ServedKeys) Add(key string) {
	*s = append(*s, fingerprintPosition(viewstate.Position{Path: key}))
}

// CutServedKeys splits a cursor of ClosePage, or empty text.
func CutServedKeys(text string) (_ ServedKeys, position string, err error) {
	served, position, hasServed := strings.Cut(text, servedKeysSeparator)
	if !hasServed {
		return nil, text, nil
	}
	cursor, err := parseRankedCursor(served)
	return cursor.served, position, err
}

// ClosePage closes the open array, adds the cursor that follows last unless that is nil, and closes the response.
func (c *Call) ClosePage(served ServedKeys, last *cache.Item) {
	if c.Append("]"); last != nil && len(served) > 0 {
		prefix := (&rankedCursor{served: served}).String() + servedKeysSeparator
		c.AppendIdentifier(`,"cursor":`, string(AppendCursor([]byte(prefix), last.Position())))
		last = nil
	}
	c.closeResponse(last)
}

// ResolveIdentifier converts a DID or a handle to a DID. It returns "" for an unknown handle.
func (c *Call) ResolveIdentifier(name, text string) (ids.DID, error) {
	return c.resolveIdentifier(name, text)
}

// TextSearch is a search in a Text index.
type TextSearch struct {
	Index viewstate.IndexID
	Query string
	// ListTexts returns the texts from which the terms of a record were extracted, or nil.
	ListTexts func(viewstate.Record) []string
	// FindRecord returns the record at position, if the viewer may see it.
	FindRecord func(position viewstate.Position) (record *viewstate.Record, isShown bool)
}

// SearchTexts returns the matches that the parameters "limit" and "cursor" select, and the next cursor. The
// result is incomplete if it sets Load.
func (c *Call) SearchTexts(search TextSearch) (matches []viewstate.Position, cursor string, err error) {
	if len(search.Query) > maxPostQueryBytes {
		return nil, "", newQueryError("the query has %d bytes, expected at most %d", len(search.Query), maxPostQueryBytes)
	}
	filter := &postFilter{call: c}
	for _, clause := range fulltext.ParseQuery(search.Query) {
		var conditions []condition
		for _, word := range clause.Alternatives {
			if phrase := fulltext.Tokenize(word.Text); len(phrase) > 0 {
				conditions = append(conditions, condition{phrase: phrase})
			}
		}
		filter.addClause(conditions, clause.IsNegated)
	}
	tier := resultTier{index: search.Index, search: filter.planSearch()}
	if filter.err != nil {
		return nil, "", filter.err
	} else if len(tier.search.Clauses) == 0 {
		return nil, "", newQueryError("the search needs a word that is not an exclusion")
	}
	tier.evaluate = func(position viewstate.Position) (_ int64, isMatch bool) {
		record, isShown := search.FindRecord(position)
		return 0, isShown && record.SortTime == position.SortTime && filter.matches(nil, search.ListTexts(*record))
	}
	page, err := c.parseRankedPage(defaultPageLength, func(position viewstate.Position) { matches = append(matches, position) })
	if err == nil && c.appendRanked(page, []resultTier{tier}) {
		cursor = page.cursor.String()
	}
	return matches, cursor, err
}
