package indexer

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// handOverWithFault calls injectFault once, during the copy.
func handOverWithFault(t *testing.T, source, target *testGroup, injectFault func()) error {
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	injectOnce := sync.OnceFunc(injectFault)
	return source.Members[0].Service.newConnector().HandOver(ctx, source.URL, []string{target.URL}, func(string) { injectOnce() })
}

func restartOnDirectory(t *testing.T, member *testMember, dataDirectory string) {
	requireNoError(t, member.Stop())
	member.Config.DataDir = dataDirectory
	member.SimulateReboot()
	member.Start()
	waitForSession(t, member)
}

func TestHandoverEndsWhenASuccessorIsEmptied(t *testing.T) {
	emptyDirectory, view := t.TempDir(), newTestView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	former := source.Members[0].Service
	err := handOverWithFault(t, source, target, func() {
		restartOnDirectory(t, target.Members[0], emptyDirectory)
		requireNoError(t, former.newConnector().Connect(target.URL).Import(t.Context(), []string{source.URL})) // As a second command does.
	})
	if _, servingErr := former.checkServing(); err == nil || !strings.Contains(err.Error(), "has lost its data") || servingErr != nil {
		t.Fatalf("error = %v, expected the loss of the successor; the source has the error %v", err, servingErr)
	}
	movePartition(t, source, target.URL)
}

func TestHandoverRestartsTheCopyOfASuccessorOnAnOlderDisk(t *testing.T) {
	view := newTestView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	member := target.Members[0]
	requireNoError(t, member.Stop())
	oldDisk := copyDisk(t, member)
	member.Start()
	waitForSession(t, member)
	requireNoError(t, handOverWithFault(t, source, target, func() { restartOnDirectory(t, member, oldDisk) }))
}

func TestHandoverEndsOnceAnotherRunHasCompletedIt(t *testing.T) {
	view := newTestView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	requireNoError(t, handOverWithFault(t, source, target, func() { movePartition(t, source, target.URL) }))
}
