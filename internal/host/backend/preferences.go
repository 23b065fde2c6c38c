package backend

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
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// Limits of preferences.
const (
	MaxPreferencesBytes = 256 << 10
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

func (b *Backend) readJSONRow(key []byte, value any) error {
	row, err := b.Store.ReadRow(key)
	if row == nil {
		return err
	}
	return json.Unmarshal(row, value)
}

// ReadViewerState returns nil if the state of did is empty.
func (b *Backend) ReadViewerState(did ids.DID) (stored *ViewerState, err error) {
	err = b.readJSONRow(state.ViewerStateKey(did), &stored)
	return stored, err
}

// readPreferences also returns a digest of the preferences. It is keyed if it covers a birth date, which a reader could otherwise guess.
func (b *Backend) readPreferences(did ids.DID) (preferences Preferences, version string, _ error) {
	row, err := b.Store.ReadRow(state.PreferencesKey(did))
	if row == nil {
		row = []byte(`{"preferences":[]}`)
	}
	err, digest := cmp.Or(err, json.Unmarshal(row, &preferences)), sha256.New()
	if preferences.findItem(personalDetailsType) >= 0 {
		digest = hmac.New(sha256.New, fmt.Appendf(nil, "preferences of %s %s", did, b.Store.GetSecrets().TokenKey))
	}
	digest.Write(row)
	const versionBytes = 16
	return preferences, hex.EncodeToString(digest.Sum(nil)[:versionBytes]), err
}

// ReadPreference decodes an account's preference of itemType, if it has one, into value.
func (b *Backend) ReadPreference(did ids.DID, itemType string, value any) error {
	var preferences Preferences
	return cmp.Or(b.readJSONRow(state.PreferencesKey(did), &preferences), preferences.readItem(itemType, value))
}

var privateStateTypes = [...]string{MutesType, BookmarksType, DraftsType}

// UpdatePreference stores what modify makes of the preference of itemType, for a request that was authenticated as account.
func UpdatePreference[Value any](b *Backend, r *http.Request, account *state.Repo, itemType string, modify func(*Value) error) error {
	return b.storePreferences(r, account, func(preferences *Preferences, change *commit.Change) error {
		if err := b.CheckNotMoving(change.Current); err != nil {
			return err
		}
		var value Value
		return cmp.Or(b.requirePrivateState(), preferences.readItem(itemType, &value), modify(&value), preferences.writeItem(itemType, &value))
	})
}

// ReplacePreferences stores an account's preferences. Clients write back stale or partial copies, so stored
// private state is removed only in a move to this host, and replaced only then or after an import. swapVersion, if set,
// must be the version that getPreferences returns.
func (b *Backend) ReplacePreferences(r *http.Request, account *state.Repo, replacement Preferences, swapVersion string) error {
	forbiddenTypes, err := b.listForbiddenTypes(r, writeMethodsByType)
	if err != nil {
		return err
	}
	if slices.Contains(forbiddenTypes, personalDetailsType) && replacement.findItem(personalDetailsType) >= 0 {
		return xrpc.InvalidRequest("%s needs a session that was opened with the account's own password", personalDetailsType)
	}
	replacement.removeItems(append(forbiddenTypes, declaredAgeType))
	return b.storePreferences(r, account, func(preferences *Preferences, change *commit.Change) error {
		current := change.Current
		if swapVersion != "" {
			if _, version, err := b.readPreferences(account.DID); err != nil || version != swapVersion {
				return cmp.Or[error](err, xrpc.NewError(http.StatusBadRequest, "InvalidSwap", "swapVersion is %.40q, but the preferences now have version %s", swapVersion, version))
			}
		}
		isArriving, err := b.isArriving(current)
		if err != nil || current.IsLeaving() && !isArriving {
			return cmp.Or(err, newMovingError(current))
		}
		stored, isImport := *preferences, isArriving || current.IsDeactivated() && current.RevisionFloor != 0
		if isArriving {
			if err := b.checkIsMover(r, account.DID); err != nil {
				return err
			}
		}
		preferences.Items = slices.Clone(replacement.Items)
		if index := stored.findItem(personalDetailsType); index >= 0 && slices.Contains(forbiddenTypes, personalDetailsType) {
			preferences.Items = slices.Insert(preferences.Items, min(index, len(preferences.Items)), stored.Items[index])
		}
		if stored.encodeSettings() != preferences.encodeSettings() {
			if err := b.recordSettingsChange(r, change, !isImport && swapVersion == ""); err != nil {
				return err
			}
		}
		isFromOtherHost := isArriving && current.OtherHost() != "" && current.OtherHost() != b.PublicURL
		for _, itemType := range privateStateTypes {
			isReplaced := preferences.findItem(itemType) >= 0
			if index := stored.findItem(itemType); index >= 0 && !(isImport && isReplaced) && (!isFromOtherHost || slices.Contains(forbiddenTypes, itemType)) {
				err = cmp.Or(err, preferences.writeItem(itemType, stored.Items[index]))
			} else if isReplaced {
				err = cmp.Or(err, b.requirePrivateState())
			}
		}
		return err
	})
}

func (b *Backend) requirePrivateState() error {
	return b.RequireFormat(state.Format3, "the storage of mutes, bookmarks and drafts")
}

// isArriving reports whether this host is the destination of a move. A return to a former host begins with the import.
func (b *Backend) isArriving(account *state.Repo) (bool, error) {
	switch {
	case !account.IsFenced() || !account.IsDeactivated():
		return false, nil
	case account.IsLeaving():
		return account.HasDeparted() && account.RevisionFloor != 0, nil
	}
	lacksCommits, err := b.Store.LacksCommits(account)
	return !lacksCommits || account.OtherHost() != "", err
}

// CheckNotMoving refuses a write at either end of a move. The source may have been copied already, and the
// destination's copy may yet be replaced or abandoned.
func (b *Backend) CheckNotMoving(account *state.Repo) error {
	isArriving, err := b.isArriving(account)
	if err == nil && (account.IsLeaving() || isArriving) {
		return newMovingError(account)
	}
	return err
}

func newMovingError(account *state.Repo) error {
	return xrpc.NewError(http.StatusBadRequest, "AccountMigrated",
		"account %s has moved or is moving; write to the host in its DID document, call activateAccount to resume here, or call importRepo first to return", account.DID)
}

func (b *Backend) storePreferences(r *http.Request, account *state.Repo, modify func(*Preferences, *commit.Change) error) error {
	did := account.DID
	if err := CountRequest(r, b.Limits.RecordWrites, did, 1); err != nil {
		return err
	}
	if err := b.CheckStillHosted(r, did); err != nil {
		return err
	}
	_, err := b.UpdateAsOwner(r, account, func(change *commit.Change) error {
		if err := cmp.Or(b.CheckNotOvertaken(r, change.Current), b.CheckMigrationVersion(r, change)); err != nil {
			return err
		}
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
		b.setPreferencesTime(r, change)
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
	if len(row) > max(MaxPreferencesBytes, previous.byteCount) { // Clients must be able to write back what they read.
		return xrpc.InvalidRequest("preferences, mutes, bookmarks and drafts would take %d bytes, and the limit is %d", len(row), MaxPreferencesBytes)
	}
	if usage.muteCount > max(MaxMutes, previous.muteCount) || usage.mutedListCount > max(MaxMutedLists, previous.mutedListCount) {
		return xrpc.InvalidRequest("an account can mute at most %d accounts and threads, and %d lists", MaxMutes, MaxMutedLists)
	}
	command.Set(state.PreferencesKey(command.DID), row)
	return cmp.Or(encodingErr, err, setViewerState(command, preferences))
}

// RestorePreferences stores a row of preferences, which may be empty, and what is derived from it.
func RestorePreferences(command *state.Command, row []byte) error {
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
