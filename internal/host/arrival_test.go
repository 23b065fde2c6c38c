package host_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

// arrival is an account that has been imported on its new host.
type arrival struct {
	*fixture
	source, destination *hosttest.Account
	newHost             *hosttest.Host
	rotationKey         signing.PrivateKey
}

// startArrival runs two hosts that learn of an operation only when they are asked about its account.
func startArrival(t *testing.T) arrival {
	a := arrival{fixture: newFixture(t)}
	gatewayURL := a.startDirectoryGateway(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && r.URL.Path != "/healthz" && !strings.HasPrefix(r.URL.Path, "/did") {
			xrpc.AbortResponse()
		}
		return false
	})
	a.restartWith(func() { a.host.HostConfig.DirectoryURL = gatewayURL })
	a.newHost = hosttest.Start(t, gatewayURL, func(h *hosttest.Host) { h.Config.IsNewService = true })
	a.source, a.rotationKey = a.signUpWithKey("bob")
	a.post(a.source)
	a.destination = a.createIncomingAccount(a.source, a.newHost)
	a.check(a.importArchive(a.destination, a.export(a.source)))
	return a
}

// signOwnMove returns the input of submitPlcOperation for a move that keeps the owner's key.
func (a arrival) signOwnMove() object {
	a.Helper()
	var data plc.Data
	a.check(a.destination.Client.Query(a.Context(), getCredentials, nil, &data))
	last, err := a.directory.PLC.FetchHead(a.Context(), a.source.DID)
	a.check(err)
	operation, err := plc.NewUpdate(last.CID, data.WithRotationKeys(a.rotationKey.Public()), a.rotationKey)
	a.check(err)
	return object{"operation": operation}
}

func (a arrival) publishOwnMove() {
	a.Helper()
	a.check(a.directory.PLC.Submit(a.Context(), a.source.DID, a.signOwnMove()["operation"].(*plc.Operation)))
}

func (a arrival) expectActivation(input any, recordCount int) {
	a.Helper()
	a.check(a.call(a.destination.Client, activateAccount, input))
	if _, records := a.verifyExport(a.destination); len(records) != recordCount {
		a.Errorf("the new host has %d records, expected %d", len(records), recordCount)
	}
}

func TestMoveAfterAKeyRotationKeepsTheLastCommitsAndBlobs(t *testing.T) {
	a := startArrival(t)
	input := a.query(a.destination.Client, getCredentials, nil)
	a.check(a.call(a.source.Client, hostapi.MethodRotateSigningKey, nil))
	params := a.referenceBlob(a.source, "key", "text/plain", []byte("content"))
	var signed object
	input["token"] = testPassword
	a.check(a.source.Client.Procedure(t.Context(), "com.atproto.identity.signPlcOperation", input, &signed))
	a.check(a.submitMove(a.destination, signed))
	a.expectActivation(nil, 2)
	if content, err := a.download(a.newHost.API.XRPC, "com.atproto.sync.getBlob", params); string(content) != "content" {
		t.Errorf("getBlob = %q, %v", content, err)
	}
}

func TestMoveWithStandardMethodsKeepsAnUnreferencedBlob(t *testing.T) {
	for _, isPublishedByOwner := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPublishedByOwner=%t", isPublishedByOwner), func(t *testing.T) {
			a := startArrival(t)
			var output struct{ Blob object }
			a.check(a.upload(a.source.Client, "com.atproto.repo.uploadBlob", "text/plain", strings.NewReader("content"), &output))
			if isPublishedByOwner {
				a.publishOwnMove()
			} else {
				a.check(a.submitMove(a.destination, a.signOwnMove()))
			}
			a.expectActivation(nil, 1)
			_, err := a.destination.Write(t.Context(), "createRecord", object{"collection": testCollection, "record": object{"file": output.Blob}})
			a.check(err)
		})
	}
}

func TestSecondOperationDoesNotSkipThePreviousHost(t *testing.T) {
	a := startArrival(t)
	a.post(a.source)
	time.Sleep(2 * time.Millisecond) // The directory dates operations in milliseconds.
	a.publishOwnMove()
	a.publishOwnMove()
	a.expectError(a.call(a.destination.Client, activateAccount, nil), "RepoBehind")
	a.expectActivation(object{"trustPreviousHost": true}, 2)
}

func TestOwnMoveWaitsForASilentPreviousHost(t *testing.T) {
	a := startArrival(t)
	a.post(a.source)
	signed := a.signOwnMove()
	a.restartWith(func() { a.expectError(a.submitMove(a.destination, signed), "UpstreamFailure") })
	a.check(a.submitMove(a.destination, signed))
	a.expectActivation(nil, 2)
}

func TestActivationStopsThePreviousHostAndReportsItsLaterWrites(t *testing.T) {
	a := startArrival(t)
	a.publishOwnMove()
	time.Sleep(2 * time.Millisecond)
	a.post(a.source)
	a.expectError(a.call(a.destination.Client, activateAccount, nil), "RepoBehind")
	a.expectError(a.tryPost(a.source), "AccountMigrated")
	a.check(a.importArchive(a.destination, a.export(a.source)))
	a.expectActivation(nil, 2)
}

func TestMoveFromADeactivatedStandardHostComparesItsListing(t *testing.T) {
	f := newFixture(t)
	var listedRev atomic.Uint64
	router := xrpc.NewRouter(f.host.Node.Logger)
	standardHost := httptest.NewServer(router)
	defer standardHost.Close()
	owner := f.directory.CreateAccount("bob.test", standardHost.URL)
	router.Query("com.atproto.sync.getLatestCommit", func(http.ResponseWriter, *http.Request) error {
		return xrpc.NewError(http.StatusBadRequest, "RepoDeactivated", "deactivated")
	})
	router.Query("com.atproto.sync.listRepos", func(w http.ResponseWriter, _ *http.Request) error {
		return xrpc.WriteJSON(w, object{"repos": []object{{"did": owner.DID, "head": mst.EmptyRoot, "rev": ids.TID(listedRev.Load()), "active": false}}})
	})
	destination, rev := f.createAccountWithToken(f.host, owner.DID, owner.SigningKey), ids.NewTID(time.Now(), 0)
	f.check(f.importArchive(destination, f.buildEmptyExport(owner.DID, rev)))
	signed := arrival{fixture: f, source: destination, destination: destination, rotationKey: owner.RecoveryKey}.signOwnMove()
	listedRev.Store(uint64(rev + 1))
	f.expectError(f.submitMove(destination, signed), "RepoBehind")
	listedRev.Store(uint64(rev))
	f.check(f.submitMove(destination, signed))
	listedRev.Store(uint64(rev + 1)) // Nothing stops that host's writes.
	f.expectError(f.call(destination.Client, activateAccount, nil), "RepoBehind")
}

func (f *fixture) createAccountWithToken(host *hosttest.Host, did ids.DID, key signing.PrivateKey) *hosttest.Account {
	f.Helper()
	now := time.Now().Unix()
	token, err := servicetoken.Sign(servicetoken.Claims{Issuer: did, Audience: host.Node.DID, Method: createAccount, IssuedAt: now, ExpiresAt: now + 600}, key)
	f.check(err)
	account, err := host.OpenSession(f.Context(), createAccount, token, object{"did": did, "handle": host.FormatHandle("bob")})
	f.check(err)
	return account
}

func (f *fixture) buildEmptyExport(did ids.DID, rev ids.TID) []byte {
	f.Helper()
	head, err := repo.SignHead(repo.Commit{DID: did, Rev: rev, Data: mst.EmptyRoot}, signing.GenerateK256())
	f.check(err)
	var archive bytes.Buffer
	f.check(repo.WriteExport(&archive, head, mst.BlockMap{}, nil))
	return archive.Bytes()
}

func TestWebMoveAdoptsNoCommitOfTheFormerHostUnasked(t *testing.T) {
	f := newFixture(t)
	source := f.createWebAccount()
	newHost := hosttest.Start(t, f.directory.URL)
	source.Handle = newHost.FormatHandle("bob")
	destination := f.createIncomingAccount(source.Account, newHost)
	f.check(f.importArchive(destination, f.export(source.Account)))
	cached := source.document.Load()
	f.publishWebDocument(source, destination)
	source.interceptNextRequest(func(w http.ResponseWriter, _ *http.Request) { _ = xrpc.WriteJSON(w, cached) })
	f.post(source.Account)
	f.expectError(f.call(destination.Client, activateAccount, nil), "RepoBehind")
	source.document.Store(cached) // Only the fence refuses the write now.
	f.expectError(f.tryPost(source.Account), "AccountMigrated")
}

// expectCurrentVersion returns a session whose requests fail once the account's migration version has advanced.
func (f *fixture) expectCurrentVersion(account *hosttest.Account) *hosttest.Account {
	f.Helper()
	version, _ := f.query(account.Client, "com.atproto.server.checkAccountStatus", nil)["migrationVersion"].(string)
	conditional := *account
	conditional.Client.Header = http.Header{"Mumble-Expected-Version": {version}}
	return &conditional
}

func TestDelayedImportDoesNotReplaceALaterOne(t *testing.T) {
	a := startArrival(t)
	delayed, earlier := a.expectCurrentVersion(a.destination), a.export(a.source)
	a.post(a.source)
	a.check(a.importArchive(a.expectCurrentVersion(a.destination), a.export(a.source)))
	a.expectError(a.importArchive(delayed, earlier), "InvalidSwap")
	a.expectError(a.importArchive(a.destination, earlier), "InvalidSwap")
	a.check(a.importArchive(a.expectCurrentVersion(a.destination), earlier))
}

func TestDelayedSignatureDoesNotFenceAfterAnAbort(t *testing.T) {
	a := startArrival(t)
	delayed, input := a.expectCurrentVersion(a.source), a.query(a.destination.Client, getCredentials, nil)
	input["token"] = testPassword
	a.check(a.call(a.source.Client, activateAccount, nil))
	a.expectError(a.call(delayed.Client, "com.atproto.identity.signPlcOperation", input), "InvalidSwap")
	a.post(a.source)
}

func TestImportedRevisionThatViewsAcceptIsContinued(t *testing.T) {
	f := newFixture(t)
	imported := ids.NewTID(time.Now().Add(299*time.Second), 0)
	f.check(f.call(f.alice.Client, deactivateAccount, nil))
	f.check(f.importArchive(f.alice, f.buildEmptyExport(f.alice.DID, imported)))
	f.check(f.call(f.alice.Client, activateAccount, nil))
	if head, _ := f.verifyExport(f.alice); head.Commit.Rev <= imported {
		t.Errorf("the revision is %s, expected one above %s", head.Commit.Rev, imported)
	}
}

func (f *fixture) expectNotErased(host *hosttest.Host, did ids.DID, now time.Time) {
	f.Helper()
	_ = host.Service.EraseDepartedAccounts(f.Context(), now) // A failure keeps the account too.
	if status := f.query(host.API.XRPC, "com.atproto.sync.getRepoStatus", url.Values{"did": {string(did)}}); status["status"] == hostapi.StatusDeleted {
		f.Error("the account was erased")
	}
}

func TestSignOutDoesNotEraseAnIncomingAccount(t *testing.T) {
	a := startArrival(t)
	a.destination.Client.Token = a.destination.RefreshToken
	a.check(a.call(a.destination.Client, "com.atproto.server.deleteSession", nil))
	a.expectNotErased(a.newHost, a.source.DID, time.Now())
}

func TestReturningAccountIsNotErased(t *testing.T) {
	a := startArrival(t)
	a.check(a.submitMove(a.destination, a.signOwnMove()))
	a.expectActivation(nil, 1)
	afterWindow := time.Now().Add(plc.RecoveryWindow + time.Hour)
	a.check(a.host.Service.EraseDepartedAccounts(t.Context(), afterWindow))
	a.expectStatus(a.source.DID, hostapi.StatusDeleted)
	a.createIncomingAccount(a.destination, a.host)
	a.expectNotErased(a.host, a.source.DID, afterWindow)
}

func TestDelayedPreferencesDoNotReplaceTheLastCopy(t *testing.T) {
	a := startArrival(t)
	const method = "app.bsky.actor.putPreferences"
	delayed, input := a.expectCurrentVersion(a.destination), object{"preferences": []object{}}
	a.check(a.call(a.expectCurrentVersion(a.destination).Client, method, input))
	a.expectError(a.call(delayed.Client, method, input), "InvalidSwap")
}

func TestBlobThatTheOldHostHidesDoesNotStopAMove(t *testing.T) {
	a := startArrival(t)
	a.referenceBlob(a.source, "key", "text/plain", []byte("content"))
	a.check(a.call(a.source.Client, deactivateAccount, nil))
	a.check(a.importArchive(a.destination, a.export(a.source)))
	a.check(a.submitMove(a.destination, a.signOwnMove()))
	a.expectActivation(nil, 2)
}

func TestRotationKeyCreatesAnIncomingAccountOnlyWhileItCanMoveIt(t *testing.T) {
	a := startArrival(t)
	account, replacedKey := a.signUpWithKey("carol")
	currentKey := signing.GenerateK256()
	a.publishUpdate(account, replacedKey, func(data plc.Data) plc.Data { return data.WithRotationKeys(currentKey.Public()) })
	createAccount := func(key signing.PrivateKey) error {
		token, err := servicetoken.Sign(servicetoken.Claims{
			Issuer: account.DID, Audience: netclient.WebDID(a.newHost.URL), Method: "com.atproto.server.createAccount", ExpiresAt: time.Now().Add(time.Minute).Unix(),
		}, key)
		a.check(err)
		_, err = a.newHost.OpenSession(t.Context(), "com.atproto.server.createAccount", token, object{"did": account.DID, "handle": a.newHost.FormatHandle("carol")})
		return err
	}
	a.expectError(createAccount(signing.GenerateK256()), "BadJwtSignature")
	a.expectError(createAccount(replacedKey), "BadJwtSignature")
	a.check(createAccount(currentKey))
}

func TestMoveWithStandardMethodsKeepsTheLostRevisions(t *testing.T) {
	a := startArrival(t)
	lost := hostapi.RevRange{First: 5, Last: 9}
	command := state.Command{DID: a.source.DID}
	command.SetInheritedRevs([]hostapi.RevRange{lost})
	command.DID = ""
	a.check(a.host.Service.GetBackend().Store.Execute(t.Context(), &command))
	a.check(a.submitMove(a.destination, a.signOwnMove()))
	a.expectActivation(object{"lostRevs": []hostapi.RevRange{{First: 20, Last: 1 << 62}}}, 1)
	heads, err := a.newHost.API.GetHeads(t.Context(), []ids.DID{a.source.DID})
	if a.check(err); !slices.Equal(heads[0].LostRevs, []hostapi.RevRange{lost}) {
		t.Errorf("lostRevs = %v, expected only %v", heads[0].LostRevs, lost)
	}
}
