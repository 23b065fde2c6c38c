package backend

import (
	"encoding/json"
	"slices"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/state"
)

// Limits of preferences.
const (
	MaxPreferencesBytes = 256 << 10
	MaxMutes            = 2000
)

// mutesType is the $type of the preference that lists muted accounts, so that backups and moves include them.
// The reference PDS refuses preferences outside app.bsky.
const mutesType = `"app.bsky.actor.defs#mumbleMutesPref"`

// Preferences is the body of getPreferences and putPreferences.
type Preferences struct {
	Items []map[string]json.RawMessage `json:"preferences"`
}

func isMutesItem(item map[string]json.RawMessage) bool { return string(item["$type"]) == mutesType }

// ListMutes returns the muted accounts, sorted.
func (p *Preferences) ListMutes() (dids []ids.DID, err error) {
	if index := slices.IndexFunc(p.Items, isMutesItem); index >= 0 {
		if json.Unmarshal(p.Items[index]["dids"], &dids) != nil || len(dids) > MaxMutes {
			return nil, xrpc.InvalidRequest("the preference %s needs dids with at most %d DIDs", mutesType, MaxMutes)
		}
	}
	slices.Sort(dids)
	return slices.Compact(dids), nil
}

// SetMutes replaces the muted accounts.
func (p *Preferences) SetMutes(dids []ids.DID) error {
	encoded, err := json.Marshal(dids)
	if p.Items = slices.DeleteFunc(p.Items, isMutesItem); len(dids) > 0 {
		p.Items = append(p.Items, map[string]json.RawMessage{"$type": json.RawMessage(mutesType), "dids": encoded})
	}
	return err
}

// buildMutesKey returns the key of a copy of the mutes, which spares each proxied request the decoding of all preferences.
func buildMutesKey(did ids.DID) []byte { return append(state.DetailsKey(did), 'm') }

func (b *Backend) readJSONRow(key []byte, value any) error {
	row, err := b.Store.ReadRow(key)
	if row == nil {
		return err
	}
	return json.Unmarshal(row, value)
}

// ReadMutes returns the accounts that did has muted, sorted.
func (b *Backend) ReadMutes(did ids.DID) (dids []ids.DID, err error) {
	err = b.readJSONRow(buildMutesKey(did), &dids)
	return dids, err
}

// UpdatePreferences stores what modify makes of an account's preferences.
func (b *Backend) UpdatePreferences(did ids.DID, modify func(*Preferences) error) error {
	if err := b.Limits.RecordWrites.Take(string(did), 1); err != nil {
		return err
	}
	_, err := b.UpdateAccount(did, func(change *commit.Change) error {
		preferences := Preferences{Items: []map[string]json.RawMessage{}}
		if err := b.readJSONRow(state.PreferencesKey(did), &preferences); err != nil {
			return err
		}
		if err := modify(&preferences); err != nil {
			return err
		}
		change.Account = nil
		return setPreferences(change.Command, preferences)
	})
	return err
}

func setPreferences(command *state.Command, preferences Preferences) error {
	encoded, err := json.Marshal(preferences)
	if err != nil {
		return err
	}
	command.Set(state.PreferencesKey(command.DID), encoded)
	mutes, err := preferences.ListMutes()
	if err != nil || len(mutes) == 0 {
		command.Delete(buildMutesKey(command.DID))
		return err
	}
	if len(encoded) > MaxPreferencesBytes { // Clients must be able to write back what they read.
		return xrpc.InvalidRequest("preferences and mutes take %d bytes, and the limit is %d", len(encoded), MaxPreferencesBytes)
	}
	encoded, err = json.Marshal(mutes)
	command.Set(buildMutesKey(command.DID), encoded)
	return err
}
