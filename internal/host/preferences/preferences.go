// Package preferences stores an account's preferences, and the mutes, bookmarks and drafts among them. Its handlers run
// concurrently, on the leader.
package preferences

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/backend"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
)

// Limits of preferences.
const (
	MaxBytes = 256 << 10
	// MaxMutes covers accounts and threads.
	MaxMutes = 2000
	// MaxMutedLists is low, because each proxied request names them.
	MaxMutedLists = 50
)

// Private state is kept in preferences of these types, so that backups and moves include it.
// The reference PDS refuses preferences outside app.bsky.
const (
	MutesType     = "app.bsky.actor.defs#mumbleMutesPref"
	BookmarksType = "app.bsky.actor.defs#mumbleBookmarksPref"
	DraftsType    = "app.bsky.actor.defs#mumbleDraftsPref"
)

// Preferences is the body of getPreferences and putPreferences.
type Preferences struct {
	Items []map[string]json.RawMessage `json:"preferences"`
}

// Mutes is the preference of MutesType.
type Mutes struct {
	DIDs []string `json:"dids,omitempty"`
	// Only the reposts, or the quote posts, of these accounts are muted.
	RepostDIDs []string `json:"repostDids,omitempty"`
	QuoteDIDs  []string `json:"quoteDids,omitempty"`
	Lists      []string `json:"lists,omitempty"`
	Threads    []string `json:"threads,omitempty"`
	// Notifications has, by reason, the settings that differ from the default.
	Notifications map[string]NotificationPreference `json:"notifications,omitempty"`
}

// NotificationPreference is a member of app.bsky.notification.defs#preferences.
type NotificationPreference struct {
	Include string `json:"include"`
	List    bool   `json:"list"`
	Push    bool   `json:"push"`
}

// Bookmarks is the preference of BookmarksType.
type Bookmarks struct {
	Items []Bookmark `json:"items,omitempty"`
}

// Bookmark refers to a post. Its ID is the time of its creation.
type Bookmark struct {
	ID  syntax.TID `json:"id"`
	URI string     `json:"uri"`
	CID string     `json:"cid"`
}

// ViewerState is the part of the preferences that changes the responses of views. Its slices are sorted.
type ViewerState struct {
	Mutes        Mutes    `json:"mutes,omitzero"`
	BookmarkURIs []string `json:"bookmarks,omitempty"`
}

func (p *Preferences) findItem(itemType string) int {
	return slices.IndexFunc(p.Items, func(item map[string]json.RawMessage) bool { return string(item["$type"]) == strconv.Quote(itemType) })
}

func convertJSON(source, destination any) error {
	encoded, err := xrpc.MarshalUnescaped(source)
	return cmp.Or(err, json.Unmarshal(encoded, destination))
}

// readItem leaves value unchanged if there is no preference of itemType.
func (p *Preferences) readItem(itemType string, value any) error {
	if index := p.findItem(itemType); index >= 0 {
		if err := convertJSON(p.Items[index], value); err != nil {
			return xrpc.InvalidRequest("the preference %s is malformed: %v", itemType, err)
		}
	}
	return nil
}

// writeItem stores even an empty value, so that a client's stale copy cannot take its place.
func (p *Preferences) writeItem(itemType string, value any) error {
	item := map[string]json.RawMessage{"$type": json.RawMessage(strconv.Quote(itemType))}
	if index := p.findItem(itemType); index >= 0 {
		p.Items[index] = item
	} else {
		p.Items = append(p.Items, item)
	}
	return convertJSON(value, &item)
}

func (p *Preferences) deriveViewerState() (derived ViewerState, err error) {
	var bookmarks Bookmarks
	mutes := &derived.Mutes
	if err := cmp.Or(p.readItem(MutesType, mutes), p.readItem(BookmarksType, &bookmarks)); err != nil {
		return derived, err
	}
	for _, bookmark := range bookmarks.Items {
		derived.BookmarkURIs = append(derived.BookmarkURIs, bookmark.URI)
	}
	for _, set := range [][]string{mutes.DIDs, mutes.RepostDIDs, mutes.QuoteDIDs, mutes.Lists, mutes.Threads, derived.BookmarkURIs} {
		slices.Sort(set)
	}
	mutes.DIDs, mutes.Lists = slices.Compact(mutes.DIDs), slices.Compact(mutes.Lists)
	return derived, nil
}

// ReadViewerState returns nil if the state of did is empty.
func ReadViewerState(store *state.Store, did ids.DID) (stored *ViewerState, err error) {
	err = store.ReadJSONRow(state.ViewerStateKey(did), &stored)
	return stored, err
}

// readPreferences also returns a digest of the preferences. It is keyed if it covers a birth date, which a reader could otherwise guess.
func (s *service) readPreferences(did ids.DID) (preferences Preferences, version string, _ error) {
	row, err := s.Store.ReadRow(state.PreferencesKey(did))
	if row == nil {
		row = []byte(`{"preferences":[]}`)
	}
	err, digest := cmp.Or(err, json.Unmarshal(row, &preferences)), sha256.New()
	if preferences.findItem(personalDetailsType) >= 0 {
		digest = hmac.New(sha256.New, fmt.Appendf(nil, "preferences of %s %s", did, s.Store.GetSecrets().TokenKey))
	}
	digest.Write(row)
	const versionBytes = 16
	return preferences, hex.EncodeToString(digest.Sum(nil)[:versionBytes]), err
}

// ReadItem decodes an account's preference of itemType, if it has one, into value.
func ReadItem(store *state.Store, did ids.DID, itemType string, value any) error {
	var preferences Preferences
	return cmp.Or(store.ReadJSONRow(state.PreferencesKey(did), &preferences), preferences.readItem(itemType, value))
}

var privateStateTypes = [...]string{MutesType, BookmarksType, DraftsType}

// UpdateItem stores what modify makes of the preference of itemType, for a request that was authenticated as account.
func UpdateItem[Value any](b *backend.Backend, r *http.Request, account *state.Repo, itemType string, modify func(*Value) error) error {
	return storePreferences(b, r, account, func(preferences *Preferences, _ *commit.Change) error {
		var value Value
		return cmp.Or(requirePrivateState(b.Store), preferences.readItem(itemType, &value), modify(&value), preferences.writeItem(itemType, &value))
	})
}

func requirePrivateState(store *state.Store) error {
	return store.RequireFormat(state.Format3, "the storage of mutes, bookmarks and drafts")
}

func storePreferences(b *backend.Backend, r *http.Request, account *state.Repo, modify func(*Preferences, *commit.Change) error) error {
	did := account.DID
	if err := mutation.CountRequest(r, b.Limits.RecordWrites, did, 1); err != nil {
		return err
	}
	_, err := b.Mutate(mutation.ByOwner(r, account), func(change *commit.Change) error {
		preferences := Preferences{Items: []map[string]json.RawMessage{}}
		row, err := b.Store.ReadRow(state.PreferencesKey(did))
		if row != nil {
			err = json.Unmarshal(row, &preferences)
		}
		if err != nil {
			return err
		}
		previousUsage, _ := preferences.measureUsage(len(row)) // An earlier format has accepted malformed mutes.
		if err := modify(&preferences, change); err != nil {
			return err
		}
		setPreferencesTime(b, r, change)
		return setPreferences(change.Command, preferences, previousUsage)
	})
	return err
}

// preferenceUsage holds the quantities that have a limit.
type preferenceUsage struct{ byteCount, muteCount, mutedListCount int }

// measureUsage takes the length of the row that encodes p.
func (p *Preferences) measureUsage(byteCount int) (preferenceUsage, error) {
	var mutes Mutes
	err := p.readItem(MutesType, &mutes)
	return preferenceUsage{byteCount, len(mutes.DIDs) + len(mutes.RepostDIDs) + len(mutes.QuoteDIDs) + len(mutes.Threads), len(mutes.Lists)}, err
}

// setPreferences lets preferences shrink that are above a limit since an upgrade.
func setPreferences(command *state.Command, preferences Preferences, previous preferenceUsage) error {
	row, encodingErr := xrpc.MarshalUnescaped(preferences)
	usage, err := preferences.measureUsage(len(row))
	if len(row) > max(MaxBytes, previous.byteCount) { // Clients must be able to write back what they read.
		return xrpc.InvalidRequest("preferences, mutes, bookmarks and drafts would take %d bytes, and the limit is %d", len(row), MaxBytes)
	}
	if usage.muteCount > max(MaxMutes, previous.muteCount) || usage.mutedListCount > max(MaxMutedLists, previous.mutedListCount) {
		return xrpc.InvalidRequest("an account can mute at most %d accounts and threads, and %d lists", MaxMutes, MaxMutedLists)
	}
	command.Set(state.PreferencesKey(command.DID), row)
	return cmp.Or(encodingErr, err, setViewerState(command, preferences))
}

// Restore stores a row of preferences, which may be empty, and what is derived from it.
func Restore(command *state.Command, row []byte) error {
	var preferences Preferences
	if command.Rows = append(command.Rows, state.Row{Key: state.PreferencesKey(command.DID), Value: row}); len(row) > 0 {
		if err := json.Unmarshal(row, &preferences); err != nil {
			return err
		}
	}
	return setViewerState(command, preferences)
}

func setViewerState(command *state.Command, preferences Preferences) error {
	derived, err := preferences.deriveViewerState()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(derived)
	if string(encoded) == "{}" {
		command.Delete(state.ViewerStateKey(command.DID))
	} else {
		command.Set(state.ViewerStateKey(command.DID), encoded)
	}
	return err
}
