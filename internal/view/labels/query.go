package labels

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/store"
)

const (
	maxPatterns = 250
	// maxScannedRows ends a page early, with a cursor, if most rows are negations or have expired.
	maxScannedRows = 5000
)

// Query holds the parameters of com.atproto.label.queryLabels.
type Query struct {
	URIPatterns []string
	Sources     []string // Default: every labeler that the view follows.
	Limit       int
	Cursor      string
}

// Page is the output of com.atproto.label.queryLabels.
type Page struct {
	Labels []dagcbor.Value `json:"labels"`
	Cursor string          `json:"cursor,omitempty"`
}

// QueryLabels returns active labels with their signatures, in the order of source, URI and value.
func (s *Set) QueryLabels(query Query) (Page, error) {
	page, scannedCount := Page{Labels: []dagcbor.Value{}}, 0
	prefixes, err := parsePatterns(query.URIPatterns)
	if err != nil {
		return page, err
	}
	sources, err := s.selectSources(query.Sources)
	if err != nil {
		return page, err
	}
	// A cursor is the source and the key of the next row.
	position, err := base64.RawURLEncoding.DecodeString(query.Cursor)
	startSource, startKey, isValid := bytes.Cut(position, []byte{0})
	if query.Cursor != "" && (err != nil || !isValid) {
		return page, xrpc.InvalidRequest("parameter \"cursor\" is %.128q, which this endpoint did not return", query.Cursor)
	}
	for _, source := range sources {
		now := s.now().UnixMicro()
		for _, prefix := range prefixes {
			bounds := store.PrefixBounds([]byte(prefix))
			if string(source.did) == string(startSource) && prefix < string(startKey) {
				bounds.LowerBound = startKey
			}
			if string(source.did) < string(startSource) || bytes.Compare(bounds.LowerBound, bounds.UpperBound) >= 0 {
				continue
			}
			err := store.Scan(source.db, bounds, func(key, value []byte) error {
				if scannedCount++; len(page.Labels) == query.Limit || scannedCount > maxScannedRows {
					page.Cursor = base64.RawURLEncoding.EncodeToString(append([]byte(source.did+"\x00"), key...))
					return store.ErrStopScan
				}
				if (label{value}).isActive(now) {
					page.Labels = append(page.Labels, bytes.Clone(value))
				}
				return nil
			})
			if err != nil || page.Cursor != "" {
				return page, err
			}
		}
	}
	return page, nil
}

// parsePatterns returns sorted key prefixes, none of which starts with another.
func parsePatterns(patterns []string) (disjoint []string, err error) {
	if len(patterns) > maxPatterns {
		return nil, xrpc.InvalidRequest("parameter \"uriPatterns\" has more than %d values", maxPatterns)
	}
	var prefixes []string
	for _, pattern := range patterns {
		switch start, isPrefix := strings.CutSuffix(pattern, "*"); {
		case strings.ContainsAny(start, "*\x00"):
			return nil, xrpc.InvalidRequest("parameter \"uriPatterns\" has %.256q, expected a URI, or a prefix followed by *", pattern)
		case isPrefix:
			prefixes = append(prefixes, labelPrefix+start)
		default:
			prefixes = append(prefixes, string(formatKey(pattern, "")))
		}
	}
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint, nil
}

// selectSources fails for a labeler whose labels the node lacks, because an empty page would deny them.
func (s *Set) selectSources(dids []string) (sources []*labeler, err error) {
	for _, did := range dids {
		if s.findLabeler(ids.DID(did)) == nil {
			return nil, xrpc.InvalidRequest("parameter \"sources\" has %.256q, a labeler that this view does not follow", did)
		}
	}
	for _, l := range s.labelers {
		if len(dids) > 0 && !slices.Contains(dids, string(l.did)) {
			continue
		}
		if !l.isComplete() {
			return nil, xrpc.Unavailable("this node has not received all labels of %s; parameter \"sources\" can select other labelers", l.did)
		}
		sources = append(sources, l)
	}
	return sources, nil
}
