package dataset

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

var testConfig = Config{Accounts: 3000, MeanFollows: 60, Followers: 800}

func newTestDataset(t testing.TB, shardCount int) *Dataset {
	t.Helper()
	data := New(testConfig, 7, []string{"http://a.test", "http://b.test"})
	for index := range shardCount {
		if err := data.ComputeTableShard(population.Share{Index: index, Count: shardCount}); err != nil {
			t.Fatal(err)
		}
	}
	return data
}

func TestShardsComposeTheTableOfValidGenesisOperations(t *testing.T) {
	whole, sharded := newTestDataset(t, 1), newTestDataset(t, 7)
	if !bytes.Equal(whole.table, sharded.table) {
		t.Fatal("the table of 7 shards differs from that of 1")
	}
	for _, account := range []Account{0, 1, Account(testConfig.Accounts - 1)} {
		entry, err := whole.BuildGenesisEntry(account)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := plc.ValidateLog(sharded.GetDID(account), []plc.Entry{entry}); err != nil {
			t.Errorf("account %d: %v", account, err)
		}
	}
}

func TestFollowGraphHasTheConfiguredSize(t *testing.T) {
	data := New(testConfig, 7, []string{"http://a.test"})
	followCount, followerCount := 0, 0
	for account := range Account(data.Accounts) {
		follows := data.ListFollows(account)
		followCount += len(follows)
		if slices.Contains(follows, MostFollowed) {
			followerCount++
		}
		if slices.Sort(follows); slices.Contains(follows, account) || len(slices.Compact(follows)) != len(follows) {
			t.Fatalf("account %d follows itself or another account twice", account)
		}
	}
	if mean := float64(followCount) / float64(data.Accounts); followerCount != data.Followers || mean < 56 || mean > 64 {
		t.Errorf("followers=%d and mean follows=%.1f, expected %d and about 60", followerCount, mean, data.Followers)
	}
}

func TestRecordsAreCanonicalAndOrderedAfterChanges(t *testing.T) {
	data := newTestDataset(t, 1)
	const account = 5
	like := data.BuildReaction(NewKey(population.Like, InitialRev.Time()), 9, data.ListPosts(9)[0])
	deletion := repo.Write{Action: repo.ActionDelete, Path: data.ListPosts(account)[0].String()}
	var paths []string
	for _, record := range data.ListRecords(account, []repo.Write{like, deletion}) {
		if err := dagcbor.Validate(record.Record); err != nil {
			t.Errorf("%s: %v", record.Path, err)
		}
		paths = append(paths, record.Path)
	}
	if !slices.IsSorted(paths) || !slices.Contains(paths, like.Path) || slices.Contains(paths, deletion.Path) {
		t.Errorf("paths %v are not sorted, lack %s or have %s", paths, like.Path, deletion.Path)
	}
}

func TestParseHandleAcceptsOnlyHandlesOfTheDataset(t *testing.T) {
	data := New(testConfig, 7, nil)
	for handle, expected := range map[string]bool{
		"account0.test": true, "account2999.test": true, "account3000.test": false, "account-1.test": false, "account01.test": false, "5": false,
	} {
		if _, found := data.ParseHandle(handle); found != expected {
			t.Errorf("ParseHandle(%q) found=%t, expected %t", handle, found, expected)
		}
	}
}

func TestValidateNamesTheFieldBeyondEachLimit(t *testing.T) {
	for config, expectedField := range map[Config]string{
		{Accounts: MinAccounts, MeanFollows: 1, Followers: MinAccounts - 1}:    "",
		{Accounts: MaxAccounts, MeanFollows: MaxMeanFollows, Followers: 1}:     "",
		{Accounts: MinAccounts - 1, MeanFollows: 1, Followers: 1}:              "accounts",
		{Accounts: MaxAccounts + 1, MeanFollows: 1, Followers: 1}:              "accounts",
		{Accounts: MinAccounts, MeanFollows: 0, Followers: 1}:                  "meanFollows",
		{Accounts: MinAccounts, MeanFollows: MaxMeanFollows + 1, Followers: 1}: "meanFollows",
		{Accounts: MinAccounts, MeanFollows: 1, Followers: MinAccounts}:        "followers",
	} {
		if err := config.Validate(); (err == nil) != (expectedField == "") || err != nil && !strings.HasPrefix(err.Error(), expectedField) {
			t.Errorf("%+v: error = %v, expected one about %q", config, err, expectedField)
		}
	}
}

func BenchmarkGenesis(b *testing.B) {
	data := New(testConfig, 7, []string{"http://a.test"})
	for index := 0; b.Loop(); index++ {
		if _, err := data.SignGenesis(Account(index)); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkRepository(b *testing.B) {
	data := newTestDataset(b, 1)
	for index := 0; b.Loop(); index++ {
		if _, _, err := BuildTree(data.ListRecords(Account(index%data.Accounts), nil)); err != nil {
			b.Fatal(err)
		}
	}
}

// The digest is that of the datasets with which the published figures were measured.
func TestDefaultsKeepTheRepositoriesOfEarlierVersions(t *testing.T) {
	data, digest := newTestDataset(t, 1), sha256.New()
	for account := range Account(data.Accounts) {
		for _, record := range data.ListRecords(account, nil) {
			digest.Write(append([]byte(record.Path), record.Record...))
		}
	}
	const expected = "6e1fbc7f8e4f9adb"
	if actual := hex.EncodeToString(digest.Sum(nil)[:8]); actual != expected {
		t.Errorf("the digest of all records is %s, expected %s", actual, expected)
	}
}
