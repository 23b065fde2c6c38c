package host_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueRehearsalStopsAHostThatCannotReachItsArchive(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive)
	copied := f.copyArchive()
	rehearsal := hosttest.New(t, f.directory.URL)
	rehearsal.Config.PublicURL, rehearsal.Config.Archive, f.store = f.cluster.URL, archivetest.OpenLocation(copied), copied
	f.restoreArchive(rehearsal.Config.DataDir, time.Time{})
	f.cutArchive()
	rehearsal.Start()
	var violation error
	select {
	case <-rehearsal.Exited():
		_ = rehearsal.Stop() // It has refused to replace the host.
	case <-f.host.Exited():
		violation = errors.Join(errors.New("the real host has stopped"), f.host.Stop())
	}
	f.storePath.SetFault(objectstoretest.Fault{})
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueRestoreToATimeDoesNotAnnounceAGivenUpAccount(t *testing.T) {
	f := newRestoreFixture(t, 1, withArchive, withoutRelay)
	at := f.markTime()
	absent := f.host.CreateAccount("absent")
	lastSeq := f.readLastSeq()
	f.restoreToTime(at)
	events, err := f.host.Service.GetGroup().Events().NewCursor(lastSeq).Poll(1 << 20)
	f.check(err)
	var violation error
	if !slices.ContainsFunc(events, func(event eventlog.Event) bool {
		summary, _ := firehose.Peek(event.Payload)
		return summary.DID == absent.DID && bytes.Contains(event.Payload, []byte("#account"))
	}) {
		violation = errors.New("the stream has no #account event for the account that the restore has given up")
	}
	knownissue.ExpectFailure(t, violation)
}
