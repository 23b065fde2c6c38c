package bsky

import (
	"strings"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/viewstate"
)

// GetListKey returns the key of a list in IndexListItems.
func GetListKey(listURI string) string { return strings.TrimPrefix(listURI, uriScheme) }

// GetMemberKey returns the key of one member of a list in IndexListMembers.
func GetMemberKey(listURI string, member ids.DID) string {
	return GetListKey(listURI) + "/" + string(member)
}

// IsModerationList reports whether list is of the only kind that can be blocked.
func IsModerationList(list dagcbor.Value) bool {
	return string(list.Get("purpose").TextBytes()) == "app.bsky.graph.defs#modlist"
}

// parseListItem accepts only an item in the repository of its list.
func parseListItem(record viewstate.Record) (listURI string, member ids.DID, isValid bool) {
	value := dagcbor.Value(record.Value)
	listURI = value.Get("list").Text()
	owner, _ := SplitURI(listURI)
	member, err := ids.ParseDID(value.Get("subject").Text())
	return listURI, member, err == nil && owner == record.DID && IsURIIn(ListCollection, listURI)
}

func extractListItem(record viewstate.Record, emit emitFunc) {
	if listURI, member, isValid := parseListItem(record); isValid {
		emit(GetListKey(listURI), []byte(member))
	}
}

func extractListMember(record viewstate.Record, emit emitFunc) {
	if listURI, member, isValid := parseListItem(record); isValid {
		emit(GetMemberKey(listURI, member), nil)
	}
}

func extractBlockedList(record viewstate.Record, emit emitFunc) {
	if uri := dagcbor.Value(record.Value).Get("subject").Text(); IsURIIn(ListCollection, uri) {
		emit(uri, nil)
	}
}
