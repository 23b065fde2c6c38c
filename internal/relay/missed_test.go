package relay_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/stream"
)

func (n *network) callProcedure(account *hosttest.Account, nsid string, input any) {
	n.t.Helper()
	if err := account.Client.Procedure(n.t.Context(), nsid, input, nil); err != nil {
		n.t.Fatal(err)
	}
}

// waitForEvents returns the descriptions of the #identity and #account events after cursor, once they include all of expected.
func (n *network) waitForEvents(cursor int64, expected ...string) (events []string) {
	n.t.Helper()
	n.relay.WaitUntilReady()
	ctx, cancel := context.WithTimeout(n.t.Context(), daemontest.Timeout)
	defer cancel()
	err := stream.Subscribe(ctx, netclient.NewUnguarded(), stream.Request{URL: n.relay.URL, Cursor: &cursor}, func(frames [][]byte) error {
		for _, frame := range frames {
			switch event, _ := firehose.Decode(frame); event := event.(type) {
			case *firehose.Identity:
				events = append(events, formatIdentityEvent(event.DID))
			case *firehose.Account:
				events = append(events, formatAccountEvent(event.DID, event.Status))
			}
		}
		if slices.ContainsFunc(expected, func(event string) bool { return !slices.Contains(events, event) }) {
			return nil
		}
		return errReachedRevision
	})
	if !errors.Is(err, errReachedRevision) {
		n.t.Fatalf("the events are %q, error = %v; expected %q", events, err, expected)
	}
	return events
}

func formatIdentityEvent(did ids.DID) string { return fmt.Sprint("#identity ", did) }

func formatAccountEvent(did ids.DID, status string) string {
	return fmt.Sprint("#account ", did, " status=", status)
}

func TestEmptyRelayPublishesMissedChangesOfStatusAndIdentity(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	reactivated, renamed, rotated, idle := n.host.CreateAccount("reactivated"), n.host.CreateAccount("renamed"), n.host.CreateAccount("rotated"), n.host.CreateAccount("idle")
	recoveryKey := n.directory.NewKey()
	var moved, tombstoned *hosttest.Account
	for name, account := range map[string]**hosttest.Account{"moved": &moved, "tombstoned": &tombstoned} {
		var err error
		input := map[string]any{"handle": n.host.FormatHandle(name), "recoveryKey": recoveryKey.Public().DIDKey()}
		if *account, err = n.host.OpenSession(t.Context(), "com.atproto.server.createAccount", "", input); err != nil {
			t.Fatal(err)
		}
	}
	for _, account := range []*hosttest.Account{reactivated, renamed, rotated, idle, moved, tombstoned} {
		n.waitForHead(account.DID, n.post(account))
	}
	n.callProcedure(reactivated, "com.atproto.server.deactivateAccount", struct{}{})
	n.waitForEvents(0, formatAccountEvent(reactivated.DID, "deactivated"))
	n.relay.Config.Archive = archivetest.NewLocation() // So only the scan of the heads finds the deactivation.
	n.relay.Restart()
	cursor := readLastSeq(t, n.relay, n.post(idle))

	submitOperation := func(did ids.DID, sign func(head *plc.Operation) (*plc.Operation, error)) {
		head, err := n.directory.PLC.FetchHead(t.Context(), did)
		if err == nil {
			if head, err = sign(head); err == nil {
				err = n.directory.PLC.Submit(t.Context(), did, head)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	n.startRelayOnEmptyDisk(func() {
		n.callProcedure(reactivated, "com.atproto.server.activateAccount", nil)
		n.callProcedure(renamed, "com.atproto.identity.updateHandle", map[string]string{"handle": n.host.FormatHandle("robert")})
		n.callProcedure(rotated, "social.mumble.server.rotateSigningKey", nil)
		submitOperation(tombstoned.DID, func(head *plc.Operation) (*plc.Operation, error) { return plc.NewTombstone(head.CID, recoveryKey) })
		submitOperation(moved.DID, func(head *plc.Operation) (*plc.Operation, error) {
			return plc.NewUpdate(head.CID, head.Data.WithHost("http://localhost:1"), recoveryKey)
		})
	})
	events := n.waitForEvents(cursor, formatAccountEvent(reactivated.DID, ""), formatIdentityEvent(renamed.DID), formatIdentityEvent(rotated.DID),
		formatIdentityEvent(moved.DID), formatIdentityEvent(tombstoned.DID), formatAccountEvent(tombstoned.DID, "deleted"))
	if slices.Contains(events, formatIdentityEvent(idle.DID)) || slices.Contains(events, formatAccountEvent(idle.DID, "")) {
		t.Errorf("the events are %q, expected none of the unchanged account %s", events, idle.DID)
	}
}

func TestMissedReactivationSurvivesASecondLossAndARestart(t *testing.T) {
	t.Parallel()
	n, _ := startArchivedNetwork(t)
	alice := n.host.CreateAccount("alice")
	cursor := readLastSeq(t, n.relay, n.post(alice))
	n.callProcedure(alice, "com.atproto.server.deactivateAccount", struct{}{})
	n.waitForEvents(cursor, formatAccountEvent(alice.DID, "deactivated"))
	n.startRelayOnEmptyDisk(func() {
		n.callProcedure(alice, "com.atproto.server.activateAccount", nil)
		if err := n.host.Stop(); err != nil {
			t.Fatal(err)
		}
	})
	n.waitForHostStatus("offline")
	n.startRelayOnEmptyDisk(func() {})
	n.waitForHostStatus("offline")
	n.relay.Restart()
	n.host.Start()
	n.waitForEvents(cursor, formatAccountEvent(alice.DID, ""))
}

func TestEmptyRelayPublishesTheReactivationAfterAnUnarchivedDeactivation(t *testing.T) {
	t.Parallel()
	n, _ := startArchivedNetwork(t)
	alice, location := n.host.CreateAccount("alice"), n.relay.Config.Archive
	n.waitForHead(alice.DID, n.post(alice))
	n.relay.Config.Archive = nil // As in an outage of the archive.
	n.relay.Restart()
	n.callProcedure(alice, "com.atproto.server.deactivateAccount", struct{}{})
	n.waitForEvents(0, formatAccountEvent(alice.DID, "deactivated"))
	n.relay.Config.Archive = location
	n.startRelayOnEmptyDisk(func() { n.callProcedure(alice, "com.atproto.server.activateAccount", nil) })
	n.waitForEvents(0, formatAccountEvent(alice.DID, ""))
}

func TestRelayOnAnOldDiskRepeatsAStatusThatItHasStored(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	reactivated, deactivated := n.host.CreateAccount("reactivated"), n.host.CreateAccount("deactivated")
	n.waitForHead(deactivated.DID, n.post(deactivated))
	n.callProcedure(deactivated, "com.atproto.server.deactivateAccount", struct{}{})
	n.waitForEvents(0, formatAccountEvent(deactivated.DID, "deactivated"))
	cursor, oldDirectory := readLastSeq(t, n.relay, n.post(reactivated)), t.TempDir()
	if err := errors.Join(n.relay.Stop(), os.CopyFS(oldDirectory, os.DirFS(n.relay.Config.DataDir))); err != nil {
		t.Fatal(err)
	}
	n.relay.Start()
	n.callProcedure(reactivated, "com.atproto.server.deactivateAccount", struct{}{})
	n.callProcedure(deactivated, "com.atproto.server.activateAccount", nil)
	n.waitForEvents(cursor, formatAccountEvent(reactivated.DID, "deactivated"), formatAccountEvent(deactivated.DID, ""))
	if err := n.relay.Stop(); err != nil {
		t.Fatal(err)
	}
	n.callProcedure(reactivated, "com.atproto.server.activateAccount", nil)
	n.callProcedure(deactivated, "com.atproto.server.deactivateAccount", struct{}{})
	n.relay.Config.DataDir = oldDirectory
	n.relay.SimulateReboot()
	n.relay.Start()
	n.waitForEvents(cursor, formatAccountEvent(reactivated.DID, ""), formatAccountEvent(deactivated.DID, "deactivated"))
}
