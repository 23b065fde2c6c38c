package bsky

import (
	"bytes"
	"iter"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/fulltext"
	"mumble.social/mumble/internal/view/viewstate"
)

// Attribute is a property by which a search can filter.
type Attribute string

// The attributes of posts, and AttributeIdentifier for accounts.
const (
	AttributeAuthor   Attribute = "from"
	AttributeMention  Attribute = "mentions"
	AttributeTag      Attribute = "tag"
	AttributeLanguage Attribute = "lang"
	AttributeDomain   Attribute = "domain"
	AttributeURL      Attribute = "url"
	AttributeParent   Attribute = "parent"
	AttributeRoot     Attribute = "root"
	AttributeEmbed    Attribute = "embed"
	AttributeTopic    Attribute = "topic"
	AttributeKind     Attribute = "kind"
	// AttributePlainWord has a link or an @handle in the text of a post, outside its facets.
	AttributePlainWord Attribute = "plain"
	// AttributeIdentifier has an account's DID, its handle, and the first label of that.
	AttributeIdentifier Attribute = "identifier"
)

// The values of AttributeKind for posts.
const (
	KindReply  = "reply"
	KindMedia  = "media"
	KindVideo  = "video"
	KindTagged = "tagged"
)

// maxNameBytes is the lexicon's limit on a display name.
const maxNameBytes = 640

// FormatTerm returns the term of the records that have value, in any of its spellings. No token has a colon.
func (a Attribute) FormatTerm(value string) string {
	switch a {
	case AttributeTag, AttributeTopic:
		value = strings.TrimPrefix(fulltext.Normalize(value), "#")
	case AttributeLanguage:
		value, _, _ = strings.Cut(strings.ToLower(value), "-")
	case AttributeIdentifier:
		value = strings.ToLower(value)
	case AttributePlainWord:
		value = strings.ToLower(plainWordPattern.FindString(value))
	case AttributeDomain:
		value, _ = splitLink(value)
	case AttributeURL:
		host, resource := splitLink(value)
		value = host + resource
	}
	return string(a) + ":" + value
}

// splitLink omits the scheme, "www.", the port, a trailing slash and the fragment.
func splitLink(link string) (host, resource string) {
	if !strings.Contains(link, "://") {
		link = "//" + link
	}
	parsed, err := url.Parse(link)
	if err != nil {
		return "", link
	}
	if resource = strings.TrimSuffix(parsed.Path, "/"); parsed.RawQuery != "" {
		resource += "?" + parsed.RawQuery
	}
	return strings.TrimPrefix(strings.ToLower(parsed.Hostname()), "www."), resource
}

// ListPostTexts returns the searchable texts of a post: its own, and the descriptions of its media.
func ListPostTexts(record viewstate.Record, post Post) []string {
	texts := []string{dagcbor.Value(record.Value).Get("text").Text()}
	addDescription := func(media dagcbor.Value) {
		if text := media.Get("alt").Text(); text != "" {
			texts = append(texts, text)
		}
	}
	addDescription(post.Media)
	for _, field := range [...]string{"images", "items"} {
		for item := range post.Media.Get(field).Items() {
			addDescription(item)
		}
	}
	return texts
}

// EmitPostAttributes emits the term of each attribute of a post.
func EmitPostAttributes(record viewstate.Record, post Post, emit func(term string)) {
	add := attributeEmitter(func(attribute Attribute, value string) {
		if value != "" {
			emit(attribute.FormatTerm(value))
		}
	})
	value := dagcbor.Value(record.Value)
	add(AttributeAuthor, string(record.DID))
	add(AttributeEmbed, post.Quote)
	add(AttributeTopic, value.Get("topic").Text())
	if post.Parent != "" {
		add(AttributeKind, KindReply)
		add(AttributeParent, post.Parent)
		add(AttributeRoot, post.Root)
	}
	switch post.MediaType() {
	case EmbedVideo:
		add(AttributeKind, KindVideo)
		add(AttributeKind, KindMedia)
	case EmbedImages, EmbedGallery:
		add(AttributeKind, KindMedia)
	case EmbedExternal:
		add.addLink(post.Media.Get("external").Get("uri").Text())
	}
	for language := range value.Get("langs").Items() {
		add(AttributeLanguage, language.Text())
	}
	for _, tag := range ListTags(value) {
		add(AttributeKind, KindTagged)
		add(AttributeTag, tag)
	}
	for _, mention := range ListFeatures(value, mentionFeature) {
		add(AttributeMention, mention.Get("did").Text())
	}
	for _, link := range ListFeatures(value, "app.bsky.richtext.facet#link") {
		add.addLink(link.Get("uri").Text())
	}
	for _, word := range listPlainWords(value) {
		add(AttributePlainWord, word)
	}
}

// ListTags returns the first hashtags of a post, from its facets, its field "tags" and the text outside its facets.
func ListTags(post dagcbor.Value) (tags []string) {
	const maxTags = 128 // More than its text can have.
	addTag := func(tag dagcbor.Value) {
		if text := tag.Text(); text != "" && len(tags) < maxTags {
			tags = append(tags, text)
		}
	}
	for _, feature := range ListFeatures(post, "app.bsky.richtext.facet#tag") {
		addTag(feature.Get("tag"))
	}
	for tag := range post.Get("tags").Items() {
		addTag(tag)
	}
	matchLimit := maxTags - len(tags)
	for offset, field := range listFields(post.Get("text").TextBytes(), "#") {
		for _, match := range hashtagPattern.FindAllSubmatchIndex(field, matchLimit) {
			matchLimit--
			if tag := string(field[match[2]:match[3]]); !slices.Contains(tags, tag) && !isInFacet(post, offset+match[2]) {
				tags = append(tags, tag)
			}
		}
	}
	return tags
}

// listFields yields the parts of text between spaces and line breaks that have one of markers, with their
// offsets. The patterns are slow, and no match has a space or a line break.
func listFields(text []byte, markers string) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for end := 0; ; {
			distance := bytes.IndexAny(text[end:], markers)
			if distance < 0 {
				return
			}
			start := bytes.LastIndexAny(text[:end+distance], " \n") + 1
			if end = len(text); bytes.ContainsAny(text[start:], " \n") {
				end = start + bytes.IndexAny(text[start:], " \n")
			}
			if !yield(start, text[start:end]) {
				return
			}
		}
	}
}

// plainWordPattern matches a link or an @handle, without the punctuation that follows it.
var plainWordPattern = regexp.MustCompile(`(?i)\bhttps?://[^\s<>"]*[^\s<>".,;:!?')]|\B@[a-z\d-]+(?:\.[a-z\d-]+)+`)

// listPlainWords returns the links and @handles in the text of post that are outside its facets.
func listPlainWords(post dagcbor.Value) (words []string) {
	const maxTextBytes = 3000 // The lexicon's limit.
	text := post.Get("text").TextBytes()
	for offset, field := range listFields(text[:min(len(text), maxTextBytes)], "@:") {
		mayMatch := bytes.IndexByte(field, '@') >= 0 || bytes.Contains(field, []byte("://"))
		if mayMatch && !(isInFacet(post, offset) && isInFacet(post, offset+len(field)-1)) {
			for _, match := range plainWordPattern.FindAllIndex(field, -1) {
				if !isInFacet(post, offset+match[0]) {
					words = append(words, string(field[match[0]:match[1]]))
				}
			}
		}
	}
	return words
}

// isInFacet reports whether a facet of post covers the byte of its text at offset.
func isInFacet(post dagcbor.Value, offset int) bool {
	for facet := range post.Get("facets").Items() {
		if index := facet.Get("index"); index.Get("byteStart").Int() <= int64(offset) && int64(offset) < index.Get("byteEnd").Int() {
			return true
		}
	}
	return false
}

// hashtagPattern matches a word that starts with "#" and has a letter, also in the forms "C++", "F#", "anti-war" and "node.js".
var hashtagPattern = regexp.MustCompile(`(?:^|[^\pL\pM\pN_/&#])#([A-Za-z]#\B|[\pM\pN_]*\pL(?:[\pL\pM\pN_+]|[-.][\pL\pN_])*)`)

type attributeEmitter func(attribute Attribute, value string)

// addLink also adds the link's domain and its parents, except the top-level domain.
func (add attributeEmitter) addLink(link string) {
	const maxDomainBytes = 253
	add(AttributeURL, link)
	for domain, _ := splitLink(link); strings.Contains(domain, ".") && len(domain) <= maxDomainBytes; _, domain, _ = strings.Cut(domain, ".") {
		add(AttributeDomain, domain)
	}
}

func extractPostTerms(record viewstate.Record, post Post, emit emitFunc) {
	emitTerm := func(term string) { emit(term, nil) }
	EmitPostAttributes(record, post, emitTerm)
	for _, text := range ListPostTexts(record, post) {
		fulltext.EmitTerms(fulltext.Tokenize(text), emitTerm)
	}
}

// TokenizeName returns the searchable tokens of the name in a profile, a feed generator or a starter pack.
func TokenizeName(record dagcbor.Value) []string {
	return fulltext.Tokenize(strings.ToValidUTF8(string(GetSearchedName(record)), ""))
}

// GetSearchedName returns the text of TokenizeName.
func GetSearchedName(record dagcbor.Value) []byte {
	name := record.Get("displayName").TextBytes()
	if len(name) == 0 {
		name = record.Get("name").TextBytes()
	}
	return name[:min(len(name), maxNameBytes)]
}

func extractNameTerms(record viewstate.Record, emit emitFunc) {
	if len(record.Value) <= MaxRecordBytes {
		fulltext.EmitNameGrams(TokenizeName(record.Value), func(term string) { emit(term, nil) })
	}
}

func extractProfileTerms(record viewstate.Record, emit emitFunc) {
	if record.Path == ProfilePath {
		extractNameTerms(record, emit)
	}
}

// ListIdentifierTerms returns the terms of AttributeIdentifier of an account.
func ListIdentifierTerms(did ids.DID, handle string) []string {
	firstLabel, _, _ := strings.Cut(handle, ".")
	return []string{AttributeIdentifier.FormatTerm(string(did)), AttributeIdentifier.FormatTerm(handle), AttributeIdentifier.FormatTerm(firstLabel)}
}

func extractHandleTerms(did ids.DID, handle string, emit func(term string)) {
	for _, term := range ListIdentifierTerms(did, handle) {
		emit(term)
	}
	fulltext.EmitNameGrams(fulltext.Tokenize(handle), emit)
}
