package replication_test

import (
	"errors"
	"fmt"
	"runtime/debug"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/storage/replication"
)

func proposeAndAdvance(service *listService, command string) *replication.Proposal {
	proposal := service.ProposeDeferred(func(buffer []byte) []byte { return append(buffer, command...) })
	service.Advance(proposal)
	return proposal
}

// The proposers take the stages from each other and from the workers, and none may leave work behind.
func TestConcurrentProposersThatRunStagesLoseNoCommand(t *testing.T) {
	instance := newStandalone(t, replication.Config{})
	instance.Start()
	const proposerCount, commandCount = 8, 100
	var proposers errgroup.Group
	for key := range proposerCount {
		proposers.Go(func() error {
			for index := range commandCount {
				var proposal *replication.Proposal
				if command := fmt.Sprintf("%d=x", key); key%4 == 0 {
					proposal = instance.Service.Propose([]byte(command), nil)
				} else {
					proposal = proposeAndAdvance(instance.Service, command)
				}
				if result, err := proposal.Wait(t.Context()); err != nil || result != strings.Repeat("x", index+1) {
					return fmt.Errorf("command %d of proposer %d returned %q, error %v", index, key, result, err)
				}
			}
			return nil
		})
	}
	requireNoError(t, proposers.Wait())
	instance.Restart()
	for key := range proposerCount {
		requireList(t, instance, fmt.Sprint(key), strings.Repeat("x", commandCount))
	}
}

func TestPanicInAStageOfAProposerStopsTheMember(t *testing.T) {
	instance := newStandalone(t, replication.Config{})
	instance.Start()
	appendValue(t, instance, "a=1")
	instance.Service.beforeApply = func() {
		if strings.Contains(string(debug.Stack()), "Advance") {
			panic("injected failure")
		}
	}
	var err error
	for err == nil { // A worker can take a command first.
		_, err = proposeAndAdvance(instance.Service, "a=2").Wait(t.Context())
	}
	<-instance.Exited()
	if stopErr := instance.Stop(); !errors.Is(err, replication.ErrOutcomeUnknown) || !strings.Contains(fmt.Sprint(stopErr), "injected failure") {
		t.Errorf("the proposal failed with %v and the member with %v, expected ErrOutcomeUnknown and the panic", err, stopErr)
	}
}

func TestHeldCommandsAreAppliedInOrderAndArchived(t *testing.T) {
	t.Parallel()
	service := startArchivedService(t, 0)
	leader := service.Members[0].Service
	const proposerCount, commandCount = 8, 30
	var proposers errgroup.Group
	for key := range proposerCount {
		proposers.Go(func() error {
			for index := range commandCount {
				proposal := leader.ProposeBeforeUpload(func(buffer []byte) []byte { return fmt.Appendf(buffer, "%d=x", key) })
				leader.Advance(proposal)
				if result, err := proposal.Wait(t.Context()); err != nil || result != strings.Repeat("x", index+1) {
					return fmt.Errorf("command %d of proposer %d returned %q, error %v", index, key, result, err)
				}
			}
			return nil
		})
	}
	requireNoError(t, proposers.Wait())
	service.waitUntilArchived()
	service.requireRestorable("0", strings.Repeat("x", commandCount))
}
