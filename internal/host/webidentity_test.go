package host_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
)

// webAccount is an active did:web account, and the server of its document.
type webAccount struct {
	*hosttest.Account
	document    atomic.Pointer[plc.Document]
	interceptor atomic.Pointer[http.HandlerFunc]
	// firstDocument is the one with which the account was created.
	firstDocument *plc.Document
}

func (a *webAccount) interceptNextRequest(handler http.HandlerFunc) { a.interceptor.Store(&handler) }

func (f *fixture) createWebAccount() *webAccount {
	f.Helper()
	account := new(webAccount)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if handler := account.interceptor.Swap(nil); handler != nil {
			(*handler)(w, r)
		} else {
			_ = xrpc.WriteJSON(w, account.document.Load())
		}
	}))
	f.Cleanup(server.Close)
	did, key := ids.DID(netclient.WebDID(strings.Replace(server.URL, "127.0.0.1", "localhost", 1))), signing.GenerateP256()
	account.document.Store(new(plc.NewData(key.Public(), "web.test", f.host.URL).FormatDocument(did)))
	account.firstDocument = account.document.Load()
	account.Account = f.createAccountWithToken(f.host, did, key)
	f.publishWebDocument(account, account.Account)
	f.check(f.call(account.Client, activateAccount, nil))
	return account
}

// publishWebDocument makes the document of account name the host of session, and its key.
func (f *fixture) publishWebDocument(account *webAccount, session *hosttest.Account) (data plc.Data) {
	f.Helper()
	f.check(session.Client.Query(f.Context(), getCredentials, nil, &data))
	account.document.Store(new(data.FormatDocument(account.DID)))
	return data
}

func TestWriteOfAWebAccountNeedsADocumentThatNamesTheHost(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	data := f.publishWebDocument(account, account.Account)
	serveData := func(data plc.Data) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _ = xrpc.WriteJSON(w, data.FormatDocument(account.DID)) }
	}
	writes := []func() error{
		func() error { return f.tryPost(account.Account) },
		func() error {
			return f.call(account.Client, "app.bsky.actor.putPreferences", object{"preferences": []object{}})
		},
	}
	for _, test := range []struct {
		serveDocument http.HandlerFunc
		expectedError string
	}{
		{serveData(data.WithHost("https://other.test")), "AccountMigrated"},
		{serveData(data.WithSigningKey(signing.GenerateP256().Public())), "AccountMigrated"},
		{http.NotFound, "UnresolvableDid"},
		{func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }, "ServiceUnavailable"},
	} {
		for _, write := range writes {
			account.interceptNextRequest(test.serveDocument)
			f.expectError(write(), test.expectedError)
			f.check(write()) // One response of a web cache does not fence the account.
		}
	}
}

func TestWriteOfAWebAccountDoesNotUseADocumentRequestedBeforeIt(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	data, laterResult := f.publishWebDocument(account, account.Account), make(chan error, 1)
	account.interceptNextRequest(func(w http.ResponseWriter, _ *http.Request) {
		earlier := account.document.Swap(new(data.WithHost("https://other.test").FormatDocument(account.DID)))
		go func() { laterResult <- f.tryPost(account.Account) }()
		time.Sleep(100 * time.Millisecond) // The later write finds this request in progress. It must fail in any order.
		_ = xrpc.WriteJSON(w, earlier)
	})
	f.post(account.Account)
	if account.interceptor.Load() != nil {
		t.Fatal("the host did not request the document")
	}
	f.expectError(<-laterResult, "AccountMigrated")
}

// refreshIdentityWith serves document for one refreshIdentity.
func (f *fixture) refreshIdentityWith(account *webAccount, document *plc.Document) {
	f.Helper()
	current := account.document.Swap(document)
	f.check(f.call(f.host.API.XRPC, "com.atproto.identity.refreshIdentity", object{"identifier": account.DID}))
	account.document.Store(current)
}

func TestCurrentDocumentEndsTheFenceOfACachedOne(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	for range 2 {
		f.refreshIdentityWith(account, account.firstDocument)
		f.refreshIdentityWith(account, account.document.Load())
		f.post(account.Account)
	}
}

func TestPeriodicCheckEndsTheFenceOfACachedDocument(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	f.refreshIdentityWith(account, account.firstDocument)
	f.check(f.host.Service.CheckWebIdentities(t.Context()))
	f.post(account.Account)
}

// The former document's host may have acknowledged writes while that document was published again.
func TestReturnToTheFormerDocumentFences(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	f.refreshIdentityWith(account, account.firstDocument)
	f.expectError(f.tryPost(account.Account), "AccountMigrated")
}

func TestCachedDocumentFromBeforeADepartureLiftsNoFence(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	moved := f.publishWebDocument(account, account.Account).WithHost("https://other.test").WithSigningKey(signing.GenerateP256().Public())
	f.refreshIdentityWith(account, new(moved.FormatDocument(account.DID)))
	f.expectError(f.tryPost(account.Account), "AccountMigrated") // Now the document that names this host may be the cached one.
}

func TestWebDocumentMayHaveAByteOrderMark(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	var serveWithMark http.HandlerFunc
	serveWithMark = func(w http.ResponseWriter, _ *http.Request) {
		account.interceptNextRequest(serveWithMark)
		encoded, _ := json.Marshal(account.document.Load())
		_, _ = w.Write(append([]byte("\ufeff"), encoded...))
	}
	account.interceptNextRequest(serveWithMark)
	f.post(account.Account)
}
