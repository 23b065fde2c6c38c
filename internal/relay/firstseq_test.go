package relay

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestEmptyRelayWhoseClockIsBehindStartsAtTheDirectorysTime(t *testing.T) {
	directory := identitytest.Start(t)
	minSeq := time.Now().Truncate(time.Second).Add(-time.Second).UnixMicro()
	instance := daemontest.Start(t, "relay", func(node *daemon.Node) (*Relay, error) {
		node.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		return Open(node, Config{DirectoryURL: directory.URL})
	})
	if lastSeq := instance.Service.storage.log.LastSeq(); lastSeq < minSeq {
		t.Errorf("lastSeq = %d, expected at least %d", lastSeq, minSeq)
	}
}

func TestEmptyRelayWhoseClockIsBehindWaitsForTheDirectorysTime(t *testing.T) {
	directory := identitytest.Start(t)
	minSeq := time.Now().Truncate(time.Second).Add(-time.Second).UnixMicro()
	if err := directory.Stop(); err != nil {
		t.Fatal(err)
	}
	instance := daemontest.New(t, "relay", func(node *daemon.Node) (*Relay, error) {
		node.Now = func() time.Time { return time.Now().Add(-time.Hour) }
		return Open(node, Config{DirectoryURL: directory.URL})
	})
	instance.Start()
	if err := instance.Stop(); err != nil {
		t.Fatal(err)
	}
	instance.Start()
	directory.Start()
	instance.WaitUntilReady()
	if lastSeq := instance.Service.storage.log.LastSeq(); lastSeq < minSeq {
		t.Errorf("lastSeq = %d, expected at least %d", lastSeq, minSeq)
	}
}
