package host_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func moveToOtherHost(data plc.Data) plc.Data { return data.WithHost("https://other.test") }

func TestOldHostRefusesWritesOnceTheDirectoryHasAcknowledgedAMove(t *testing.T) {
	f := newFixture(t)
	for index := range 3 {
		account, rotationKey := f.signUpWithKey(fmt.Sprint("bob", index))
		// The lock keeps the periodic poll from fencing the account.
		release, err := f.host.Service.GetBackend().Locks.Acquire(t.Context(), string(account.DID))
		f.check(err)
		f.publishUpdate(account, rotationKey, func(data plc.Data) plc.Data { return data.WithHandle("renamed.test") })
		time.Sleep(plc.MoveDelay) // The next write begins a lease.
		f.post(account)
		f.publishUpdate(account, rotationKey, moveToOtherHost)
		f.expectError(f.tryPost(account), "AccountMigrated")
		f.expectError(f.putEmptyPreferences(account), "AccountMigrated")
		f.post(f.alice)
		release()
	}
}

func TestWritesContinueWhileTheDirectoryHangs(t *testing.T) {
	f := newFixture(t)
	var isHanging atomic.Bool
	gatewayURL := f.startDirectoryGateway(func(_ http.ResponseWriter, r *http.Request) bool {
		if isHanging.Load() {
			select {
			case <-r.Context().Done():
			case <-t.Context().Done():
			}
		}
		return false
	})
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
	isHanging.Store(true)
	time.Sleep(plc.MoveDelay)
	f.post(f.alice)
	f.restartWith(func() {})
	f.post(f.alice)
}

func TestFailedReadOfTheDirectoryDoesNotHideALaterMove(t *testing.T) {
	f := newFixture(t)
	var isDown atomic.Bool
	failed := make(chan struct{}, 100)
	gatewayURL := f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
		if !isDown.Load() || r.URL.Path != "/export/updates" {
			return false
		}
		w.WriteHeader(http.StatusBadGateway)
		failed <- struct{}{}
		return true
	})
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
	account, rotationKey := f.signUpWithKey("bob")
	isDown.Store(true)
	<-failed // The next periodic poll is a second away.
	f.post(account)
	isDown.Store(false)
	f.publishUpdate(account, rotationKey, moveToOtherHost)
	f.expectError(f.tryPost(account), "AccountMigrated")
}

func TestReadsContinueWhileSignUpsAdvanceTheDirectoryInEveryRoundTrip(t *testing.T) {
	f := newFixture(t)
	gatewayURL := f.startDirectoryGateway(func(w http.ResponseWriter, r *http.Request) bool {
		afterSeq, err := strconv.ParseInt(r.URL.Query().Get("after"), 10, 32)
		if r.URL.Path != "/export/updates" || err != nil {
			return false
		}
		fmt.Fprintf(w, `{"dids":[],"seq":%d}`, afterSeq+1)
		return true
	})
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL }) // Reads then wait for one complete poll.
	ctx, cancel := context.WithTimeout(t.Context(), daemontest.Timeout)
	defer cancel()
	_, err := f.host.API.GetLatestCommit(ctx, f.alice.DID)
	f.check(err)
}

func revokeSigningKey(data plc.Data) plc.Data {
	return data.WithSigningKey(signing.GenerateK256().Public()).WithInterimMarker()
}

func TestOldHostRefusesWritesOnceTheDirectoryHasAcknowledgedARevocationOfItsKey(t *testing.T) {
	f := newFixture(t)
	replaceSigningKey := func(data plc.Data) plc.Data { return data.WithSigningKey(signing.GenerateK256().Public()) }
	for index, revoke := range []func(plc.Data) plc.Data{revokeSigningKey, replaceSigningKey} {
		account, rotationKey := f.signUpWithKey(fmt.Sprint("bob", index))
		// The lock keeps the periodic poll from fencing the account.
		release, err := f.host.Service.GetBackend().Locks.Acquire(t.Context(), string(account.DID))
		f.check(err)
		f.post(account)
		f.publishUpdate(account, rotationKey, revoke)
		f.expectError(f.tryPost(account), "AccountMigrated")
		release()
	}
}

func TestHostWithoutTheDirectoryLearnsOfAnInterimKeyFromItsRelay(t *testing.T) {
	p := startPartitionedHost(t, false)
	mover, rotationKey := p.signUpWithKey("mover")
	p.lacksDirectory.Store(true)
	p.post(mover)
	p.publishUpdate(mover, rotationKey, revokeSigningKey)
	p.waitForRelayCopy()
	p.expectError(p.tryPost(mover), "AccountMigrated")
	p.post(p.alice)
}
