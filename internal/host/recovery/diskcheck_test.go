package recovery

import (
	"context"
	"testing"
)

func TestCommittedSeqCountsAsIssuedBeforeTheLeaderAppliesIt(t *testing.T) {
	const committedSeq = 7
	for relaySeq := range int64(committedSeq + 2) {
		appliedSeq := int64(committedSeq - 2)
		isIssued, err := hasIssuedSeq(t.Context(), relaySeq, func() int64 { return appliedSeq }, func(context.Context) error {
			appliedSeq = committedSeq
			return nil
		})
		if expected := relaySeq <= committedSeq; isIssued != expected || err != nil {
			t.Errorf("hasIssuedSeq(%d) = %t, %v; expected %t", relaySeq, isIssued, err, expected)
		}
	}
}
