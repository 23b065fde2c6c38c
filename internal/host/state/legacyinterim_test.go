package state

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
)

func TestLegacyInterimIsMerged(t *testing.T) {
	buildLegacySeal := func(password string, lastChangeTime ids.TID, fields string) *Seal {
		return &Seal{IssuedAt: 102, Account: &Account{PasswordHash: []byte(password), Takendown: true}, Details: fmt.Appendf(nil,
			`{"interim":{"baseTime":%q,"firstChangeTime":%q,"lastChangeTime":%q,"passwordDigest":%q,"fields":[%s,"takendown"]}}`,
			ids.TID(100), ids.TID(300), lastChangeTime, computeShortDigest([]byte("backup")), fields)}
	}
	buildLostSeal := func(password string) *Seal {
		return &Seal{IssuedAt: 200, Account: &Account{PasswordHash: []byte(password)}}
	}
	continued := buildLegacySeal("first", 300, `"password"`)
	continued.IssuedAt = 600
	if err := continued.RecordChange(buildLegacySeal("first", 300, `"password"`), 500, Intent{}); err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		other            *Seal
		fields, expected string
	}{
		{buildLostSeal("backup"), `"password"`, "later"},
		{buildLostSeal("lost"), `"password"`, "lost"},
		{buildLostSeal("lost"), `"password","resetByAdministrator"`, "later"},
		{continued, `"password"`, "later"},
	} {
		merged, err := CombineSeals(test.other, buildLegacySeal("later", 400, test.fields), nil)
		if err != nil {
			t.Fatal(err)
		}
		if string(merged.Account.PasswordHash) != test.expected || !merged.Account.Takendown {
			t.Errorf("fields %s: password = %q, takendown = %t; expected %q and true", test.fields, merged.Account.PasswordHash, merged.Account.Takendown, test.expected)
		}
	}
}
