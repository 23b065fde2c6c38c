package relays

import (
	"context"
	"testing"
)

func TestCommittedSeqCountsAsIssuedBeforeTheLeaderAppliesIt(t *testing.T) {
	const committedSeq = 7
	for relaySeq := range int64(committedSeq + 2) {
		appliedSeq := int64(committedSeq - 2)
		isIssued := hasIssuedSeq(t.Context(), relaySeq, func() int64 { return appliedSeq }, func(context.Context) error {
			appliedSeq = committedSeq
			return nil
		})
		if expected := relaySeq <= committedSeq; isIssued != expected {
			t.Errorf("hasIssuedSeq(%d) = %t, expected %t", relaySeq, isIssued, expected)
		}
	}
}
