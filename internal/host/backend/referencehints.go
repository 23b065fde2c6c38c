package backend

import "github.com/maypok86/otter/v2"

// maxReferenceHints takes a few megabytes. Only a blob with many deleted records has a hint.
const maxReferenceHints = 8192

// ReferenceHints maps the prefix of a blob's reference rows to the path at which a search last found a current record.
// A hint only selects where the next search starts, so a wrong one costs time and changes no result.
type ReferenceHints = otter.Cache[string, string]

// NewReferenceHints returns an empty cache.
func NewReferenceHints() *ReferenceHints {
	return otter.Must(&otter.Options[string, string]{MaximumSize: maxReferenceHints})
}
