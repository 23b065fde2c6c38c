package render

import (
	"encoding/json"
	"regexp"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

// AppendLabelerPolicies appends the members that a labelerViewDetailed has beyond a labelerView.
func AppendLabelerPolicies(dst []byte, service dagcbor.Value) []byte {
	policies, isText := service.Get("policies"), func(value dagcbor.Value) bool { return value.Kind() == dagcbor.KindText }
	members := map[string]any{"policies": map[string]any{
		"labelValues":           selectItems(policies.Get("labelValues"), func(value dagcbor.Value) bool { return IsLabelValue(value.Text()) }),
		"labelValueDefinitions": selectItems(policies.Get("labelValueDefinitions"), isValidDefinition),
	}}
	for name, isValid := range map[string]func(dagcbor.Value) bool{"reasonTypes": isText, "subjectTypes": isText, "subjectCollections": isNSID} {
		if items := service.Get(name); items.Kind() == dagcbor.KindArray { // An absent array allows everything, and an empty one nothing.
			members[name] = selectItems(items, isValid)
		}
	}
	encoded, _ := json.Marshal(members) // Every dagcbor.Value has a JSON form.
	return append(append(dst, ','), encoded[1:len(encoded)-1]...)
}

func selectItems(array dagcbor.Value, isValid func(dagcbor.Value) bool) []dagcbor.Value {
	items := []dagcbor.Value{}
	for item := range array.Items() {
		if isValid(item) {
			items = append(items, markInvalidBlobs(item))
		}
	}
	return items
}

func isNSID(value dagcbor.Value) bool {
	_, err := syntax.ParseNSID(value.Text())
	return err == nil
}

// languagePattern is the production langtag of BCP 47. syntax.ParseLanguage checks only the first subtag.
var languagePattern = regexp.MustCompile(`(?i)^[a-z]{2,3}(-[a-z]{3}){0,3}(-[a-z]{4})?(-[a-z]{2}|-\d{3})?(-[a-z\d]{5,8}|-\d[a-z\d]{3})*` +
	`(-[a-wyz\d](-[a-z\d]{2,8})+)*(-x(-[a-z\d]{1,8})+)?$`)

func isLanguage(text string) bool {
	_, err := syntax.ParseLanguage(text)
	return err == nil && languagePattern.MatchString(text)
}

func isTextWithin(value dagcbor.Value, maxBytes, maxGraphemes int) bool {
	text := value.Text()
	return value.Kind() == dagcbor.KindText && TruncateText(text, maxBytes, maxGraphemes) == text
}

func isValidDefinition(definition dagcbor.Value) bool {
	hasKind := func(name string, kind dagcbor.Kind) bool { return definition.Get(name).Kind() == kind }
	for locale := range definition.Get("locales").Items() {
		if !isLanguage(locale.Get("lang").Text()) || !isTextWithin(locale.Get("name"), 640, 64) || !isTextWithin(locale.Get("description"), 100_000, 10_000) {
			return false
		}
	}
	identifier := definition.Get("identifier")
	return IsLabelValue(identifier.Text()) && isTextWithin(identifier, 100, 100) &&
		hasKind("severity", dagcbor.KindText) && hasKind("blurs", dagcbor.KindText) && hasKind("locales", dagcbor.KindArray) &&
		(hasKind("defaultSetting", dagcbor.KindText) || hasKind("defaultSetting", dagcbor.KindMissing)) &&
		(hasKind("adultOnly", dagcbor.KindBool) || hasKind("adultOnly", dagcbor.KindMissing))
}
