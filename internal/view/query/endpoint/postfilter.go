package endpoint

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/fulltext"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxPostQueryBytes is the size of the longest post.
	maxPostQueryBytes = 3000
	// maxConditions is the number of words, phrases and filter values in one search.
	maxConditions = viewstate.MaxSearchTerms / maxTermsPerPhrase
	// maxTermsPerPhrase select few enough candidates, whatever else the phrase has.
	maxTermsPerPhrase = 4
)

// condition is a phrase of one or more tokens, or else the term of an attribute.
type condition struct {
	phrase []string
	term   string
	// plainTerm, if set, is an alternative to term: its link or @handle in the text of a post, outside the facets.
	plainTerm string
}

// listTerms returns terms that every matching post has, the longest first.
func (c condition) listTerms() []string {
	if c.term != "" {
		return []string{c.term}
	}
	terms := fulltext.ListPhraseTerms(c.phrase)
	slices.SortStableFunc(terms, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	return terms[:min(len(terms), maxTermsPerPhrase)]
}

// filterClause holds if one of its conditions does or, if it isNegated, none.
type filterClause struct {
	conditions []condition
	isNegated  bool
}

// postFilter is the conditions of a search for posts. It keeps the first error of its construction.
type postFilter struct {
	call    *Call
	clauses []filterClause
	// A post's sort time must be in [sinceTime, untilTime).
	sinceTime, untilTime int64
	// quotedVersion, if set, is the CID that a post must name for the record that it quotes.
	quotedVersion  string
	conditionCount int
	err            error
}

func newQueryError(format string, args ...any) error {
	return xrpc.NewError(http.StatusBadRequest, "BadQueryString", format, args...)
}

// newPostFilter parses a query, and the parameters "since" and "until".
func (c *Call) newPostFilter(query string) *postFilter {
	f := &postFilter{call: c, untilTime: math.MaxInt64}
	if len(query) > maxPostQueryBytes {
		f.err = newQueryError("the query has %d bytes, expected at most %d", len(query), maxPostQueryBytes)
		return f
	}
	f.limitTime("since", c.Params.Get("since"))
	f.limitTime("until", c.Params.Get("until"))
	for _, parsed := range fulltext.ParseQuery(query) {
		var conditions []condition
		for _, word := range parsed.Alternatives {
			if parsed := f.parseWord(word); parsed.term != "" || len(parsed.phrase) > 0 {
				conditions = append(conditions, parsed)
			}
		}
		f.addClause(conditions, parsed.IsNegated)
	}
	return f
}

// queryOperators are the attributes that a query can name, as in "from:alice.example.com".
var queryOperators = map[string]bsky.Attribute{
	"from": bsky.AttributeAuthor, "mentions": bsky.AttributeMention, "to": bsky.AttributeMention,
	"lang": bsky.AttributeLanguage, "domain": bsky.AttributeDomain, "url": bsky.AttributeURL,
}

// parseWord returns the zero condition for punctuation, and for a limit of time, which it applies.
func (f *postFilter) parseWord(word fulltext.Word) condition {
	operator, value, _ := strings.Cut(word.Text, ":")
	_, handleErr := syntax.ParseHandle(strings.TrimPrefix(word.Text, "@"))
	switch {
	case word.IsQuoted:
	case value != "" && queryOperators[operator] != "":
		return f.newCondition(operator, queryOperators[operator], value)
	case value != "" && (operator == "since" || operator == "until"):
		f.limitTime(operator, value)
		return condition{}
	case strings.HasPrefix(value, "//") && (operator == "http" || operator == "https"):
		return condition{term: f.newCondition("url", bsky.AttributeURL, word.Text).term, plainTerm: bsky.AttributePlainWord.FormatTerm(word.Text)}
	case len(word.Text) > 1 && word.Text[0] == '#':
		return f.newCondition("tag", bsky.AttributeTag, word.Text)
	case word.Text[0] == '@' && handleErr == nil:
		return condition{term: f.newCondition("mentions", bsky.AttributeMention, word.Text).term, plainTerm: bsky.AttributePlainWord.FormatTerm(word.Text)}
	}
	return condition{phrase: fulltext.Tokenize(word.Text)}
}

// newCondition resolves the handle in value, if it has one. An unknown handle matches no post.
func (f *postFilter) newCondition(name string, attribute bsky.Attribute, value string) condition {
	var err error
	switch attribute {
	case bsky.AttributeAuthor, bsky.AttributeMention:
		did := f.call.Viewer()
		if value == "me" {
			err = f.call.RequireViewer()
		} else {
			did, err = f.call.resolveIdentifier(name, value)
		}
		if value = string(did); did != "" && attribute == bsky.AttributeAuthor {
			err = cmp.Or(err, CheckWithheld(f.call.ReportDID(did)))
		}
	case bsky.AttributeParent, bsky.AttributeRoot, bsky.AttributeEmbed:
		value, err = f.call.resolveURI(name, value)
	}
	f.err = cmp.Or(f.err, err)
	return condition{term: attribute.FormatTerm(value)}
}

func (f *postFilter) addClause(conditions []condition, isNegated bool) {
	if f.conditionCount += len(conditions); f.conditionCount > maxConditions {
		f.err = newQueryError("the search has more than %d words and filter values", maxConditions)
	} else if len(conditions) > 0 {
		f.clauses = append(f.clauses, filterClause{conditions, isNegated})
	}
}

// addValues adds a clause with the values, unless they are empty, of the parameter name.
func (f *postFilter) addValues(name string, attribute bsky.Attribute, isNegated bool, values ...string) {
	var conditions []condition
	for _, value := range values[:min(len(values), maxConditions+1)] {
		if len(value) > maxPostQueryBytes {
			f.err = newQueryError("parameter %q has %d bytes, expected at most %d", name, len(value), maxPostQueryBytes)
		} else if value = strings.TrimSpace(value); value != "" {
			conditions = append(conditions, f.newCondition(name, attribute, value))
		}
	}
	f.addClause(conditions, isNegated)
}

// limitTime applies the value of "since" or "until", which may be empty.
func (f *postFilter) limitTime(name, text string) {
	limit, err := time.Parse(time.DateOnly, text)
	if err != nil {
		limit, err = time.Parse(time.RFC3339, text)
	}
	switch {
	case text == "":
	case err != nil:
		f.err = cmp.Or(f.err, newQueryError("%q is %.64q, expected a datetime or YYYY-MM-DD", name, text))
	case name == "since":
		f.sinceTime = max(f.sinceTime, limit.UnixMicro())
	default:
		f.untilTime = min(f.untilTime, limit.UnixMicro())
	}
}

// planSearch returns a search whose results include every post that matches.
func (f *postFilter) planSearch() viewstate.Search {
	search := viewstate.Search{MinSortTime: f.sinceTime}
	for _, clause := range f.clauses {
		switch {
		case clause.isNegated:
		case len(clause.conditions) == 1 && clause.conditions[0].plainTerm == "":
			search.Clauses = slices.AppendSeq(search.Clauses, slices.Chunk(clause.conditions[0].listTerms(), 1))
		default:
			var terms []string
			for _, alternative := range clause.conditions {
				if terms = append(terms, alternative.listTerms()[0]); alternative.plainTerm != "" {
					terms = append(terms, alternative.plainTerm)
				}
			}
			search.Clauses = append(search.Clauses, terms)
		}
	}
	return search
}

func (f *postFilter) matchesPost(record viewstate.Record) bool {
	post, isValid := bsky.ParsePost(record)
	if !isValid || record.SortTime < f.sinceTime || record.SortTime >= f.untilTime || f.quotedVersion != "" && !refersToVersion(record.Value, f.quotedVersion) {
		return false
	}
	var terms []string
	bsky.EmitPostAttributes(record, post, func(term string) { terms = append(terms, term) })
	return f.matches(terms, bsky.ListPostTexts(record, post))
}

// matches evaluates the clauses for a record with the given attribute terms and texts.
func (f *postFilter) matches(terms, recordTexts []string) bool {
	var texts [][]string
	for _, text := range recordTexts {
		texts = append(texts, fulltext.Tokenize(text))
	}
	isMet := func(c condition) bool {
		if c.term != "" {
			return slices.Contains(terms, c.term) || slices.Contains(terms, c.plainTerm)
		}
		return slices.ContainsFunc(texts, func(tokens []string) bool { return fulltext.ContainsPhrase(tokens, c.phrase) })
	}
	return !slices.ContainsFunc(f.clauses, func(clause filterClause) bool {
		return slices.ContainsFunc(clause.conditions, isMet) == clause.isNegated
	})
}
