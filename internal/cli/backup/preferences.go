package backup

import (
	"context"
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

// UpdatePreferences downloads the preferences.
func (b Backup) UpdatePreferences(ctx context.Context, host *client.Client) error {
	var preferences json.RawMessage
	if err := host.Query(ctx, "app.bsky.actor.getPreferences", nil, xrpc.RequireFields(&preferences, "preferences")); err != nil {
		return err
	}
	path := filepath.Join(b.Directory, preferencesFileName)
	if err := renameio.WriteFile(path, preferences, 0o600); err != nil {
		return err
	}
	_ = os.Chtimes(path, time.Time{}, time.Now()) // Only refines the file system's coarser timestamp.
	return nil
}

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
