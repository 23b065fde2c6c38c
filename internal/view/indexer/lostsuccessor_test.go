package indexer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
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

func TestHandoverReportsTheFinalRecordCount(t *testing.T) {
	view := newTestView(t)
	source, target := view.startGroup(ids.AllSlots, 1, false), view.startGroup(ids.AllSlots, 1, true)
	view.CreateAccounts(1)
	view.WriteRecords(view.Accounts[0], 3, 16)
	view.waitUntilMatching(source.Members[0].Service)
	var recordCount int
	requireNoError(t, repostore.ScanRecords(source.Members[0].Service.group.Store(), view.Accounts[0].DID, func(viewstate.Record) error {
		recordCount++
		return nil
	}))
	var lines []string
	requireNoError(t, source.Members[0].Service.newConnector().HandOver(t.Context(), source.URL, []string{target.URL}, func(line string) { lines = append(lines, line) }))
	if recordCount == 0 || !slices.Contains(lines, fmt.Sprintf("slots 0-1023: the copy is complete, with %d records", recordCount)) {
		t.Errorf("lines = %q, expected recordCount=%d", lines, recordCount)
	}
}
