package repostore

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/viewstate"
)

// labelTakedownKeyPrefix and Takedown.Cursor are the resume state key of a subject's JSON array of viewstate.LabelTakedown.
const labelTakedownKeyPrefix = "labelTakedown/"

func newLabelTakedownKey(did ids.DID, path string) []byte {
	return slices.Concat(resumeStatePrefix, []byte(labelTakedownKeyPrefix+Takedown{DID: did, Path: path}.Cursor()))
}

// ParseLabelTakedowns returns nothing for any other entry of the resume state.
func ParseLabelTakedowns(key string, value []byte) (takedowns []viewstate.LabelTakedown, err error) {
	if strings.HasPrefix(key, labelTakedownKeyPrefix) {
		if err := json.Unmarshal(value, &takedowns); err != nil {
			return nil, fmt.Errorf("checkpoint key %q: %w", key, err)
		}
	}
	return takedowns, nil
}

// LoadLabelTakedowns returns those of one subject.
func LoadLabelTakedowns(reader store.Getter, did ids.DID, path string) (takedowns []viewstate.LabelTakedown, err error) {
	_, err = store.View(reader, newLabelTakedownKey(did, path), func(value []byte) error { return json.Unmarshal(value, &takedowns) })
	return takedowns, err
}

// ListLabelTakedowns implements viewstate.LabelTakedownStore.ListLabelTakedowns.
func ListLabelTakedowns(reader writeback.Reader, cursor string) (page viewstate.LabelTakedownPage, err error) {
	entries, err := ScanResumeState(reader, labelTakedownKeyPrefix+cursor, string(store.PrefixEnd([]byte(labelTakedownKeyPrefix))), viewstate.MaxLabelTakedowns+1)
	if len(entries) > viewstate.MaxLabelTakedowns {
		entries, page.Cursor = entries[:viewstate.MaxLabelTakedowns], strings.TrimPrefix(entries[viewstate.MaxLabelTakedowns].Key, labelTakedownKeyPrefix)
	}
	for _, entry := range entries {
		takedowns, err := ParseLabelTakedowns(entry.Key, entry.Value)
		if err != nil {
			return page, err
		}
		page.Takedowns = append(page.Takedowns, takedowns...)
	}
	return page, err
}

// isSubjectTakenDown reports whether the operator or a labeler has taken down an account or, with a path, a record.
// getVersion returns the CID of the record, and is called only if a takedown is limited to one.
func isSubjectTakenDown(reader store.Getter, did ids.DID, path string, getVersion func() (cid.CID, error)) (bool, error) {
	if _, isFound, err := store.Get(reader, newTakedownKey(did, path)); isFound || err != nil {
		return isFound, err
	}
	takedowns, err := LoadLabelTakedowns(reader, did, path)
	for _, takedown := range takedowns {
		if takedown.State != viewstate.LabelApplied {
			continue
		}
		if takedown.Version == "" || path == "" {
			return true, nil
		}
		if version, err := getVersion(); err != nil || version.Defined() && version.String() == takedown.Version {
			return err == nil, err
		}
	}
	return false, err
}

func (m *Machine) applyLabelTakedowns(tx Transaction, w *repoWriter, updates []viewstate.LabelTakedown) error {
	for _, update := range updates {
		stored, err := LoadLabelTakedowns(w.tx, update.DID, update.Path)
		if err != nil {
			return err
		}
		merged, isChanged := viewstate.MergeLabelTakedown(stored, update)
		if !isChanged {
			continue
		}
		if key := newLabelTakedownKey(update.DID, update.Path); len(merged) == 0 {
			w.tx.Delete(key)
		} else {
			value, _ := json.Marshal(merged) // It has only strings and integers.
			w.tx.Set(key, value)
		}
		if err := m.refreshSubject(tx, w, Takedown{DID: update.DID, Path: update.Path, IsApplied: update.State == viewstate.LabelApplied}); err != nil {
			return err
		}
	}
	return nil
}
