package preferences

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/permission"
)

const (
	// personalDetailsType holds the birth date, which only a session that can move the account may read or write.
	personalDetailsType = "app.bsky.actor.defs#personalDetailsPref"
	// declaredAgeType is derived from the birth date for every reader, and never stored.
	declaredAgeType = "app.bsky.actor.defs#declaredAgePref"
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

// listForbiddenTypes returns the keys of methodsByType with a method that r may not call, and personalDetailsType
// unless r may move the account.
func (s *service) listForbiddenTypes(r *http.Request, methodsByType map[string][]string) (itemTypes []string, _ error) {
	if err := s.Auth.Authorize(s.Auth.FindClaims(r), permission.ManageRepo); xrpc.HasErrorName(err, "ScopeMissingError") {
		itemTypes = append(itemTypes, personalDetailsType)
	} else if err != nil {
		return nil, err
	}
	for itemType, methods := range methodsByType {
		if err := s.Auth.AuthorizeLocalMethods(r, methods); xrpc.HasErrorName(err, "ScopeMissingError") {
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

// filterPreferences adds the declared age, and removes the items that r may not read.
func (s *service) filterPreferences(r *http.Request, preferences *Preferences) error {
	forbiddenTypes, err := s.listForbiddenTypes(r, readMethodsByType)
	if err != nil {
		return err
	}
	var details struct{ BirthDate string }
	_ = preferences.readItem(personalDetailsType, &details) // A malformed date declares no age.
	preferences.removeItems(append(forbiddenTypes, declaredAgeType))
	if age, isKnown := deriveDeclaredAge(details.BirthDate, s.Committer.Clock.Now()); isKnown {
		return preferences.writeItem(declaredAgeType, age)
	}
	return nil
}

type declaredAge struct {
	IsOverAge13 bool `json:"isOverAge13"`
	IsOverAge16 bool `json:"isOverAge16"`
	IsOverAge18 bool `json:"isOverAge18"`
}

func deriveDeclaredAge(birthDate string, now time.Time) (_ declaredAge, isKnown bool) {
	bornAt, err := time.Parse(time.RFC3339, birthDate)
	if err != nil {
		bornAt, err = time.Parse(time.DateOnly, birthDate)
	}
	year, month, day := bornAt.UTC().Date()
	hasReached := func(age int) bool { return !now.Before(time.Date(year+age, month, day, 0, 0, 0, 0, time.UTC)) }
	return declaredAge{hasReached(13), hasReached(16), hasReached(18)}, err == nil
}
