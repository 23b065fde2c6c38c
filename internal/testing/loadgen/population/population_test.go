package population_test

import (
	"bytes"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/population/populationtest"
)

func TestFollowGraphHasTheStatedCounts(t *testing.T) {
	model := populationtest.New(t, population.WholeShare)
	followerCount := 0
	for id := range model.Owned() {
		follows := slices.Sorted(slices.Values(model.ListFollows(id)))
		if len(slices.Compact(follows)) != model.Account(id).BulkCount(population.Follow) || slices.Contains(follows, id) {
			t.Errorf("account %d follows %v, expected %d distinct other accounts", id, follows, model.Account(id).BulkCount(population.Follow))
		}
		if slices.Contains(follows, populationtest.Celebrity) {
			followerCount++
		}
	}
	if followerCount != populationtest.CelebrityFollowers {
		t.Errorf("the celebrity has %d followers, expected %d", followerCount, populationtest.CelebrityFollowers)
	}
}

func TestSharesAgreeOnBulkRecords(t *testing.T) {
	whole, part := populationtest.New(t, population.WholeShare), populationtest.New(t, population.Share{Index: 1, Count: 3})
	for id := range whole.Owned() {
		var expected, actual []byte
		for key, subject := range whole.BulkRecords(id) {
			expected = whole.AppendRecord(expected, id, key, subject)
			if parsed, valid := population.ParsePath(key.String()); !valid || parsed != key || part.GetPresence(id, key, 0) != population.Present {
				t.Fatalf("%v of account %d is not recognized", key, id)
			}
			if whole.GetPresence(id, key+1<<10, 0) != population.Absent {
				t.Fatalf("the key after %v of account %d is not absent", key, id)
			}
		}
		for key, subject := range part.BulkRecords(id) {
			actual = part.AppendRecord(actual, id, key, subject)
		}
		if !bytes.Equal(expected, actual) || len(whole.ListAllPresent(id, 0)) != whole.Account(id).BulkTotal()+1 {
			t.Fatalf("the records of account %d differ between shares or from their list", id)
		}
	}
}

func TestPresenceFollowsOutcomes(t *testing.T) {
	const absent, uncertain, present = population.Absent, population.Uncertain, population.Present
	for name, test := range map[string]struct {
		creation, deletion history.Outcome
		retried            bool
		expected           [3]population.Presence // At the revisions 9, 10 (the creation) and 20 (the deletion).
	}{
		"created":          {history.Acknowledged, "", false, [3]population.Presence{absent, present, present}},
		"refused":          {history.Failed, "", false, [3]population.Presence{absent, absent, absent}},
		"timed out":        {history.Unknown, "", false, [3]population.Presence{uncertain, uncertain, uncertain}},
		"deleted":          {history.Acknowledged, history.Acknowledged, false, [3]population.Presence{absent, present, absent}},
		"deletion refused": {history.Acknowledged, history.Failed, false, [3]population.Presence{absent, present, present}},
		"deletion unknown": {history.Acknowledged, history.Unknown, false, [3]population.Presence{absent, uncertain, uncertain}},
		"both retried":     {history.Acknowledged, history.Acknowledged, true, [3]population.Presence{uncertain, uncertain, absent}},
	} {
		model := populationtest.New(t, population.WholeShare)
		account := model.Account(populationtest.Person)
		creation := account.BeginCreate(population.Post, population.Subject{})
		account.Finish([]population.Operation{creation}, test.creation, 10, test.retried)
		if test.deletion != "" {
			account.Finish([]population.Operation{account.BeginDelete(creation.Key)}, test.deletion, 20, test.retried)
		}
		for index, rev := range []ids.TID{9, 10, 20} {
			if actual := model.GetPresence(populationtest.Person, creation.Key, rev); actual != test.expected[index] {
				t.Errorf("%s: presence at revision %d is %d, expected %d", name, rev, actual, test.expected[index])
			}
		}
	}
}

func TestRecordWithARepeatedCreationIsDeletedToo(t *testing.T) {
	account := populationtest.New(t, population.WholeShare).Account(0)
	creation := account.BeginCreate(population.Post, population.Subject{})
	account.Finish([]population.Operation{creation}, history.Acknowledged, 1, true)
	if deletion, isDrawn := account.BeginRandomDelete(population.NewRandom(1)); !isDrawn || deletion.Key != creation.Key {
		t.Errorf("BeginRandomDelete = %v, %t; expected the key %v", deletion.Key, isDrawn, creation.Key)
	}
}

func TestParseShare(t *testing.T) {
	for text, valid := range map[string]bool{"3/16": true, " 1000/1000 ": true, "1/1001": false, "0/2": false, "3/2": false, "3": false} {
		if _, err := population.ParseShare(text); (err == nil) != valid {
			t.Errorf("ParseShare(%q) error = %v, expected validity %t", text, err, valid)
		}
	}
}
