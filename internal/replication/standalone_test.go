package replication_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/replication"
)

func TestPipelinedProposalsApplyInOrder(t *testing.T) {
	instance := newStandalone(t, replication.Config{})
	instance.Start()
	var proposals []*replication.Proposal
	for index := range 1000 {
		proposals = append(proposals, instance.Service.Propose(fmt.Appendf(nil, "a=%d,", index), nil))
	}
	expected := ""
	for index, proposal := range proposals {
		expected += fmt.Sprintf("%d,", index)
		if result, err := proposal.Wait(t.Context()); err != nil || result != expected {
			t.Fatalf("proposal %d returned %.40q, error %v", index, result, err)
		}
	}
	instance.Restart()
	requireList(t, instance, "a", expected)
}

func TestAdvanceSeqSurvivesRestart(t *testing.T) {
	instance := newStandalone(t, replication.Config{})
	instance.Start()
	appendValue(t, instance, "a=1")
	appendValue(t, instance, "skip")
	instance.Restart()
	appendValue(t, instance, "a=2")
	events, err := instance.Service.readEvents()
	if expected := []string{"1:a=1", "1000000:a=2"}; err != nil || !slices.Equal(events, expected) {
		t.Fatalf("events = %v, error %v, expected %v", events, err, expected)
	}
	snapshot, err := instance.Service.NewSnapshot()
	requireNoError(t, err)
	defer snapshot.Close()
	if snapshot.LastSeq != 1_000_000 {
		t.Fatalf("Snapshot.LastSeq = %d, expected 1000000", snapshot.LastSeq)
	}
}

func TestLeadReturnsTheErrorOfItsFunction(t *testing.T) {
	instance := newStandalone(t, replication.Config{})
	instance.Start()
	err := instance.Service.Lead(t.Context(), func(ctx context.Context) error {
		_, err := instance.Service.Propose(nil, nil).Wait(ctx)
		return err
	})
	if err == nil {
		t.Fatal("Lead returned nil, expected the rejection of the empty command")
	}
}
