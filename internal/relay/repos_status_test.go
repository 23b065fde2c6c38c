package relay

import (
	"testing"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
	"mumble.social/mumble/internal/sync/repostate"
)

func TestStatusOfAnAccountInANewEpoch(t *testing.T) {
	directory := identitytest.Start(t)
	instance := daemontest.Start(t, "relay", func(node *daemon.Node) (*Relay, error) {
		return Open(node, Config{DirectoryURL: directory.URL})
	})
	client := hostapi.Client{XRPC: instance.Client()}
	for _, test := range []struct {
		stored                        repostate.AccountStatus
		expectedStatus, expectedError string
	}{
		{repostate.StatusActive, hostapi.StatusDesynchronized, "ServiceUnavailable"},
		{repostate.StatusDeactivated, hostapi.StatusDeactivated, "RepoDeactivated"},
		{repostate.StatusTakendown, hostapi.StatusTakendown, "RepoTakendown"},
		{repostate.StatusDeleted, hostapi.StatusDeleted, "RepoNotFound"},
	} {
		link := cid.SumCBOR(nil)
		head := repostate.Head{Rev: 1, Commit: link, Data: link, Epoch: link, Status: test.stored, State: repostate.AwaitingHost}
		if err := instance.Service.session.Load().sink.writeRow(string(headPrefix+testDID), head.Append(nil)); err != nil {
			t.Fatal(err)
		}
		if status, err := client.GetRepoStatus(t.Context(), testDID); err != nil || status.Active || status.Status != test.expectedStatus {
			t.Errorf("GetRepoStatus() = %+v, %v, expected status %q", status, err, test.expectedStatus)
		}
		if _, err := client.GetLatestCommit(t.Context(), testDID); !xrpc.HasErrorName(err, test.expectedError) {
			t.Errorf("GetLatestCommit() = %v, expected %s", err, test.expectedError)
		}
	}
}
