package apps

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"mumble.social/mumble/app"
)

// matchesKey lists the posts that match the configured topic.
const matchesKey = "matches"

// topic selects the posts that have one of tags or words, if there are any, and one of languages, if
// there are any. With no criteria at all, it selects the posts that have a hashtag.
type topic struct{ tags, words, languages []string }

// newTopics lists the posts on a configured topic, or those with the hashtag in the "tag" parameter.
func newTopics(name string, options app.Options) (app.App, error) {
	selected := topic{normalizeTerms(options["tag"]), normalizeTerms(options["word"]), normalizeTerms(options["lang"])}
	for index, word := range selected.words {
		selected.words[index] = normalizeText(word)
	}
	indexName := "posts:" + options.String()
	feed := app.Feed{
		Name:        name,
		DisplayName: "Topics",
		Description: selected.describe(),
		Select: func(reader app.Reader) []app.List {
			if tag := reader.Param("tag"); tag != "" {
				return []app.List{{Index: indexName, Key: "#" + normalizeTerm(tag)}}
			}
			return []app.List{{Index: indexName, Key: matchesKey}}
		},
	}
	index := app.Index{Name: indexName, Version: 2, Collections: []string{postCollection}, Uncounted: true, Extract: selected.extract}
	if len(selected.words) > 0 {
		index.Version = 3 // Only the matching of words differs from version 2.
	}
	return app.App{Name: name, Indexes: []app.Index{index}, Feeds: []app.Feed{feed}}, nil
}

func normalizeTerm(term string) string {
	return strings.ToLower(strings.TrimPrefix(strings.TrimSpace(term), "#"))
}

func normalizeTerms(terms []string) []string {
	var normalized []string
	for _, term := range terms {
		normalized = append(normalized, normalizeTerm(term))
	}
	return normalized
}

func (t topic) describe() string {
	description := "Posts"
	if terms := slices.Concat(t.tags, t.words); len(terms) > 0 {
		description += " about " + strings.Join(terms, ", ")
	} else if len(t.languages) == 0 {
		description += " with a hashtag"
	}
	if len(t.languages) > 0 {
		description += " in " + strings.Join(t.languages, ", ")
	}
	return description + ", newest first."
}

func (t topic) extract(post app.Record, emit func(key, value string)) {
	if len(t.languages) > 0 && !containsAny(listLanguages(post.Value), t.languages) {
		return
	}
	tags := slices.DeleteFunc(normalizeTerms(app.ListTags(post.Value)), func(tag string) bool { return tag == "" })
	isMatch := containsAny(tags, t.tags) || len(t.words) > 0 && containsAnyWord(post.Value.Get("text").Text(), t.words)
	if len(t.tags)+len(t.words) == 0 {
		isMatch = len(t.languages) > 0 || len(tags) > 0
	}
	if isMatch {
		emit(matchesKey, "")
	}
	for _, tag := range tags {
		emit("#"+tag, "")
	}
}

func containsAny(terms, candidates []string) bool {
	return slices.ContainsFunc(candidates, func(candidate string) bool { return slices.Contains(terms, candidate) })
}

// normalizeText removes the differences of case, white space and the form of an apostrophe.
func normalizeText(text string) string {
	return strings.ReplaceAll(strings.ToLower(strings.Join(strings.Fields(text), " ")), "’", "'")
}

func containsAnyWord(text string, words []string) bool {
	text = normalizeText(text)
	return slices.ContainsFunc(words, func(word string) bool { return containsWord(text, word) })
}

// containsWord reports whether text has word other than as a part of a longer one. "c" is a part of "c#".
func containsWord(text, word string) bool {
	first, firstSize := utf8.DecodeRuneInString(word)
	last, _ := utf8.DecodeLastRuneInString(word)
	for start := 0; word != ""; start += firstSize {
		offset := strings.Index(text[start:], word)
		if offset < 0 {
			break
		}
		start += offset
		before, _ := utf8.DecodeLastRuneInString(text[:start])
		after, _ := utf8.DecodeRuneInString(text[start+len(word):])
		if (!isWordRune(first) || !isWordRune(before)) && (!isWordRune(last) || !isWordRune(after) && after != '#') {
			return true
		}
	}
	return false
}

// isWordRune is false in the scripts that have no spaces between words, whose text matches by substring, as in a search.
func isWordRune(r rune) bool {
	return (r == '_' || unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit)) &&
		!unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar)
}

// listLanguages returns each language tag of a post, and its primary subtag: "pt-br" and "pt".
func listLanguages(post app.Value) []string {
	var languages []string
	for language := range post.Get("langs").Items() {
		tag := strings.ToLower(language.Text())
		primary, _, _ := strings.Cut(tag, "-")
		languages = append(languages, tag, primary)
	}
	return languages
}
