package rollback

import "testing"

// These cases are outside the model: other sizes, terms, non-voters and the operator's flag.
func TestAssessment(t *testing.T) {
	alone, three, five := []string{"a"}, []string{"a", "b", "c"}, []string{"a", "b", "c", "d", "e"}
	lagging := Peer{Term: 1, LastID: newEntryID(oldIndex)}
	follower := Peer{Term: 1, LastID: newEntryID(committedIndex), IsRecovered: true}
	leader := Peer{Term: 1, LastID: follower.LastID, IsRecovered: true, IsLeader: true}
	candidate := Peer{Term: 2, LastID: follower.LastID, IsRecovered: true}
	for name, test := range map[string]struct {
		input                   Input
		waits, suspectsRollback bool
		floorIndex              uint64
	}{
		"proven sole voter":                 {input: Input{VoterURLs: alone, KnownURLs: three, IsDiskCurrent: true}},
		"unproven sole voter":               {input: Input{VoterURLs: alone}, suspectsRollback: true},
		"sole voter, silent listed members": {input: Input{VoterURLs: alone, KnownURLs: three}, waits: true},
		"sole voter, possible callers":      {input: Input{VoterURLs: alone, AwaitsCallers: true}, waits: true},
		"trusted disk without answers":      {input: Input{VoterURLs: three, TrustDisk: true}, suspectsRollback: true},
		"proven disk, two of five":          {input: Input{VoterURLs: five, IsDiskCurrent: true, Peers: map[string]Peer{"b": leader}}, waits: true},
		"proven disk, three of five":        {input: Input{VoterURLs: five, IsDiskCurrent: true, Peers: map[string]Peer{"b": leader, "c": follower}}},
		"two running of five": {
			input: Input{VoterURLs: five, HaveOldVotesExpired: true, Peers: map[string]Peer{"b": leader, "c": follower, "d": lagging}}, waits: true,
		},
		"three running of five": {
			input: Input{VoterURLs: five, HaveOldVotesExpired: true, Peers: map[string]Peer{"b": leader, "c": follower, "d": follower}}, floorIndex: committedIndex,
		},
		"three running of five, valid old votes": {
			input: Input{VoterURLs: five, Peers: map[string]Peer{"b": leader, "c": follower, "d": follower}}, waits: true,
		},
		"three running of five, deposed leader": {
			input: Input{VoterURLs: five, HaveOldVotesExpired: true, Peers: map[string]Peer{"b": leader, "c": follower, "d": candidate}}, waits: true,
		},
		"non-voter ahead of a suspected group": {
			input: Input{VoterURLs: three, Peers: map[string]Peer{"b": lagging, "c": lagging, "d": follower}}, suspectsRollback: true,
		},
	} {
		test.input.URL, test.input.LastID = "a", newEntryID(oldIndex)
		actual := Assess(test.input)
		if (actual.WaitReason != nil) != test.waits || actual.SuspectsRollback != test.suspectsRollback || actual.VoteFloor.Index != test.floorIndex {
			t.Errorf("%s: Assess() = %+v, expected waits=%t, suspectsRollback=%t, floorIndex=%d", name, actual, test.waits, test.suspectsRollback, test.floorIndex)
		}
	}
}
