package replication_test

import (
	"net/http"
	"testing"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

func TestWriteForAnotherServiceIsNotExecuted(t *testing.T) {
	t.Parallel()
	intended := replicationtest.Start(t, "test", 1, openListService).Members[0]
	other := replicationtest.Start(t, "test", 1, openListService).Members[0]
	network := netclient.NewUnguarded()
	defer network.Close()
	// The other service has taken the URL of the intended one's former leader.
	network.ObserveHeaders(intended.URL, http.Header{
		netclient.MembersHeader: {other.URL}, netclient.LeaderHeader: {other.URL}, "Mumble-Service": {intended.URL + " former-group"},
	})
	client := xrpc.Client{HTTP: network.HTTP(), BaseURL: intended.URL}
	requireNoError(t, client.Procedure(t.Context(), "test.append", "a=1", nil))
	requireList(t, intended, "a", "1")
	requireList(t, other, "a", "")
}
