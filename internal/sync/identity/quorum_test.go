package identity

import (
	"testing"

	"mumble.social/mumble/internal/atproto/plc"
)

func TestVotesCountOnlyWithinOneElectorate(t *testing.T) {
	newVote := func(electorate, member string, headSeq int64) plc.ExportPage {
		return plc.ExportPage{Vote: &plc.Vote{ElectorateID: electorate, MemberURL: member, VoterURLs: []string{"a", "b", "c"}, HeadSeq: headSeq}}
	}
	const noMajority = -1
	for name, test := range map[string]struct {
		pages       []plc.ExportPage
		expectedSeq int64
	}{
		"one voter":                {[]plc.ExportPage{newVote("1", "a", 5)}, noMajority},
		"first voter is ahead":     {[]plc.ExportPage{newVote("1", "a", 6), newVote("1", "b", 5)}, 6},
		"second voter is ahead":    {[]plc.ExportPage{newVote("1", "a", 5), newVote("1", "b", 6)}, 6},
		"one voter at two URLs":    {[]plc.ExportPage{newVote("1", "a", 5), newVote("1", "a", 5)}, noMajority},
		"learner":                  {[]plc.ExportPage{newVote("1", "a", 5), newVote("1", "d", 5)}, noMajority},
		"change of the membership": {[]plc.ExportPage{newVote("1", "a", 5), newVote("2", "b", 5)}, noMajority},
	} {
		actualSeq := int64(noMajority)
		if newest, hasMajority := countVotes(test.pages, test.pages[len(test.pages)-1].Vote); hasMajority {
			actualSeq = newest.Vote.HeadSeq
		}
		if actualSeq != test.expectedSeq {
			t.Errorf("%s: seq = %d, expected %d", name, actualSeq, test.expectedSeq)
		}
	}
}
