package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/stages"
)

// holdingGroup is a sole leader without goroutines, whose test plays the pipeline and the uploader.
type holdingGroup struct {
	*Group
	t *testing.T
}

func runWithHoldingGroup(t *testing.T, test func(holdingGroup)) {
	synctest.Test(t, func(t *testing.T) {
		group := &Group{archiver: new(archiver)}
		group.pipeline.Scheduler = stages.NewScheduler[applyTask]()
		group.archiver.service.Store(&serviceState{IsRegistered: true})
		group.archiver.log = new(logarchive.Log)
		group.isSoleLeader.Store(true)
		group.proposals.setOpen(true)
		test(holdingGroup{group, t})
	})
}

func (g holdingGroup) proposeCommit(sizeBytes int) *Proposal {
	return g.ProposeBeforeUpload(func(buffer []byte) []byte { return append(buffer, make([]byte, sizeBytes)...) })
}

// requireBatch applies the batch that the pipeline would append now.
func (g holdingGroup) requireBatch(expectedCount int) {
	g.t.Helper()
	synctest.Wait()
	var batch []*Proposal
	if g.pipeline.TakeProposals() {
		batch = g.proposals.takeQueued()
	}
	if g.proposals.resolve(batch, nil); len(batch) != expectedCount {
		g.t.Fatalf("the batch has %d commands, expected %d", len(batch), expectedCount)
	}
}

// startUpload leaves the uploader busy, and heldCount commits held.
func (g holdingGroup) startUpload(heldCount int) (last *Proposal) {
	g.t.Helper()
	g.proposeCommit(1)
	g.requireBatch(1)
	for range heldCount {
		last = g.proposeCommit(1)
	}
	g.requireBatch(0)
	return last
}

func TestCommitsDuringAnUploadShareOneBatch(t *testing.T) {
	runWithHoldingGroup(t, func(group holdingGroup) {
		group.startUpload(5)
		results := make(chan bool, 1)
		go func() { results <- archiveSource{group.Group}.ApplyHeldCommands(group.t.Context()) }()
		if synctest.Wait(); len(results) > 0 {
			group.t.Fatal("the next upload starts before the held commands are applied")
		}
		group.requireBatch(5)
		if synctest.Wait(); len(results) == 0 || !<-results {
			group.t.Fatal("ApplyHeldCommands has not reported the applied commands")
		}
		if (archiveSource{group.Group}).ApplyHeldCommands(group.t.Context()) {
			group.t.Fatal("ApplyHeldCommands reports commands although none was held")
		}
		group.startUpload(1) // The uploader is idle, so the first commit does not wait.
	})
}

func TestHoldEndsWithoutTheUploader(t *testing.T) {
	for name, test := range map[string]struct {
		endHold       func(group holdingGroup, last *Proposal)
		expectedCount int
	}{
		"timeout":          {func(holdingGroup, *Proposal) { time.Sleep(maxHoldTime) }, 3},
		"another command":  {func(group holdingGroup, _ *Proposal) { group.Propose([]byte("takedown"), nil) }, 4},
		"a large batch":    {func(group holdingGroup, _ *Proposal) { group.proposeCommit(maxHeldBytes) }, 4},
		"a dependent wait": {func(_ holdingGroup, last *Proposal) { last.EndHold() }, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHoldingGroup(t, func(group holdingGroup) {
				test.endHold(group, group.startUpload(3))
				group.requireBatch(test.expectedCount)
				group.proposeCommit(1)
				time.Sleep(maxHoldTime)
				group.requireBatch(1)
			})
		})
	}
}

func TestLeaderOfSeveralVotersHoldsNoCommit(t *testing.T) {
	runWithHoldingGroup(t, func(group holdingGroup) {
		group.isSoleLeader.Store(false)
		for range 3 {
			group.proposeCommit(1)
			group.requireBatch(1)
		}
	})
}
