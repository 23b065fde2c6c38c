package seals

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// privateTypePrefix begins the $type of mutes, bookmarks and drafts, whose elements are changed individually.
const privateTypePrefix = "app.bsky.actor.defs#mumble"

// preferencePart is a whole preference. For a private type it is one member, or one element of an array member.
type preferencePart struct {
	itemType, member, elementID string
	value                       json.RawMessage
	sortID                      string // The element's member id, if it has one.
}

func (p preferencePart) getKey() string { return p.itemType + " " + p.member + " " + p.elementID }

// splitPreferences accepts nil. It ignores decoding errors, since each only means that a value has another JSON type.
func splitPreferences(extension *sealExtension) (parts []preferencePart) {
	var row struct{ Preferences []json.RawMessage }
	if extension != nil {
		_ = json.Unmarshal(extension.Preferences, &row)
	}
	for _, item := range row.Preferences {
		var members map[string]json.RawMessage
		var itemType string
		_ = json.Unmarshal(item, &members)
		if _ = json.Unmarshal(members["$type"], &itemType); !strings.HasPrefix(itemType, privateTypePrefix) {
			parts = append(parts, preferencePart{itemType: itemType, value: item})
			continue
		}
		for member, value := range members {
			var elements []json.RawMessage
			if json.Unmarshal(value, &elements) != nil {
				parts = append(parts, preferencePart{itemType: itemType, member: member, value: value})
			}
			for _, element := range elements {
				var names struct{ URI, ID string }
				_ = json.Unmarshal(element, &names)
				parts = append(parts, preferencePart{itemType, member, cmp.Or(names.URI, names.ID, string(element)), element, names.ID})
			}
		}
	}
	return parts
}

// joinPreferences is the inverse of splitPreferences.
func joinPreferences(parts []preferencePart) ([]byte, error) {
	items, privateItems := []any{}, make(map[string]map[string]any)
	for _, part := range parts {
		if !strings.HasPrefix(part.itemType, privateTypePrefix) {
			items = append(items, part.value)
			continue
		}
		members := privateItems[part.itemType]
		if members == nil {
			members = map[string]any{"$type": part.itemType}
			privateItems[part.itemType], items = members, append(items, members)
		}
		if elements, _ := members[part.member].([]json.RawMessage); part.elementID != "" {
			members[part.member] = append(elements, part.value)
		} else {
			members[part.member] = part.value
		}
	}
	return xrpc.MarshalUnescaped(map[string]any{"preferences": items})
}

// mergeExtensions returns that of the other seal if one has only a digest of its preferences. The result can exceed preferences.MaxBytes.
func (m sealMerge) mergeExtensions() *sealExtension {
	primary, secondary := m.primary.Extension, m.secondary.Extension
	if primary == nil || secondary == nil || len(primary.PreferencesDigest) > 0 {
		return secondary
	}
	if len(secondary.PreferencesDigest) > 0 {
		return primary
	}
	parts := mergeItems(m, fieldPreferences, splitPreferences(primary), splitPreferences(secondary), preferencePart.getKey)
	// The pages of bookmarks and drafts require this order.
	slices.SortStableFunc(parts, func(a, b preferencePart) int { return cmp.Compare(a.sortID, b.sortID) })
	row, err := joinPreferences(parts)
	if err != nil {
		return secondary
	}
	return &sealExtension{Incarnation: max(primary.Incarnation, secondary.Incarnation), Preferences: row}
}
