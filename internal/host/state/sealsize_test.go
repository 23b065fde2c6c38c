package state

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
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
