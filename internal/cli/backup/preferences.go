package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/textfile"
)

// Preferences is the body of getPreferences and putPreferences.
type Preferences struct {
	Items []json.RawMessage `json:"preferences"`
}

// derivedPreferenceType is computed by the host, and not stored.
const derivedPreferenceType = "app.bsky.actor.defs#declaredAgePref"

// personalDetailsType has the birth date, from which the host derives that.
const personalDetailsType = "app.bsky.actor.defs#personalDetailsPref"

func (p Preferences) findItem(itemType string) json.RawMessage {
	for _, item := range p.Items {
		var fields struct {
			Type string `json:"$type"`
		}
		if json.Unmarshal(item, &fields) == nil && fields.Type == itemType {
			return item
		}
	}
	return nil
}

// indexTypes returns the type of each stored item, by its JSON with sorted keys.
func (p Preferences) indexTypes() map[string]string {
	typeByItem := make(map[string]string)
	for _, item := range p.Items {
		var fields map[string]any
		if json.Unmarshal(item, &fields) == nil {
			item, _ = json.Marshal(fields) // Decoded JSON always encodes.
		}
		if itemType, _ := fields["$type"].(string); itemType != derivedPreferenceType {
			typeByItem[string(item)] = itemType
		}
	}
	return typeByItem
}

// Contains reports whether p has every item of other.
func (p Preferences) Contains(other Preferences) bool {
	ownItems := p.indexTypes()
	for item := range other.indexTypes() {
		if _, isPresent := ownItems[item]; !isPresent {
			return false
		}
	}
	return true
}

func (p Preferences) hasTypesOf(other Preferences) bool {
	isOwnType := make(map[string]bool)
	for _, itemType := range p.indexTypes() {
		isOwnType[itemType] = true
	}
	for _, itemType := range other.indexTypes() {
		if !isOwnType[itemType] {
			return false
		}
	}
	return true
}

// UpdatePreferences downloads the preferences.
func (b Backup) UpdatePreferences(ctx context.Context, host *client.Client) error {
	return b.updatePreferences(ctx, host, false)
}

// updatePreferences first copies the stored preferences if the host may have lost some of them. They have no revision, so the
// evidence is that a restore or a move has happened, or, between the owner's backups, that a whole type is gone.
func (b Backup) updatePreferences(ctx context.Context, host *client.Client, followsLoss bool) error {
	var preferences json.RawMessage
	if err := host.Query(ctx, "app.bsky.actor.getPreferences", nil, xrpc.RequireFields(&preferences, "preferences")); err != nil {
		return err
	}
	var received Preferences
	if err := json.Unmarshal(preferences, &received); err != nil {
		return err
	}
	stored, _ := b.ReadPreferences() // A damaged file is replaced.
	// A host withholds the birth date from the session of an app password, but not the age that it derives from it.
	if received.findItem(derivedPreferenceType) != nil && received.findItem(personalDetailsType) == nil {
		if details := stored.findItem(personalDetailsType); details != nil {
			received.Items = append(received.Items, details)
			preferences, _ = xrpc.MarshalUnescaped(received) // Decoded JSON always encodes.
		} else if b.IncludesStatus {
			b.ReportWarning("the backup lacks the birth date, which this session may not read; sign in with the account's own password, and repeat it once")
		}
	}
	if (followsLoss || b.RetainsEveryRevision) && !received.Contains(stored) || b.IncludesStatus && !received.hasTypesOf(stored) {
		path, err := WritePreferencesCopy(cmp.Or(b.RetainedDirectory, b.Directory), stored)
		if err != nil {
			return err
		}
		b.ReportWarning(fmt.Sprintf("%s lacks preferences or drafts of the earlier copy; to restore them, send %s to putPreferences", host.Session().Host, path))
	}
	path := filepath.Join(b.Directory, preferencesFileName)
	if err := renameio.WriteFile(path, preferences, 0o600); err != nil {
		return err
	}
	_ = os.Chtimes(path, time.Time{}, time.Now()) // Only refines the file system's coarser timestamp.
	return nil
}

// WritePreferencesCopy writes preferences to a file in directory that is named by its content, and returns its path.
func WritePreferencesCopy(directory string, preferences Preferences) (string, error) {
	content, err := xrpc.MarshalUnescaped(preferences)
	if err := errors.Join(err, os.MkdirAll(directory, 0o700)); err != nil {
		return "", err
	}
	path := filepath.Join(directory, fmt.Sprintf("preferences-%.8x.json", sha256.Sum256(content)))
	return path, renameio.WriteFile(path, content, 0o600)
}

// HasPreferences is false for a backup that was made from an export.
func (b Backup) HasPreferences() bool { return b.HasPreferencesSince(time.Time{}) }

// HasPreferencesSince reports whether the file of preferences was written at or after instant.
func (b Backup) HasPreferencesSince(instant time.Time) bool {
	info, err := os.Stat(filepath.Join(b.Directory, preferencesFileName))
	return err == nil && !info.ModTime().Before(instant)
}

// ReadPreferences returns nil Items if the backup has no file of preferences.
func (b Backup) ReadPreferences() (preferences Preferences, err error) {
	path := filepath.Join(b.Directory, preferencesFileName)
	content, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return preferences, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &preferences)
	}
	if err != nil {
		return preferences, fmt.Errorf("%s is damaged; repair it, or delete it to do without the preferences: %w", path, err)
	}
	return preferences, nil
}

// HasLaterPreferences compares the times of the files, because preferences have no revision.
func (b Backup) HasLaterPreferences(other Backup) bool {
	info, err := os.Stat(filepath.Join(b.Directory, preferencesFileName))
	otherInfo, otherErr := os.Stat(filepath.Join(other.Directory, preferencesFileName))
	return err == nil && (otherErr != nil || info.ModTime().After(otherInfo.ModTime()))
}

// RestorePreferences uploads the preferences, if the backup has them. A standard host refuses those outside
// app.bsky, so for one they are left out, and their types are returned.
func (b Backup) RestorePreferences(ctx context.Context, host *client.Client, isStandardHost bool) (omittedTypes []string, err error) {
	preferences, err := b.ReadPreferences()
	if err != nil || preferences.Items == nil {
		return nil, err
	}
	preferences.Items = slices.DeleteFunc(preferences.Items, func(item json.RawMessage) bool {
		var fields struct {
			Type string `json:"$type"`
		}
		if !isStandardHost || json.Unmarshal(item, &fields) == nil && strings.HasPrefix(fields.Type, "app.bsky.") {
			return false
		}
		omittedTypes = append(omittedTypes, fields.Type)
		return true
	})
	body, err := xrpc.MarshalUnescaped(preferences)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(filepath.Join(b.Directory, preferencesFileName))
	if err != nil {
		return nil, err
	}
	header := http.Header{handover.PreferencesTimeHeader: {info.ModTime().Format(time.RFC3339Nano)}}
	return omittedTypes, b.callInOrder(ctx, host, "app.bsky.actor.putPreferences", "application/json", header, NewBody(body), nil)
}
