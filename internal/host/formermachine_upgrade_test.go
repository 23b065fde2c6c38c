package host_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/relay"
)

// returnWithoutInitialSeq starts the host on its former disk. The relay has the events of write, an earlier cursor and,
// like an earlier release, no stored received seq. See journal/stored-cursor-hides-later-events.md.
func (f *restoreFixture) returnWithoutInitialSeq(write func()) {
	f.post(f.alice)
	earlierSeq := f.waitForRelayCursor()
	f.runOnSecondMachine(write)
	f.check(f.cluster.Members[0].Stop())
	f.startRelayWithoutInitialSeq(earlierSeq) // It starts first, so the host completes its disk check before it serves.
	f.cluster.Start()
}

func (f *restoreFixture) startRelayWithoutInitialSeq(cursor int64) {
	f.writeRelayCursor(cursor)
	f.updateRelayStore(func(db *pebble.DB) error { return db.DeleteRange([]byte("ch/"), []byte("ch0"), pebble.Sync) })
	f.relayInstance.Start()
	f.waitForRelayStatus(func(status relay.HostStatus) bool { return status.Seq == cursor })
}

func TestHostOnItsFormerMachineFindsASealAtARelayWithoutInitialSeq(t *testing.T) {
	const newPassword = "a later password"
	f := newRestoreFixture(t, 1)
	f.returnWithoutInitialSeq(func() { f.resetAlicesPassword(newPassword) })
	f.expectPassword(newPassword, testPassword)
}

func TestHostOnItsFormerMachineFindsACommitAtARelayWithoutInitialSeq(t *testing.T) {
	f := newRestoreFixture(t, 1)
	last := f.post(f.alice)
	f.returnWithoutInitialSeq(func() { last = f.post(f.alice) })
	f.expectHead(f.alice, last)
}

// A recovery would advance the seq.
func TestCurrentHostStartsNoRecoveryForARelayWithoutInitialSeq(t *testing.T) {
	f := newRestoreFixture(t, 1)
	bob := f.host.CreateAccount("bob")
	f.post(bob)
	f.callAsAdministrator("deleteAccount", object{"did": bob.DID})
	f.resetAlicesPassword(testPassword)
	lastSeq := f.waitForRelayCursor()
	f.check(f.cluster.Members[0].Stop())
	f.check(f.relayInstance.Stop())
	f.startRelayWithoutInitialSeq(lastSeq)
	f.cluster.Start()
	if nextSeq := f.host.Service.GetBackend().Store.Group.GetNextSeq(); nextSeq != lastSeq+1 {
		t.Errorf("next seq = %d, expected %d", nextSeq, lastSeq+1)
	}
}

func TestRestartedHostListsNoSealsOfARelayWithInitialSeq(t *testing.T) {
	f := newRestoreFixture(t, 1)
	f.waitForRelayCursor()
	f.check(f.cluster.Members[0].Stop())
	f.intercept.Store(new(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, hostapi.MethodListSeals) {
			t.Errorf("the host requested %s", r.URL)
		}
		return false
	}))
	f.cluster.Start()
}
