package apps

import (
	"slices"
	"strings"
	"unicode"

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
	isMatch := containsAny(tags, t.tags) || len(t.words) > 0 && containsAny(normalizeTerms(splitWords(post.Value.Get("text").Text())), t.words)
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

func splitWords(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool {
		return r != '#' && r != '_' && !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit)
	})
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
