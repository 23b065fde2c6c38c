package viewstate

import (
	"encoding/json"
	"fmt"
	"slices"
)

const (
	// MaxTermsPerRecord is the number of emitted terms kept for one record in a Text index.
	MaxTermsPerRecord = 2048
	// MaxSearchTerms is the largest number of terms in a Search.
	MaxSearchTerms = 256
)

// Search selects records of a Text index.
type Search struct {
	// Clauses are the conditions: a record needs one term of each.
	Clauses [][]string `json:"clauses"`
	// MinSortTime is inclusive.
	MinSortTime int64 `json:"minSortTime,omitempty"`
}

// FormatKey returns the Key of a QuerySearch.
func (s Search) FormatKey() string {
	key, _ := json.Marshal(s) // Strings and integers always have a JSON form.
	return string(key)
}

// ParseSearch reverses FormatKey.
func ParseSearch(key string) (search Search, err error) {
	if err := json.Unmarshal([]byte(key), &search); err != nil {
		return search, fmt.Errorf("%w: the key of a search: %w", ErrInvalidQuery, err)
	}
	if termCount := len(slices.Concat(search.Clauses...)); termCount == 0 || termCount > MaxSearchTerms {
		return search, fmt.Errorf("%w: a search has %d terms, expected 1 to %d", ErrInvalidQuery, termCount, MaxSearchTerms)
	}
	return search, nil
}
