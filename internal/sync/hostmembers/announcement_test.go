package hostmembers_test

import (
	"context"
	"fmt"
	"net/url"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/hostmembers"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestDirectoryKeepsOnlyASignedRecentAnnouncement(t *testing.T) {
	const hostURL = "https://host.test"
	client, key, members := identitytest.Start(t).Client(), signing.GenerateK256(), []string{"https://a.test", "https://b.test"}
	ctx, cancel := context.WithCancel(t.Context())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		hostmembers.Announcer{
			Directory: client, HostURL: hostURL, Now: time.Now, ListMembers: func() []string { return members }, GetRotationKey: func() signing.PrivateKey { return key },
		}.Run(ctx)
	}()
	defer func() { cancel(); <-exited }()
	var stored map[string]any
	fetchList := func() error {
		return client.Query(t.Context(), hostmembers.NSID, url.Values{"host": {hostURL}, "key": {key.Public().DIDKey()}}, &stored)
	}
	daemontest.WaitUntil(t, "the directory has the list", fetchList)
	for _, announcedAt := range []int64{time.Now().Unix(), 0} {
		forged := map[string]any{"host": hostURL, "time": announcedAt, "members": []string{"https://other.test"}, "key": stored["key"], "signature": stored["signature"]}
		if err := client.Procedure(t.Context(), hostmembers.AnnounceNSID, forged, nil); !xrpc.HasErrorName(err, "InvalidRequest") {
			t.Errorf("time=%d: error = %v, expected InvalidRequest", announcedAt, err)
		}
	}
	if err := fetchList(); err != nil || fmt.Sprint(stored["members"]) != fmt.Sprint(members) {
		t.Errorf("members = %v, error = %v; expected %v", stored["members"], err, members)
	}
}
