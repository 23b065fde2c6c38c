package endpoint

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"mumble.social/mumble/internal/view/query/cache"
	"mumble.social/mumble/internal/view/viewstate"
)

// A search ranks one window of candidates at a time. Scores change between pages, so the cursor
// names the results that the client already has, and no page repeats or skips one.

const (
	// rankedWindowLength is the number of candidates that are ranked together.
	rankedWindowLength = 250
	// maxWindowsPerPage ends a page early, with a cursor, if few candidates match.
	maxWindowsPerPage = 8
	// maxServedResults leaves room for results that newer candidates have pushed out of their window.
	maxServedResults = 2 * rankedWindowLength
	fingerprintBytes = 4
)

// resultTier is a part of the results of a search, which precedes those of later tiers.
type resultTier struct {
	index  viewstate.IndexID
	search viewstate.Search
	start  viewstate.Position // Exclusive.
	// isRanked is false if all scores are equal, so that a window need not exceed the page.
	isRanked bool
	// evaluate checks a candidate against the cache's state. A higher score is listed first.
	evaluate func(viewstate.Position) (score int64, isMatch bool)
	// unindexed, unless it is zero, is a candidate that the index may lack.
	unindexed viewstate.Position
}

// rankedCursor follows all results up to after in its tier, and those whose fingerprints are in served.
type rankedCursor struct {
	tier   int
	after  viewstate.Position
	served []uint32
}

func fingerprintPosition(position viewstate.Position) uint32 {
	return uint32(xxhash.Sum64String(string(position.Source) + position.Path))
}

func parseRankedCursor(text string) (cursor rankedCursor, err error) {
	if text == "" {
		return cursor, nil
	}
	fields := strings.SplitN(text, cursorSeparator, 3)
	if len(fields) < 3 {
		return cursor, NewCursorError(text)
	}
	tier, tierErr := strconv.ParseUint(fields[0], 10, 8)
	served, servedErr := base64.RawURLEncoding.DecodeString(fields[1])
	cursor.after, err = parseCursor(fields[2])
	if cmp.Or(err, tierErr, servedErr) != nil || len(served)%fingerprintBytes != 0 || len(served) > maxServedResults*fingerprintBytes {
		return cursor, NewCursorError(text)
	}
	cursor.tier = int(tier)
	for fingerprint := range slices.Chunk(served, fingerprintBytes) {
		cursor.served = append(cursor.served, binary.BigEndian.Uint32(fingerprint))
	}
	return cursor, nil
}

func (r *rankedCursor) String() string {
	var served []byte
	for _, fingerprint := range r.served[max(0, len(r.served)-maxServedResults):] {
		served = binary.BigEndian.AppendUint32(served, fingerprint)
	}
	text := strconv.Itoa(r.tier) + cursorSeparator + base64.RawURLEncoding.EncodeToString(served) + cursorSeparator
	if r.after.IsZero() {
		return text
	}
	return string(AppendCursor([]byte(text), r.after))
}

// rankedPage is the state of one page of a search.
type rankedPage struct {
	cursor         rankedCursor
	remainingCount int
	appendResult   func(viewstate.Position)
}

func (c *Call) parseRankedPage(defaultLimit int64, appendResult func(viewstate.Position)) (*rankedPage, error) {
	limit, limitErr := c.Params.getInteger("limit", defaultLimit, 1, maxPageLength)
	cursor, cursorErr := parseRankedCursor(c.Params.Get("cursor"))
	return &rankedPage{cursor, limit, appendResult}, cmp.Or(limitErr, cursorErr)
}

// appendRanked appends the results of page to an open array, and reports whether more may follow.
//
// Each window takes further assemblies, which would all evaluate the earlier windows again. So a first pass, which appends nothing,
// uses their last matches to find the window to load. Only the second pass, which reuses nothing of an earlier assembly, produces results.
func (c *Call) appendRanked(page *rankedPage, tiers []resultTier) (hasMore bool) {
	var evaluated []*candidateWindow // In this assembly.
	plan := rankedPage{cursor: page.cursor, remainingCount: page.remainingCount, appendResult: func(viewstate.Position) {}}
	plan.cursor.served = slices.Clone(plan.cursor.served)
	for _, pass := range [...]*rankedPage{&plan, page} {
		cursor, unrankedLength := &pass.cursor, pass.remainingCount+1
		for windowCount := 0; windowCount < maxWindowsPerPage && pass.remainingCount > 0 && cursor.tier < len(tiers) && !c.isPageFull(); windowCount++ {
			tier := &tiers[cursor.tier]
			query := viewstate.Query{Kind: viewstate.QuerySearch, Index: tier.index, Key: tier.search.FormatKey(), After: cmp.Or(cursor.after, tier.start), Limit: rankedWindowLength}
			if !tier.isRanked {
				query.Limit = min(unrankedLength<<(2*windowCount), rankedWindowLength)
			}
			window, isLoaded := c.findWindow(windowKey{cursor.tier, query}, tier)
			if !isLoaded {
				return false
			}
			if !window.isEvaluated || pass == page && !slices.Contains(evaluated, window) {
				matches := rankCandidates(window.Positions, func(position viewstate.Position) (score int64, isMatch bool) {
					if c.isRevealed(position.Source) {
						return 0, false
					}
					return tier.evaluate(position)
				})
				if c.Reader.HasMissed() {
					return false
				}
				window.lastMatches, window.isEvaluated, evaluated = matches, true, append(evaluated, window)
			}
			pass.serveMatches(window.Candidates, window.lastMatches, c.isPageFull)
		}
	}
	return page.cursor.tier < len(tiers)
}

// finishRankedPage is FinishPage for a search.
func (c *Call) finishRankedPage(page *rankedPage, tiers []resultTier) {
	c.closeRankedPage(page, c.appendRanked(page, tiers))
}

func (c *Call) closeRankedPage(page *rankedPage, hasMore bool) {
	if c.Append("]"); hasMore {
		c.AppendIdentifier(`,"cursor":`, page.cursor.String())
	}
	c.Append("}")
}

type rankedMatch struct {
	index int // In the window.
	score int64
}

// rankCandidates returns the matches among positions, the best first.
func rankCandidates(positions []viewstate.Position, evaluate func(viewstate.Position) (score int64, isMatch bool)) (matches []rankedMatch) {
	for index, position := range positions {
		if score, isMatch := evaluate(position); isMatch {
			matches = append(matches, rankedMatch{index, score})
		}
	}
	slices.SortStableFunc(matches, func(a, b rankedMatch) int { return cmp.Compare(b.score, a.score) })
	return matches
}

func (p *rankedPage) serveResult(position viewstate.Position) {
	p.appendResult(position)
	p.cursor.served = append(p.cursor.served, fingerprintPosition(position))
	p.remainingCount--
}

// serveMatches appends the first matches that have not been served, and moves the cursor to the first one that remains.
func (p *rankedPage) serveMatches(window cache.Candidates, matches []rankedMatch, isPageFull func() bool) {
	cursor, finishedCount, earlier := &p.cursor, len(window.Positions), p.cursor.served
	for _, match := range matches {
		if slices.Contains(earlier, fingerprintPosition(window.Positions[match.index])) {
			continue
		}
		if p.remainingCount > 0 && !isPageFull() {
			p.serveResult(window.Positions[match.index])
		} else {
			finishedCount = min(finishedCount, match.index)
		}
	}
	if finishedCount == len(window.Positions) && !window.HasMore {
		cursor.tier, cursor.after, cursor.served = cursor.tier+1, viewstate.Position{}, nil
		return
	}
	if cursor.after.IsZero() { // Later pages then omit the records that are newer than the first page.
		cursor.after = cache.GetPositionBefore(window.Positions[0].SortTime + 1)
	}
	for _, cursor.after = range window.Positions[:finishedCount] {
		if index := slices.Index(cursor.served, fingerprintPosition(cursor.after)); index >= 0 {
			cursor.served = slices.Delete(cursor.served, index, index+1)
		}
	}
}

// FinishRanking is FinishPage for keys, in their order. appendResult reports whether it has appended one. cursorText is empty, or
// what followed cursorPrefix in the cursor of the previous page. It names the served keys, so keys may differ between pages.
func (c *Call) FinishRanking(keys []string, limit int, cursorPrefix, cursorText string, appendResult func(key string) bool) error {
	cursor, err := parseRankedCursor(cursorText)
	if err != nil {
		return err
	}
	hasMore := false
	for _, key := range keys {
		fingerprint := fingerprintPosition(viewstate.Position{Path: key})
		if slices.Contains(cursor.served, fingerprint) || len(cursor.served) == maxServedResults {
			continue
		}
		if hasMore = limit == 0 || c.isPageFull(); hasMore {
			break
		}
		if cursor.served = append(cursor.served, fingerprint); appendResult(key) {
			limit--
		}
	}
	if c.Append("]"); hasMore {
		c.AppendIdentifier(`,"cursor":`, cursorPrefix+cursor.String())
	}
	c.Append("}")
	return nil
}
