package apphost

import (
	"slices"

	"mumble.social/mumble/app"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/fulltext"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxSearchedWords is the number of words of a record that a Text index has.
const maxSearchedWords = 2048

// hostedIndex is an index of an app, with its position in the view's schema.
type hostedIndex struct {
	app.Index
	id viewstate.IndexID
}

// order says how the sort keys of an app map to viewstate.Position.SortTime, by which every list descends.
type order uint8

const (
	byTime order = iota
	byAscendingKey
	byDescendingKey
	byRecordKey // That of app.FollowsOf.
)

func getOrder(index *app.Index) order {
	switch {
	case index.SortKey == nil:
		return byTime
	case index.Descending:
		return byDescendingKey
	}
	return byAscendingKey
}

// encodeKey returns a value from zero to viewstate.MaxSortTime.
func (o order) encodeKey(sortKey int64) (sortTime int64) {
	if o == byTime {
		return min(max(sortKey, 0), viewstate.MaxSortTime)
	}
	if sortKey = min(max(sortKey, -app.MaxSortKey), app.MaxSortKey); o == byAscendingKey {
		return app.MaxSortKey - sortKey
	}
	return app.MaxSortKey + sortKey
}

func (o order) decodeKey(sortTime int64) (sortKey int64) {
	switch o {
	case byAscendingKey:
		return app.MaxSortKey - sortTime
	case byDescendingKey:
		return sortTime - app.MaxSortKey
	}
	return sortTime
}

// encodeRange returns inclusive bounds of the sort times in keys.
func (o order) encodeRange(keys app.Range) (minSortTime, maxSortTime int64) {
	if o == byAscendingKey {
		keys = app.Range{Min: keys.Max, HasMin: keys.HasMax, Max: keys.Min, HasMax: keys.HasMin}
	}
	if maxSortTime = viewstate.MaxSortTime; keys.HasMax {
		maxSortTime = o.encodeKey(keys.Max)
	}
	if keys.HasMin {
		minSortTime = o.encodeKey(keys.Min)
	}
	return minSortTime, maxSortTime
}

// convertIndex returns the definition for the indexers. It skips invalid records, and reports them in their Memo.
func convertIndex(appName string, index app.Index, lexicons *appLexicons) viewstate.Index {
	converted := viewstate.Index{
		Name: appName + "/" + index.Name, Version: index.Version, Digest: lexicons.digest, Collections: index.Collections,
		Distinct: index.Distinct, Uncounted: index.Uncounted, ReadsSortTime: true, Text: index.Text != nil,
	}
	extract := index.Extract
	if converted.Text {
		converted.Digest += fulltext.UnicodeVersions + " words"
		converted.MaxTerms = 2 * maxSearchedWords // A character of an unspaced script is a word, and starts a pair.
		extract = func(record app.Record, emit func(key, value string)) {
			remainingCount := maxSearchedWords
			for _, text := range index.Text(record) {
				tokens := fulltext.Tokenize(text)
				tokens = tokens[:min(len(tokens), remainingCount)]
				remainingCount -= len(tokens)
				fulltext.EmitTerms(tokens, func(term string) { emit(term, "") })
			}
		}
	}
	if index.Descending {
		converted.Digest += " descending"
	}
	if index.SortKey != nil {
		converted.ExtractSortTime = func(record viewstate.Record) int64 {
			return getOrder(&index).encodeKey(index.SortKey(convertRecord(&record)))
		}
	}
	converted.Extract = bsky.ForValidPaths(func(record viewstate.Record, emit func(string, []byte)) {
		if err := lexicons.validateRecord(record); err == nil {
			extract(convertRecord(&record), func(key, value string) { emit(key, []byte(value)) })
		} else if record.Memo != nil {
			record.Memo.Rejection = err
		}
	})
	return converted
}

// listTexts returns the searchable texts of any record.
func (a *hostedApp) listTexts(index *hostedIndex, record viewstate.Record) []string {
	if !slices.Contains(index.Collections, record.Collection()) || a.lexicons.validateRecord(record) != nil {
		return nil
	}
	return index.Text(convertRecord(&record))
}
