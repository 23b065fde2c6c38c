package dataset

import (
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

var readerFollows = workload.Distribution{Type: "lognormal", Mean: 400, Sigma: 1.1, Max: 20_000}

func TestMillionReadersAmongThirtyMillionAccounts(t *testing.T) {
	const hostCount, sampleSize = 12, 10_000
	config := Config{
		Accounts: 30_000_000, MeanFollows: 1, Followers: 8_000_000,
		Readers: Readers{Count: 1_000_000, Follows: readerFollows, MassFollowers: 5, MassFollows: 50_000},
	}
	if err := config.Validate(); err != nil {
		t.Fatal(err)
	}
	data := &Dataset{Config: config, seed: 2} // The graph needs no DID table.
	readers := data.ListReaders()
	if distinct := slices.Compact(slices.Sorted(slices.Values(readers))); len(distinct) != config.Readers.Count || distinct[0] == MostFollowed {
		t.Fatalf("%d distinct readers from account %d on, expected %d without MostFollowed", len(distinct), distinct[0], config.Readers.Count)
	}
	for _, account := range readers[:5] {
		if follows := slices.Compact(slices.Sorted(slices.Values(data.ListFollows(account)))); len(follows) != 50_000 {
			t.Errorf("the mass follower %d has %d distinct follows, expected 50000", account, len(follows))
		}
	}
	var followCount, largestCount, followerCount int
	var countsByHost [hostCount]int
	for _, account := range readers[5:][:sampleSize] {
		follows := data.ListFollows(account)
		followCount, largestCount = followCount+len(follows), max(largestCount, len(follows))
		if countsByHost[account%hostCount]++; follows[0] == MostFollowed {
			followerCount++
		}
	}
	if mean := followCount / sampleSize; mean < 380 || mean > 420 || largestCount < 5000 {
		t.Errorf("the readers follow %d accounts on average and at most %d, expected about 400 and above 5000", mean, largestCount)
	}
	if followerCount < 2400 || followerCount > 2900 || slices.Min(countsByHost[:]) < sampleSize/hostCount*8/10 {
		t.Errorf("%d readers follow MostFollowed, and the hosts have %v, expected about 2667 and equal counts", followerCount, countsByHost)
	}
}

func TestAvatarsAndPopularPosts(t *testing.T) {
	data := newTestDataset(t, 1)
	data.AvatarFraction, data.PopularPosts = 0.9, 300
	avatarCount := 0
	for account := range Account(data.Accounts) {
		record := data.buildProfile(account).Record
		avatar := dagcbor.Value(record).Get("avatar").Get("ref").Link()
		if err := dagcbor.Validate(record); err != nil || avatar != data.GetAvatar(account) {
			t.Fatalf("the profile of account %d has the avatar %v, expected %v; error: %v", account, avatar, data.GetAvatar(account), err)
		}
		if avatar.Defined() {
			avatarCount++
		}
	}
	if avatarCount < 2600 || avatarCount > 2800 {
		t.Errorf("%d profiles have an avatar, expected about 2700", avatarCount)
	}
	for account, expected := range map[Account]int{MostFollowed: 300, 100: 150, 2900: 10} {
		if count := len(data.ListInitialKeys(account, population.Post)); count < expected+minPosts || count > expected+maxPosts {
			t.Errorf("account %d has %d posts, expected %d more than usual", account, count, expected)
		}
	}
}

func TestFindDIDInvertsGetDID(t *testing.T) {
	data := newTestDataset(t, 1)
	data.IndexTable()
	for expected := range Account(data.Accounts) {
		if account, isFound := data.FindDID(data.GetDID(expected)); !isFound || account != expected {
			t.Fatalf("FindDID = %d, %t, expected account %d", account, isFound, expected)
		}
	}
	_, hasOtherDID := data.FindDID("did:plc:bbbbbbbbbbbbbbbbbbbbbbbb")
	if _, hasWebDID := data.FindDID("did:web:a.test"); hasOtherDID || hasWebDID {
		t.Errorf("found a DID that is not in the dataset: plc=%t, web=%t", hasOtherDID, hasWebDID)
	}
}

func TestValidateNamesTheFieldOfReaders(t *testing.T) {
	follows := workload.Constant(10)
	for readers, expectedField := range map[Readers]string{
		{Count: 3000, Follows: follows}:     "readers.count",
		{Count: 10}:                         "readers.follows",
		{Count: 10, Follows: readerFollows}: "readers.follows",
		{Count: 10, Follows: follows, MassFollowers: 10, MassFollows: 20}: "readers.massFollowers",
		{Count: 10, Follows: follows, MassFollowers: 1, MassFollows: 751}: "readers.massFollows",
	} {
		config := testConfig
		config.Readers = readers
		if err := config.Validate(); err == nil || !strings.HasPrefix(err.Error(), expectedField) {
			t.Errorf("%+v: error = %v, expected one about %q", readers, err, expectedField)
		}
	}
}
