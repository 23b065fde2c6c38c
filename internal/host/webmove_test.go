package host_test

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/identities"
	"mumble.social/mumble/internal/testing/knownissue"
)

// webMove is a did:web account that has moved from the fixture's host to newHost.
type webMove struct {
	*fixture
	source                      *webAccount
	destination                 *hosttest.Account
	newHost                     *hosttest.Host
	formerDocument, newDocument *plc.Document
}

// startWebMove stops after the import.
func startWebMove(t *testing.T) *webMove {
	f := newFixture(t)
	m := &webMove{fixture: f, source: f.createWebAccount(), newHost: hosttest.Start(t, f.directory.URL)}
	f.post(m.source.Account)
	m.source.Handle, m.formerDocument = m.newHost.FormatHandle("bob"), m.source.document.Load()
	m.destination = f.createIncomingAccount(m.source.Account, m.newHost)
	f.check(f.importArchive(m.destination, f.export(m.source.Account)))
	return m
}

func completeWebMove(t *testing.T) *webMove {
	m := startWebMove(t)
	m.publishWebDocument(m.source, m.destination)
	m.newDocument = m.source.document.Load()
	m.check(m.call(m.destination.Client, activateAccount, nil))
	m.check(m.call(m.source.Client, deactivateAccount, object{}))
	return m
}

// serveToNewHost makes newHost read each of documents in order. The last one stays published.
func (m *webMove) serveToNewHost(documents ...*plc.Document) {
	m.Helper()
	for _, document := range documents {
		m.source.document.Store(document)
		m.check(m.call(m.newHost.API.XRPC, "com.atproto.identity.refreshIdentity", object{"identifier": m.source.DID}))
	}
}

func TestUnchangedFormerHostEndsTheFenceOfACachedDocument(t *testing.T) {
	m := completeWebMove(t)
	m.serveToNewHost(m.formerDocument, m.newDocument)
	m.post(m.destination)
}

func TestCommitOfTheFormerHostKeepsTheFenceOfItsDocument(t *testing.T) {
	m := completeWebMove(t)
	m.serveToNewHost(m.formerDocument)
	m.check(m.call(m.source.Client, activateAccount, nil))
	m.post(m.source.Account)
	m.check(m.call(m.source.Client, deactivateAccount, object{}))
	m.serveToNewHost(m.newDocument)
	m.expectError(m.tryPost(m.destination), "AccountMigrated")
	m.check(m.host.Stop())
	m.serveToNewHost(m.newDocument)
	m.expectError(m.tryPost(m.destination), "AccountMigrated")
}

func TestMissingAccountOnTheFormerHostKeepsTheFenceOfItsDocument(t *testing.T) {
	m := completeWebMove(t)
	m.serveToNewHost(m.formerDocument)
	m.check(m.call(m.source.Client, activateAccount, nil))
	m.post(m.source.Account)
	m.callAsAdministrator("deleteAccount", object{"did": m.source.DID})
	m.serveToNewHost(m.newDocument)
	m.expectError(m.tryPost(m.destination), "AccountMigrated")
}

// newHost has the same input as at the end of TestCommitOfTheFormerHostKeepsTheFenceOfItsDocument.
func TestKnownIssueCachedDocumentFencesAnAccountWhoseFormerHostIsDown(t *testing.T) {
	m := completeWebMove(t)
	m.check(m.host.Stop())
	m.serveToNewHost(m.formerDocument, m.newDocument)
	knownissue.ExpectFailure(t, m.tryPost(m.destination))
}

func TestCachedDocumentsDoNotEndTheFenceOfAReturn(t *testing.T) {
	m := completeWebMove(t)
	m.publishWebDocument(m.source, m.source.Account)
	m.serveToNewHost(m.source.document.Load(), m.newDocument, m.formerDocument, m.newDocument)
	m.expectError(m.tryPost(m.destination), "AccountMigrated")
}

func getTimeAfterWebRetention() time.Time {
	return time.Now().Add(identities.AbandonedMoveRetention + time.Hour)
}

func TestFormerCopyOfAWebAccountIsErased(t *testing.T) {
	m := completeWebMove(t)
	m.expectNotErased(m.host, m.source.DID, time.Now().Add(identities.AbandonedMoveRetention-time.Hour))
	m.source.document.Store(m.formerDocument)
	m.expectNotErased(m.host, m.source.DID, getTimeAfterWebRetention())
	m.source.document.Store(m.newDocument)
	m.check(m.call(m.destination.Client, deactivateAccount, object{}))
	m.expectNotErased(m.host, m.source.DID, getTimeAfterWebRetention())
	m.check(m.call(m.destination.Client, activateAccount, nil))
	m.check(m.host.Service.EraseDepartedAccounts(t.Context(), getTimeAfterWebRetention()))
	m.expectStatus(m.source.DID, hostapi.StatusDeleted)
	m.serveToNewHost(m.formerDocument)
	m.expectNotErased(m.newHost, m.source.DID, getTimeAfterWebRetention()) // It has the only copy.
	m.serveToNewHost(m.newDocument)
	m.check(m.call(m.destination.Client, activateAccount, nil))
	m.post(m.destination)
}

func TestAbandonedMoveOfAWebAccountIsErased(t *testing.T) {
	m := startWebMove(t)
	m.expectNotErased(m.newHost, m.source.DID, time.Now().Add(identities.AbandonedMoveRetention-time.Hour))
	m.check(m.newHost.Service.EraseDepartedAccounts(t.Context(), getTimeAfterWebRetention()))
	if !m.newHost.Service.GetBackend().Store.GetRepo(m.source.DID).IsDeleted() {
		t.Error("the account was not erased")
	}
}

func (m *webMove) fetchHead(host *hosttest.Host) hostapi.SignedHead {
	m.Helper()
	heads, err := host.API.GetHeads(m.Context(), []ids.DID{m.source.DID})
	m.check(err)
	return heads[0]
}

func TestUndoneMoveOfAWebAccountReportsTheLostRevisions(t *testing.T) {
	m := completeWebMove(t)
	keptRev := m.fetchHead(m.host).Rev
	m.post(m.destination)
	lostRev := m.fetchHead(m.newHost).Rev
	m.source.document.Store(m.formerDocument)
	m.check(m.call(m.source.Client, activateAccount, nil))
	m.post(m.source.Account)
	head := m.fetchHead(m.host)
	if lost := head.ListLostRevs(); !hostapi.ContainsRev(lost, lostRev) || hostapi.ContainsRev(lost, keptRev) || hostapi.ContainsRev(lost, head.Rev) {
		t.Errorf("lost revisions = %v, expected %s among them, but neither %s nor %s", lost, lostRev, keptRev, head.Rev)
	}
}

func TestReturnOfAWebAccountToAnUnawareHostReportsTheLostRevisions(t *testing.T) {
	m := completeWebMove(t)
	m.post(m.destination)
	kept := m.fetchHead(m.newHost)
	m.source.document.Store(m.formerDocument)
	m.check(m.call(m.source.Client, activateAccount, nil))
	m.post(m.source.Account)
	lostRev := m.fetchHead(m.host).Rev
	m.source.document.Store(m.newDocument)
	for range 2 {
		m.check(m.call(m.destination.Client, activateAccount, nil))
		m.post(m.destination)
		head := m.fetchHead(m.newHost)
		if lost := head.ListLostRevs(); !hostapi.ContainsRev(lost, lostRev) || hostapi.ContainsRev(lost, kept.Rev) || hostapi.ContainsRev(lost, kept.LastImport.Rev) || hostapi.ContainsRev(lost, head.Rev) {
			t.Errorf("lost revisions = %v, expected %s among them, but none of %s, %s and %s", lost, lostRev, kept.LastImport.Rev, kept.Rev, head.Rev)
		}
	}
}

func TestRepeatedActivationOfAnEmptyWebAccountLosesNoRevision(t *testing.T) {
	f := newFixture(t)
	m := &webMove{fixture: f, source: f.createWebAccount()}
	keptRev := m.fetchHead(m.host).Rev
	m.check(m.call(m.source.Client, activateAccount, nil))
	if head := m.fetchHead(m.host); hostapi.ContainsRev(head.ListLostRevs(), keptRev) || head.LastImport.SourceStart != keptRev {
		t.Errorf("lost revisions = %v and lastImport = %+v, expected a stay that began with the kept revision %s", head.ListLostRevs(), head.LastImport, keptRev)
	}
}

// Without SourceStart, a view that has missed a deletion before the move takes it for a loss.
func TestMoveOfAWebAccountReportsTheStartOfItsPreviousStay(t *testing.T) {
	m := completeWebMove(t)
	source, lastImport := m.fetchHead(m.host), m.fetchHead(m.newHost).LastImport
	if start := lastImport.SourceStart; start == 0 || start != source.LastImport.NextRev || start >= source.Rev || lastImport.Rev != source.Rev {
		t.Errorf("lastImport = %+v, expected the activation %s before the previous host's revision %s", lastImport, source.LastImport.NextRev, source.Rev)
	}
}
