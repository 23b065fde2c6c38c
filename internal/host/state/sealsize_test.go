package state

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// recordPreferences returns a successor of previous with a takedown, itemCount empty preferences and one of textBytes bytes.
func recordPreferences(previous *Seal, itemCount, textBytes int) (*Seal, error) {
	row := fmt.Appendf(nil, `{"preferences":[{"$type":"text","text":%q}`, strings.Repeat("x", textBytes))
	for index := range itemCount {
		row = fmt.Appendf(row, `,{"$type":"%d"}`, index)
	}
	seal := &Seal{IssuedAt: previous.GetTime() + 1000, Account: &Account{Takendown: true}, Extension: &SealExtension{Preferences: append(row, "]}"...)}}
	return seal, seal.RecordChange(previous, 500, Intent{})
}

func buildSealWithManyChanges(t *testing.T, itemCount int) *Seal {
	seal, err := recordPreferences(&Seal{IssuedAt: 100, Account: &Account{}}, itemCount, 0)
	if err != nil {
		t.Fatal(err)
	}
	return seal
}

func TestSmallSealFitsAfterManyPreferenceChanges(t *testing.T) {
	seal := buildSealWithManyChanges(t, 1000)
	small := seal.DeriveSmallSeal()
	if size := small.estimateSize(); size > firehose.MaxSmallSealSize {
		t.Errorf("size = %d, expected at most %d", size, firehose.MaxSmallSealSize)
	}
	if !seal.Reflects(small) || small.Reflects(seal) {
		t.Error("the full seal does not supersede its small form")
	}
	if merged, err := CombineSeals(small, &Seal{IssuedAt: 200, Account: &Account{}}, nil); err != nil || !merged.Account.Takendown {
		t.Errorf("the merge lacks the small seal's takedown; error = %v", err)
	}
}

func TestGrowthOfAChangedPreferenceIsLimited(t *testing.T) {
	const itemCount = 3000
	seal := buildSealWithManyChanges(t, itemCount)
	if _, err := recordPreferences(seal, itemCount, 200<<10); err == nil || xrpc.ToError(err).Status != http.StatusServiceUnavailable {
		t.Errorf("error = %v, expected status 503", err)
	}
	if _, err := recordPreferences(seal, itemCount, 100<<10); err != nil {
		t.Error(err)
	}
}

// The full seal has one preference from its Base, which can be that of the other history, and one from its branch.
func TestMergeOfASmallSealDoesNotSupersedeItsFullForm(t *testing.T) {
	addPreference := func(baseTime, changeTime ids.TID, textBytes int) *Seal {
		baseItem := fmt.Sprintf(`{"$type":"base%d"}`, baseTime)
		previous := &Seal{IssuedAt: baseTime, Account: &Account{}, Extension: &SealExtension{Preferences: fmt.Appendf(nil, `{"preferences":[%s]}`, baseItem)}}
		row := fmt.Appendf(nil, `{"preferences":[%s,{"$type":"branch%d","text":%q}]}`, baseItem, changeTime, strings.Repeat("x", textBytes))
		seal := &Seal{IssuedAt: changeTime, Account: &Account{}, Extension: &SealExtension{Preferences: row}}
		if err := seal.RecordChange(previous, changeTime-100, Intent{}); err != nil {
			t.Fatal(err)
		}
		return seal
	}
	full := addPreference(200, 2000, firehose.MaxSmallSealSize)
	for _, other := range []*Seal{addPreference(100, 1000, 1), addPreference(100, 3000, 1), addPreference(200, 1000, 1), addPreference(200, 3000, 1)} {
		merged, err := CombineSeals(other, full.DeriveSmallSeal(), nil)
		if err == nil {
			merged, err = CombineSeals(merged, full, nil)
		}
		if err != nil {
			t.Fatal(err)
		}
		var itemTypes []string
		for _, part := range splitPreferences(merged.Extension) {
			itemTypes = append(itemTypes, part.itemType)
		}
		expected := []string{"base200", "branch2000", fmt.Sprintf("branch%d", other.GetTime())}
		if slices.Sort(expected); !slices.Equal(slices.Sorted(slices.Values(itemTypes)), expected) {
			t.Errorf("with version %v, the preferences are %v, expected %v", other.GetVersion(), itemTypes, expected)
		}
	}
}
