package replication_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/storage/replication"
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

func TestCommandSizeLimit(t *testing.T) {
	instance := newStandalone(t, replication.Config{})
	instance.Start()
	command := make([]byte, replication.MaxCommandBytes+1)
	copy(command, "skip=")
	if _, err := instance.Service.Propose(command, nil).Wait(t.Context()); err == nil {
		t.Fatalf("a command of %d bytes was accepted", len(command))
	}
	_, err := instance.Service.Propose(command[:replication.MaxCommandBytes], nil).Wait(t.Context())
	requireNoError(t, err)
}

func TestInvalidConfigurationNamesTheFlag(t *testing.T) {
	var urls []string
	for index := range replication.MaxMembers + 1 {
		urls = append(urls, fmt.Sprintf("https://member%d.test", index))
	}
	for expected, config := range map[string]replication.Config{
		"--group-secret-file": {Members: urls[:replication.MaxMembers], MemberURL: urls[0]},
		"the limit is 7":      {Members: urls, MemberURL: urls[0], Secret: "secret"},
		"--member-url":        {Members: urls[:3], Secret: "secret"},
		"--election-timeout":  {ElectionTimeout: replication.MinElectionTimeout - 1},
	} {
		if err := newStandalone(t, config).TryStart(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to mention %q", err, expected)
		}
	}
}

// The buffers are reused as soon as Raft has the commands, while earlier ones are still waiting for the disk.
func TestReusedCommandBuffersDoNotChangePendingCommands(t *testing.T) {
	instance := newStandalone(t, replication.Config{})
	instance.Start()
	var last *replication.Proposal
	expected := ""
	for index := range 3000 {
		last = instance.Service.ProposeDeferred(func(buffer []byte) []byte { return fmt.Appendf(buffer, "a=%d,", index) })
		instance.Service.Submit()
		expected += fmt.Sprintf("%d,", index)
		runtime.Gosched()
	}
	if result, err := last.Wait(t.Context()); err != nil || result != expected {
		t.Fatalf("the last proposal returned %.40q, error %v, expected %.40q", result, err, expected)
	}
}
