package viewstate

import (
	"slices"
	"strings"
)

// Collections limits a view to the accounts that have records in some collections. The zero value is that of a full view.
type Collections struct {
	// Selected make the view track an account. Stored has those, and the others that it keeps of a tracked account. Both are sorted.
	Selected, Stored []string
}

// NewCollections returns the zero value if selected is empty.
func NewCollections(selected, alsoStored []string) Collections {
	if len(selected) == 0 {
		return Collections{}
	}
	normalize := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	return Collections{Selected: normalize(selected), Stored: normalize(slices.Concat(selected, alsoStored))}
}

// IsPartial reports whether the view lacks some accounts and records.
func (c Collections) IsPartial() bool { return len(c.Selected) > 0 }

// StoresPath reports whether the view keeps a tracked account's record at path, or the records of a collection.
func (c Collections) StoresPath(path string) bool {
	if !c.IsPartial() {
		return true
	}
	collection, _, _ := strings.Cut(path, "/")
	return slices.Contains(c.Stored, collection)
}

// String returns the flags that select the collections, which is "" for a full view.
func (c Collections) String() string {
	var flags []string
	for _, collection := range c.Stored {
		if slices.Contains(c.Selected, collection) {
			flags = append(flags, "--collection "+collection)
		} else {
			flags = append(flags, "--with-collection "+collection)
		}
	}
	return strings.Join(flags, " ")
}
