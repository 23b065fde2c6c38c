package identity_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func startStandardReplica(t *testing.T, proxy *identitytest.StandardProxy, options identity.StandardOptions) *daemontest.Instance[*identity.Replica] {
	return identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL, Options: identity.Options{Standard: &options}})
}

func TestStandardModeFollowsTheStreamWithinItsRateLimit(t *testing.T) {
	t.Parallel()
	directory := identitytest.Start(t)
	account, proxy, start := directory.CreateAccount("alice.test", firstHost), identitytest.StartStandardProxy(t, directory.URL), time.Now()
	instance := startStandardReplica(t, proxy, identity.StandardOptions{RequestsPerMinute: 120, MaxLag: time.Hour})
	waitForReads(t, instance.Node, "stream", "success", 1-sumCounter(t, instance.Node, "mumble_identity_reads_total", "stream", "success"))
	for range 100 { // Polls alone would need 100 s.
		changed := instance.Service.Changed()
		directory.RotateKey(account)
		select {
		case <-changed:
		case <-time.After(time.Until(start.Add(daemontest.Timeout))):
			t.Fatal("the rotations were not merged as they happened")
		}
		if current := lookupAfterBarrier(t, instance.Service, account.DID); current.Epoch != account.Head {
			t.Fatalf("epoch = %s, expected %s", current.Epoch, account.Head)
		}
	}
	if count, limit := proxy.RequestCount.Load(), int64(2*time.Since(start).Seconds())+1; count > limit {
		t.Errorf("%d requests, expected at most %d", count, limit)
	}
}

func TestStandardModeObeysRetryAfterAndHoldsInputsAtMaxLag(t *testing.T) {
	t.Parallel()
	proxy := identitytest.StartStandardProxy(t, identitytest.Start(t).URL)
	const maxLag = 500 * time.Millisecond
	replica := startStandardReplica(t, proxy, identity.StandardOptions{RequestsPerMinute: 6000, MaxLag: maxLag}).Service
	proxy.RefusesAll.Store(true)
	start, initialCount := time.Now(), proxy.RequestCount.Load()
	daemontest.WaitUntil(t, "the lag exceeds its limit", func() error {
		if lag := time.Since(replica.LastBarrierStart()); lag < maxLag || replica.GetBarrierError() == nil {
			return fmt.Errorf("lag = %v", lag)
		}
		return nil
	})
	if pollBarrier(replica.StartBarrier()) == nil {
		t.Error("an input passed beyond the maximum lag")
	}
	if count, limit := proxy.RequestCount.Load()-initialCount, int64(time.Since(start).Seconds()/2)+2; count > limit {
		t.Errorf("%d requests were refused, expected at most %d", count, limit)
	}
	proxy.RefusesAll.Store(false)
	waitForBarrier(t, replica)
}

func TestStandardModeHoldsTheInputOfAnUnknownDIDUntilALaterPoll(t *testing.T) {
	t.Parallel()
	directory := identitytest.Start(t) // Its log is signed, so the replica has only its polls, which are 4 s apart.
	options := identity.Options{Standard: &identity.StandardOptions{RequestsPerMinute: 30, MaxLag: time.Hour}}
	replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL, Options: options}).Service
	for _, handle := range []string{"alice.test", "bob.test"} { // The second sign-up immediately follows a poll.
		account := directory.CreateAccount(handle, firstHost)
		if err := replica.StartBarrier().Wait(t.Context(), account.DID); err != nil {
			t.Fatal(err)
		}
		if _, found := replica.Lookup(account.DID); !found {
			t.Fatalf("the input of %s passed before its sign-up had arrived", handle)
		}
	}
	if err := replica.StartBarrier().Wait(t.Context(), "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"); err != nil {
		t.Fatal(err)
	}
}

func TestStandardModeBootstrapsFromACopy(t *testing.T) {
	t.Parallel()
	directory := identitytest.Start(t)
	dids := identitytest.CreatePopulation(t, directory.URL, firstHost, 2100)
	path := filepath.Join(t.TempDir(), "export.jsonl")
	page, err := directory.PLC.Export(t.Context(), plc.ExportRequest{Count: 2050, Slots: new(ids.AllSlots)})
	if err := errors.Join(err, os.WriteFile(path, bytes.Join(page.Lines, []byte("\r\n")), 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, bootstrap := range []string{path, identitytest.StartStandardProxy(t, directory.URL).URL} {
		proxy := identitytest.StartStandardProxy(t, directory.URL)
		replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL, Options: newBootstrapOptions(bootstrap, 1)}).Service
		for _, did := range dids {
			lookupAfterBarrier(t, replica, did)
		}
		if count := proxy.RequestCount.Load(); count != 1 {
			t.Errorf("bootstrap %s: the directory got %d requests, expected 1", bootstrap, count)
		}
	}
}
