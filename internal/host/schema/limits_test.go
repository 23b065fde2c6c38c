package schema

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
)

// fieldLimit is an upper bound from a lexicon. format returns JSON whose size, in unit, is its argument.
type fieldLimit struct {
	unit   string
	limit  int
	format func(size int) string
}

// limitBytes bounds a string, which has at most two graphemes so that only its bytes can exceed a limit.
func limitBytes(limit int) fieldLimit {
	return fieldLimit{"bytes", limit, func(size int) string {
		return `"` + strings.Repeat("e", 2-size%2) + strings.Repeat("\u0301", (size-1)/2) + `"`
	}}
}

func limitText(maxBytes, maxGraphemes int) []fieldLimit {
	return []fieldLimit{limitBytes(maxBytes), {"graphemes", maxGraphemes, func(size int) string {
		return `"` + strings.Repeat("e\u0301", size) + `"`
	}}}
}

func limitItems(limit int, item string) []fieldLimit {
	return []fieldLimit{{"items", limit, func(size int) string {
		return "[" + strings.Join(slices.Repeat([]string{item}, size), ",") + "]"
	}}}
}

func limitBlob(limit int, mimeType string) []fieldLimit {
	return []fieldLimit{{"bytes", limit, func(size int) string { return formatBlob(mimeType, size) }}}
}

func formatBlob(mimeType string, size int) string {
	return fmt.Sprintf(`{"$type":"blob","ref":{"$link":%q},"mimeType":%q,"size":%d}`, testBlobCID, mimeType, size)
}

// limitedField holds JSON with one %s, which stands for the value that limits apply to.
type limitedField struct {
	template string
	limits   []fieldLimit
}

// nestFields substitutes the template of each field for the %s in outer.
func nestFields(outer string, fields []limitedField) (nested []limitedField) {
	for _, field := range fields {
		nested = append(nested, limitedField{fmt.Sprintf(outer, field.template), field.limits})
	}
	return nested
}

func listMediaFields() []limitedField {
	imageItem := `{"$type":"app.bsky.embed.gallery#image","alt":"","image":` + formatBlob("image/png", 1) + `}`
	videoPrefix := `{"$type":"app.bsky.embed.video","video":` + formatBlob("video/mp4", 1)
	return []limitedField{
		{`{"$type":"app.bsky.embed.images","images":%s}`, limitItems(4, imageItem)},
		{`{"$type":"app.bsky.embed.images","images":[{"alt":"","image":%s}]}`, limitBlob(2_000_000, "image/png")},
		{`{"$type":"app.bsky.embed.gallery","items":%s}`, limitItems(20, imageItem)},
		{`{"$type":"app.bsky.embed.gallery","items":[{"$type":"app.bsky.embed.gallery#image","alt":"","image":%s}]}`, limitBlob(2_000_000, "image/png")},
		{`{"$type":"app.bsky.embed.video","video":%s}`, limitBlob(300_000_000, "video/mp4")},
		{videoPrefix + `,"captions":%s}`, limitItems(20, `{"lang":"en","file":`+formatBlob("text/vtt", 1)+`}`)},
		{videoPrefix + `,"captions":[{"lang":"en","file":%s}]}`, limitBlob(20_000, "text/vtt")},
		{`{"$type":"app.bsky.embed.external","external":{"uri":"https://a.test","title":"","description":"","thumb":%s}}`, limitBlob(1_000_000, "image/png")},
	}
}

// listLimitedFields returns every field with an upper bound, by collection.
func listLimitedFields() map[string][]limitedField {
	const tagFacets = `[{"index":{"byteStart":0,"byteEnd":0},"features":[{"$type":"app.bsky.richtext.facet#tag","tag":%s}]}]`
	const generatorDID = `"did":"did:web:a.test",`
	labels := nestFields(`"labels":{"$type":"com.atproto.label.defs#selfLabels","values":%s}`, []limitedField{
		{`%s`, limitItems(10, `{"val":"a"}`)},
		{`[{"val":%s}]`, []fieldLimit{limitBytes(128)}},
	})
	return map[string][]limitedField{
		"app.bsky.feed.post": append(nestFields(`"text":"",%s`, slices.Concat(
			labels,
			nestFields(`"embed":%s`, listMediaFields()),
			nestFields(`"embed":{"$type":"app.bsky.embed.recordWithMedia","record":{"record":`+testStrongRef+`},"media":%s}`, listMediaFields()),
			[]limitedField{
				{`"facets":` + tagFacets, limitText(640, 64)},
				{`"langs":%s`, limitItems(3, `"en"`)},
				{`"tags":%s`, limitItems(8, `"a"`)},
				{`"tags":[%s]`, limitText(640, 64)},
			},
		)), limitedField{`"text":%s`, limitText(3000, 300)}),
		"app.bsky.actor.profile": slices.Concat(labels, []limitedField{
			{`"displayName":%s`, limitText(640, 64)},
			{`"description":%s`, limitText(2560, 256)},
			{`"pronouns":%s`, limitText(200, 20)},
			{`"avatar":%s`, limitBlob(1_000_000, "image/png")},
			{`"banner":%s`, limitBlob(1_000_000, "image/jpeg")},
		}),
		"app.bsky.feed.generator": append(nestFields(generatorDID+`"displayName":"",%s`, slices.Concat(labels, []limitedField{
			{`"description":%s`, limitText(3000, 300)},
			{`"descriptionFacets":` + tagFacets, limitText(640, 64)},
			{`"avatar":%s`, limitBlob(1_000_000, "image/png")},
		})), limitedField{generatorDID + `"displayName":%s`, limitText(240, 24)}),
	}
}

// checkBoundary expects template to be valid with the value accepted, and to give expectedError with the value rejected.
func checkBoundary(t *testing.T, collection, template, accepted, rejected, expectedError string) {
	t.Helper()
	recordKey := testTID
	if collection == "app.bsky.actor.profile" {
		recordKey = "self"
	}
	if err := Validate(collection, recordKey, encodeRecord(t, fmt.Sprintf(template, accepted))); err != nil {
		t.Errorf("%s {%s} at the limit: error = %v, expected none", collection, template, err)
	}
	err := Validate(collection, recordKey, encodeRecord(t, fmt.Sprintf(template, rejected)))
	if !strings.HasSuffix(fmt.Sprint(err), expectedError) {
		t.Errorf("%s {%s} beyond the limit: error = %v, expected %q", collection, template, err, expectedError)
	}
}

func TestFieldUpperBounds(t *testing.T) {
	for collection, fields := range listLimitedFields() {
		for _, field := range fields {
			for _, bound := range field.limits {
				expectedError := fmt.Sprintf("has %d %s; the limit is %d", bound.limit+1, bound.unit, bound.limit)
				checkBoundary(t, collection, field.template, bound.format(bound.limit), bound.format(bound.limit+1), expectedError)
			}
		}
	}
}

func TestFieldLowerBounds(t *testing.T) {
	imagePrefix := `"embed":{"$type":"app.bsky.embed.images","images":[{"alt":"","image":` + formatBlob("image/png", 1)
	videoPrefix := `"embed":{"$type":"app.bsky.embed.video","video":` + formatBlob("video/mp4", 1)
	for template, minimum := range map[string]int{
		`"facets":[{"index":{"byteStart":%s,"byteEnd":0},"features":[]}]`: 0,
		`"facets":[{"index":{"byteStart":0,"byteEnd":%s},"features":[]}]`: 0,
		imagePrefix + `,"aspectRatio":{"width":%s,"height":1}}]}`:         1,
		imagePrefix + `,"aspectRatio":{"width":1,"height":%s}}]}`:         1,
		videoPrefix + `,"aspectRatio":{"width":%s,"height":1}}`:           1,
		videoPrefix + `,"aspectRatio":{"width":1,"height":%s}}`:           1,
	} {
		checkBoundary(t, "app.bsky.feed.post", `"text":"",`+template, strconv.Itoa(minimum), strconv.Itoa(minimum-1), fmt.Sprint("at least ", minimum))
	}
}

func TestRecordThatAViewWouldNotShowIsRefused(t *testing.T) {
	const fields = `"text":"","name":"a","purpose":"a","list":"at://did:web:a.test/app.bsky.graph.list/a","padding":"%s"`
	const usualPadding = 1000 // Its length has as many bytes as that of the final padding.
	largestPadding := usualPadding + bsky.MaxRecordBytes - len(encodeRecord(t, fmt.Sprintf(fields, strings.Repeat("x", usualPadding))))
	const tid = "3jzfcijpj2z2a"
	for collection, recordKey := range map[string]string{bsky.PostCollection: tid, bsky.ProfileCollection: "self", bsky.ListCollection: tid, bsky.StarterPackCollection: tid} {
		for _, paddingBytes := range []int{largestPadding, largestPadding + 1} {
			record := encodeRecord(t, fmt.Sprintf(fields, strings.Repeat("x", paddingBytes)))
			if err := Validate(collection, recordKey, record); (err == nil) != bsky.IsPresentable(record) {
				t.Errorf("error for a %s of %d bytes = %v, expected one exactly above %d", collection, len(record), err, bsky.MaxRecordBytes)
			}
		}
	}
}
