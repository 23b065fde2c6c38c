package backend

import (
	"encoding/json"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// A preference of privateStateTypes needs the OAuth scopes of the methods that read or write its contents.
var (
	readMethodsByType = map[string][]string{
		MutesType:     {"app.bsky.graph.getMutes", "app.bsky.graph.getListMutes", "app.bsky.notification.getPreferences"},
		BookmarksType: {"app.bsky.bookmark.getBookmarks"},
		DraftsType:    {"app.bsky.draft.getDrafts"},
	}
	writeMethodsByType = map[string][]string{
		MutesType:     {"app.bsky.graph.muteActor", "app.bsky.graph.muteActorList", "app.bsky.graph.muteThread", "app.bsky.notification.putPreferencesV2"},
		BookmarksType: {"app.bsky.bookmark.createBookmark"},
		DraftsType:    {"app.bsky.draft.createDraft"},
	}
)

// listForbiddenTypes returns the keys of methodsByType with a method that r may not call.
func (b *Backend) listForbiddenTypes(r *http.Request, methodsByType map[string][]string) (itemTypes []string, _ error) {
	for itemType, methods := range methodsByType {
		if err := b.Auth.AuthorizeLocalMethods(r, methods); xrpc.HasErrorName(err, "ScopeMissingError") {
			itemTypes = append(itemTypes, itemType)
		} else if err != nil {
			return nil, err
		}
	}
	return itemTypes, nil
}

func (p *Preferences) removeItems(itemTypes []string) {
	p.Items = slices.DeleteFunc(slices.Clone(p.Items), func(item map[string]json.RawMessage) bool {
		var itemType string
		return json.Unmarshal(item["$type"], &itemType) == nil && slices.Contains(itemTypes, itemType)
	})
}

// FilterPreferences returns encoded, a result of ReadPreferences, without the private state that r may not read.
func (b *Backend) FilterPreferences(r *http.Request, encoded []byte) ([]byte, error) {
	forbiddenTypes, err := b.listForbiddenTypes(r, readMethodsByType)
	if err != nil || len(forbiddenTypes) == 0 {
		return encoded, err
	}
	var preferences Preferences
	if err := json.Unmarshal(encoded, &preferences); err != nil {
		return nil, err
	}
	preferences.removeItems(forbiddenTypes)
	return xrpc.MarshalUnescaped(preferences)
}
