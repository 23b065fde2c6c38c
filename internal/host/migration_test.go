package host_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/car"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

const (
	activateAccount   = "com.atproto.server.activateAccount"
	deactivateAccount = "com.atproto.server.deactivateAccount"
	importRepo        = "com.atproto.repo.importRepo"
	getCredentials    = "com.atproto.identity.getRecommendedDidCredentials"
)

// createIncomingAccount creates the deactivated account that source will move to.
func (f *fixture) createIncomingAccount(source *hosttest.Account, destination *hosttest.Host) *hosttest.Account {
	f.Helper()
	params := url.Values{"aud": {destination.Node.DID}, "lxm": {createAccount}}
	token := f.query(source.Client, "com.atproto.server.getServiceAuth", params)["token"].(string)
	account, err := destination.OpenSession(f.Context(), createAccount, token, object{"did": source.DID, "handle": source.Handle, "password": testPassword})
	f.check(err)
	return account
}

func (f *fixture) importArchive(account *hosttest.Account, archive []byte) error {
	return f.upload(account.Client, importRepo, "application/vnd.ipld.car", bytes.NewReader(archive), nil)
}

// signMove returns the input of submitPlcOperation.
func (f *fixture) signMove(source, destination *hosttest.Account) (signed object) {
	f.Helper()
	input := f.query(destination.Client, getCredentials, nil)
	input["token"] = testPassword
	f.check(source.Client.Procedure(f.Context(), "com.atproto.identity.signPlcOperation", input, &signed))
	return signed
}

func (f *fixture) submitMove(destination *hosttest.Account, signed object) error {
	return f.call(destination.Client, "com.atproto.identity.submitPlcOperation", signed)
}

// Standard tools export first and deactivate last, so the new host must fetch the writes in between.
func TestMigrationThereAndBackLosesNoWrite(t *testing.T) {
	f := newFixtureWithPassword(t)
	f.createItems(f.alice, 0, 500)
	source, destination := f.alice, f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	usedKeys := []signing.PublicKey{f.resolve(source.DID).SigningKey}
	for range 3 {
		f.check(f.importArchive(destination, f.export(source)))
		f.expectError(f.call(destination.Client, activateAccount, nil), "IncompatibleDidDoc")
		f.post(source)
		last := f.post(source)
		signed := f.signMove(source, destination)
		f.expectError(f.tryPost(source), "AccountMigrated")
		_, expected := f.verifyExport(source)
		f.check(f.submitMove(destination, signed))
		f.check(f.call(destination.Client, activateAccount, nil))
		f.check(f.call(source.Client, deactivateAccount, object{}))
		f.expectError(f.call(source.Client, activateAccount, nil), "IncompatibleDidDoc")

		head, actual := f.verifyExport(destination)
		if !maps.Equal(actual, expected) || head.Commit.Prev != last.Commit.CID || head.Commit.Rev <= last.Commit.Rev {
			t.Fatalf("the new head %+v has %d records, expected %d after %+v", head.Commit, len(actual), len(expected), last.Commit.LatestCommit)
		}
		_, blocks, err := car.Parse(nil, f.export(destination))
		if status := f.query(destination.Client, "com.atproto.server.checkAccountStatus", nil); err != nil || status["repoBlocks"] != float64(len(blocks)) {
			t.Errorf("status = %v, expected %d blocks (error %v)", status, len(blocks), err)
		}
		key := f.resolve(source.DID).SigningKey
		if slices.Contains(usedKeys, key) {
			t.Fatalf("the key %s was used before", key)
		}
		source, destination, usedKeys = destination, source, append(usedKeys, key)
	}
}

func TestMigrationWithoutImportFetchesTheExport(t *testing.T) {
	f := newFixtureWithPassword(t)
	f.createItems(f.alice, 0, 50)
	destination := f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	f.check(f.submitMove(destination, f.signMove(f.alice, destination)))
	f.check(f.call(destination.Client, activateAccount, nil))
	if _, records := f.verifyExport(destination); len(records) != 50 {
		t.Errorf("the new host has %d records, expected 50", len(records))
	}
}

func TestHeadSaysWhetherADeactivatedAccountHasArrived(t *testing.T) {
	f := newFixtureWithPassword(t)
	newHost := hosttest.Start(t, f.directory.URL)
	destination := f.createIncomingAccount(f.alice, newHost)
	expectArrival := func(expected bool) {
		t.Helper()
		heads, err := newHost.API.GetHeads(t.Context(), []ids.DID{destination.DID})
		if f.check(err); heads[0].Active || heads[0].HasArrived != expected {
			t.Errorf("head = %+v, expected an inactive one with HasArrived=%t", heads[0], expected)
		}
	}
	f.check(f.submitMove(destination, f.signMove(f.alice, destination)))
	expectArrival(false)
	f.check(f.call(destination.Client, activateAccount, nil))
	f.check(f.call(destination.Client, "com.atproto.server.deactivateAccount", object{}))
	expectArrival(true)
}

func TestMigrationRefusesToDropWritesThatItCannotFetch(t *testing.T) {
	f := newFixtureWithPassword(t)
	destination := f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	f.check(f.importArchive(destination, f.export(f.alice)))
	f.post(f.alice)
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	signed := f.signMove(f.alice, destination)
	f.expectError(f.submitMove(destination, signed), "RepoBehind")
	f.check(f.importArchive(destination, f.export(f.alice)))
	f.check(f.host.Stop())
	signed["skipPreviousHost"] = true
	f.check(f.submitMove(destination, signed))
	f.check(f.call(destination.Client, activateAccount, nil))
	if _, records := f.verifyExport(destination); len(records) != 1 {
		t.Errorf("the new host has %d records, expected 1", len(records))
	}
}

func TestFenceSurvivesRestartAndActivationCancelsIt(t *testing.T) {
	f := newFixtureWithPassword(t)
	destination := f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL))
	f.expectError(f.call(f.alice.Client, "com.atproto.identity.signPlcOperation", object{"token": f.alice.AccessToken}), "InvalidToken")
	signed := f.signMove(f.alice, destination)
	f.host.Restart()
	f.expectError(f.tryPost(f.alice), "AccountMigrated")
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.post(f.alice)
	if err := f.submitMove(destination, signed); err == nil {
		t.Error("the operation of a canceled move is still valid")
	}
}

// moveWithOwnKey publishes credentials with the user's rotation key, without telling any host.
func (f *fixture) moveWithOwnKey(destination *hosttest.Account, rotationKey signing.PrivateKey) {
	f.Helper()
	var data plc.Data
	f.check(destination.Client.Query(f.Context(), getCredentials, nil, &data))
	last, err := f.directory.PLC.FetchHead(f.Context(), destination.DID)
	f.check(err)
	operation, err := plc.NewUpdate(last.CID, data, rotationKey)
	f.check(err)
	f.check(f.directory.PLC.Submit(f.Context(), destination.DID, operation))
}

// The old host reads a directory that never reports the move, and its clock is ahead after it.
func TestCommitsIssuedAfterTheMoveAreNotFetched(t *testing.T) {
	var clockLead atomic.Int64
	f := newFixture(t, func(h *hosttest.Host) {
		h.Config.Now = func() time.Time { return time.Now().Add(time.Duration(clockLead.Load())) }
	})
	rotationKey := signing.GenerateK256()
	bob, err := f.signUp(object{"handle": f.host.FormatHandle("bob"), "recoveryKey": rotationKey.Public()})
	f.check(err)
	destination := f.createIncomingAccount(bob, hosttest.Start(t, f.directory.URL))
	f.check(f.importArchive(destination, f.export(bob)))
	beforeMove := f.post(bob)
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = identitytest.Start(t).URL })
	f.moveWithOwnKey(destination, rotationKey)
	clockLead.Store(int64(30 * time.Second))
	f.post(bob)
	// The new host cannot tell beforeMove from a backdated commit, so the owner must decide.
	f.expectError(f.call(destination.Client, activateAccount, nil), "RepoBehind")
	if status := f.query(destination.Client, "com.atproto.server.checkAccountStatus", nil); status["indexedRecords"] != 0.0 {
		t.Errorf("the refused activation left the status %v, expected no records", status)
	}
	f.check(f.call(destination.Client, activateAccount, object{"trustPreviousHost": true}))
	if head, records := f.verifyExport(destination); len(records) != 1 || head.Commit.Prev != beforeMove.Commit.CID {
		t.Errorf("the new head follows %s with %d records, expected %s with 1", head.Commit.Prev, len(records), beforeMove.Commit.CID)
	}

	f.restartWith(func() { f.host.HostConfig.DirectoryURL = f.directory.URL })
	f.expectError(f.tryPost(bob), "AccountMigrated")
}

// Nobody tells the first host that the account has left, and nobody imports when it returns.
func TestUnannouncedMoveAndReturn(t *testing.T) {
	f := newFixture(t)
	rotationKey := signing.GenerateK256()
	bob, err := f.signUp(object{"handle": f.host.FormatHandle("bob"), "recoveryKey": rotationKey.Public()})
	f.check(err)
	away := f.createIncomingAccount(bob, hosttest.Start(t, f.directory.URL))
	f.moveWithOwnKey(away, rotationKey)
	daemontest.WaitUntil(t, "the old host refuses writes", func() error {
		if _, err := bob.Write(t.Context(), "deleteRecord", object{"collection": testCollection, "rkey": "absent"}); !xrpc.HasErrorName(err, "AccountMigrated") {
			return fmt.Errorf("a write gave %v", err)
		}
		return nil
	})
	f.expectError(f.call(away.Client, activateAccount, nil), "RepoBehind")
	f.check(f.call(away.Client, activateAccount, object{"trustPreviousHost": true}))
	written := f.post(away)
	f.check(f.submitMove(bob, f.signMove(away, bob)))
	f.check(f.call(bob.Client, activateAccount, nil))
	if head, _ := f.verifyExport(bob); head.Commit.Prev != written.Commit.CID {
		t.Errorf("the head follows %s, expected the other host's last commit %s", head.Commit.Prev, written.Commit.CID)
	}
}

func TestImportIsAtomic(t *testing.T) {
	f := newFixture(t)
	f.createItems(f.alice, 0, 12_000)
	backup := f.export(f.alice)
	latest := f.post(f.alice)
	f.expectError(f.importArchive(f.alice, backup), "InvalidRequest")
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	for _, length := range []int{0, 10, len(backup) / 2, len(backup) - 1} {
		f.expectError(f.importArchive(f.alice, backup[:length]), "InvalidRequest")
	}
	cut := io.MultiReader(bytes.NewReader(backup[:len(backup)/2]), iotest.ErrReader(io.ErrClosedPipe))
	if err := f.upload(f.alice.Client, importRepo, "", cut, nil); err == nil {
		t.Error("an import over a cut connection succeeded")
	}
	if head, _ := f.verifyExport(f.alice); head.CID != latest.Commit.CID {
		t.Fatalf("failed imports changed the head to %s", head.CID)
	}
	f.check(f.importArchive(f.alice, backup))
	f.check(f.call(f.alice.Client, activateAccount, nil))
	f.post(f.alice)
	status := f.query(f.alice.Client, "com.atproto.server.checkAccountStatus", nil)
	if head, records := f.verifyExport(f.alice); len(records) != 12_001 || status["indexedRecords"] != 12_001.0 || head.Commit.Rev <= latest.Commit.Rev {
		t.Errorf("after the import: %d records at %s and status %v", len(records), head.Commit.Rev, status)
	}
}

func TestWebIdentity(t *testing.T) {
	f := newFixture(t)
	var document atomic.Pointer[plc.Document]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = xrpc.WriteJSON(w, document.Load()) }))
	defer server.Close()
	did, key := ids.DID(netclient.WebDID(strings.Replace(server.URL, "127.0.0.1", "localhost", 1))), signing.GenerateP256()
	elsewhere := new(plc.NewData(key.Public(), "web.test", server.URL).FormatDocument(did))
	document.Store(elsewhere)
	signUp := func(key signing.PrivateKey) (*hosttest.Account, error) {
		now := time.Now().Unix()
		token, err := servicetoken.Sign(servicetoken.Claims{Issuer: did, Audience: f.host.Node.DID, Method: createAccount, IssuedAt: now, ExpiresAt: now + 60}, key)
		f.check(err)
		return f.host.OpenSession(t.Context(), createAccount, token, object{"did": did, "handle": f.host.FormatHandle("web")})
	}
	if _, err := signUp(signing.GenerateP256()); err == nil {
		t.Fatal("a token signed by another key created the account")
	}
	account, err := signUp(key)
	f.check(err)
	var data plc.Data
	f.check(account.Client.Query(t.Context(), getCredentials, nil, &data))
	document.Store(new(data.FormatDocument(did)))
	f.expectError(f.call(account.Client, activateAccount, nil), "UpstreamFailure") // The document named a host that reports no repository.
	f.check(f.call(account.Client, activateAccount, object{"skipPreviousHost": true}))
	f.post(account)
	f.verifyExport(account)
	document.Store(elsewhere)
	f.check(f.call(f.host.API.XRPC, "com.atproto.identity.refreshIdentity", object{"identifier": did}))
	f.expectError(f.tryPost(account), "AccountMigrated")
}

func TestKeyRotationUnderLoad(t *testing.T) {
	f := newFixture(t)
	var writers errgroup.Group
	for range 4 {
		writers.Go(func() error {
			for range 50 {
				if err := f.tryPost(f.alice); err != nil {
					return err
				}
			}
			return nil
		})
	}
	var rotated hostapi.RotatedKey
	for range 3 {
		f.check(f.alice.Client.Procedure(t.Context(), hostapi.MethodRotateSigningKey, nil, &rotated))
	}
	f.check(writers.Wait())
	f.verifyChain(f.readStream(f.host), f.alice.DID)
	if _, records := f.verifyExport(f.alice); len(records) != 200 || f.resolve(f.alice.DID).SigningKey.DIDKey() != rotated.SigningKey {
		t.Errorf("the repository has %d records, expected 200 under the key %s", len(records), rotated.SigningKey)
	}
}

// The host stops after it has stored the new key, with the operation either published or not.
func TestInterruptedKeyRotationCompletes(t *testing.T) {
	for _, isPublished := range []bool{false, true} {
		t.Run(fmt.Sprint("published=", isPublished), func(t *testing.T) {
			f := newFixture(t)
			before, oldKey := f.post(f.alice), f.resolve(f.alice.DID).SigningKey
			var isCut atomic.Bool
			gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method == http.MethodPost && !isCut.Swap(true) && isPublished {
					f.directory.Node.Router.ServeHTTP(httptest.NewRecorder(), r)
				}
				if isCut.Load() {
					xrpc.AbortResponse()
				}
				f.directory.Node.Router.ServeHTTP(w, r)
			}))
			defer gateway.Close()
			f.restartWith(func() { f.host.HostConfig.DirectoryURL = gateway.URL })
			f.expectError(f.call(f.alice.Client, hostapi.MethodRotateSigningKey, nil), "ServiceUnavailable")
			f.expectError(f.tryPost(f.alice), "ServiceUnavailable")
			f.restartWith(func() { f.host.HostConfig.DirectoryURL = f.directory.URL })
			daemontest.WaitUntil(t, "the head is signed again", func() error {
				latest, err := f.host.API.GetLatestCommit(t.Context(), f.alice.DID)
				if err == nil && latest.Rev <= before.Commit.Rev {
					return errors.New("the revision is unchanged")
				}
				return err
			})
			if head, _ := f.verifyExport(f.alice); head.Commit.Verify(oldKey) == nil {
				t.Error("the head is signed with the old key")
			}
			f.post(f.alice)
		})
	}
}
