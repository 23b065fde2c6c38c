package host_test

import (
	"errors"
	"net/http"
	"net/url"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/testing/knownissue"
)

// invertResult returns an error with violation if err, the result of a request that should fail, is nil.
func invertResult(err error, violation string) error {
	if err == nil {
		return errors.New(violation)
	}
	return nil
}

func TestKnownIssueFormerHostWithoutARelayAcknowledgesAWrite(t *testing.T) {
	a := startArrival(t)
	a.publishOwnMove()
	knownissue.ExpectFailure(t, invertResult(a.tryPost(a.source), "the former host acknowledged a write after the move"))
}

func TestKnownIssueIsolatedFormerHostServesItsOldCopy(t *testing.T) {
	p := startPartitionedHost(t, false)
	mover, rotationKey := p.signUpWithKey("mover")
	p.check(p.host.Stop())
	p.publishUpdate(mover, rotationKey, moveToOtherHost)
	p.lacksDirectory.Store(true)
	p.lacksRelay.Store(true)
	p.host.Start()
	daemontest.WaitUntil(t, "the host serves reads", func() error {
		_, err := p.download(p.host.API.XRPC, "com.atproto.sync.getRepo", url.Values{"did": {string(p.alice.DID)}})
		return err
	})
	_, err := p.download(p.host.API.XRPC, "com.atproto.sync.getRepo", url.Values{"did": {string(mover.DID)}})
	knownissue.ExpectFailure(t, invertResult(err, "the former host served its copy after the move"))
}

func TestKnownIssueCachedDocumentKeepsAFormerHostWriting(t *testing.T) {
	m := startWebMove(t)
	m.publishWebDocument(m.source, m.destination)
	var serveCached http.HandlerFunc
	serveCached = func(w http.ResponseWriter, _ *http.Request) {
		m.source.interceptNextRequest(serveCached)
		_ = xrpc.WriteJSON(w, m.formerDocument)
	}
	m.source.interceptNextRequest(serveCached)
	knownissue.ExpectFailure(t, invertResult(m.tryPost(m.source.Account), "the former host acknowledged a write after the move"))
}

// A view compares revisions by number, so it would answer the imported one with NotYet.
func TestNewHostWithASlowClockContinuesAboveTheImport(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	keptRev := f.post(account.Account).Commit.Rev
	newHost := hosttest.Start(t, f.directory.URL, func(h *hosttest.Host) {
		h.Config.Now = func() time.Time { return time.Now().Add(-10 * time.Minute) }
	})
	account.Handle = newHost.FormatHandle("bob")
	destination := f.createIncomingAccount(account.Account, newHost)
	f.check(f.importArchive(destination, f.export(account.Account)))
	f.publishWebDocument(account, destination)
	f.check(f.call(destination.Client, activateAccount, nil))
	activatedRev := newHost.Service.GetBackend().Store.GetRepo(account.DID).Rev
	if writtenRev := f.post(destination).Commit.Rev; activatedRev <= keptRev || writtenRev <= activatedRev {
		t.Errorf("activatedRev=%s and writtenRev=%s, expected them to ascend from keptRev=%s", activatedRev, writtenRev, keptRev)
	}
}
