package oauth_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/go-jose/go-jose/v4"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/netclient"
)

const (
	genericScope = "atproto transition:generic"
	note         = "com.example.note"
)

func TestPushedRequestIsValidated(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, genericScope)
	for _, test := range []struct{ name, value, expectedError string }{
		{"redirect_uri", "https://other.example/", "invalid_request"},
		{"code_challenge_method", "plain", "invalid_request"},
		{"code_challenge", "", "invalid_request"},
		{"response_type", "token", "unsupported_response_type"},
		{"scope", "transition:generic", "invalid_scope"},
		{"scope", "atproto identity:*", "invalid_scope"},
		{"client_id", c.id + "?other", "invalid_client_metadata"},
		{"client_id", "http://localhost?redirect_uri=https://other.example/", "invalid_client_metadata"},
		{"client_id", "http://localhost?redirect_uri=javascript:/alert(1)", "invalid_client_metadata"},
		{"client_id", "http://localhost?scope=atproto+transition:generic&redirect_uri=http://127.0.0.1/callback", ""},
	} {
		c.expectError(c.pushRequest(rand.Text(), url.Values{test.name: {test.value}}), test.expectedError)
	}
}

func TestClientMetadataIsNotFetchedFromAPrivateAddress(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, genericScope, func(h *hosttest.Host) { h.Config.AllowPrivateNetwork = false })
	c.expectError(c.pushRequest(rand.Text(), nil), "invalid_client_metadata")
}

func TestApprovalNeedsTheOwnPasswordAndHappensOnce(t *testing.T) {
	t.Parallel()
	c, verifier := newTestClient(t, genericScope), rand.Text()
	const markup = `"><script>`
	requestURI := c.expectError(c.pushRequest(verifier, url.Values{"login_hint": {markup}, "response_mode": {"fragment"}}), "").RequestURI
	page := c.sendRequest(http.MethodGet, "/oauth/authorize?request_uri="+url.QueryEscape(requestURI), nil, "")
	if strings.Contains(page.body, markup) || !strings.Contains(page.body, "delete any of your records") || !strings.Contains(page.header.Get("Content-Security-Policy"), "frame-ancestors 'none'") {
		t.Errorf("the page is unsafe or lacks the permission: %v\n%s", page.header, page.body)
	}
	var appPassword struct{ Password string }
	c.check(c.owner.Client.Procedure(t.Context(), "com.atproto.server.createAppPassword", object{"name": "app"}, &appPassword))
	for index, test := range []struct {
		requestURI, password string
		expectedStatus       int
	}{
		{requestURI, "wrong", 401}, {requestURI, appPassword.Password, 401}, {requestURI + "AA", password, 400}, {requestURI, password, 303}, {requestURI, password, 400},
	} {
		result := c.submitPage(test.requestURI, url.Values{"identifier": {"alice@example.test"}, "password": {test.password}})
		if location := result.header.Get("Location"); result.status != test.expectedStatus || strings.HasPrefix(location, c.redirectURI+"#code=") != (result.status == 303) {
			t.Errorf("attempt %d: status %d and location %q, expected status %d", index, result.status, location, test.expectedStatus)
		}
	}
	c.expectError(c.pushRequest(verifier, nil), "invalid_request")
}

func TestCodeIsBoundToItsRequestAndIsValidOnce(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, genericScope)
	form, other := c.obtainCode(), *c
	for name, value := range map[string]string{
		"code": form.Get("code") + "A", "code_verifier": rand.Text() + rand.Text(), "redirect_uri": c.id, "client_id": "http://localhost",
	} {
		c.expectError(c.postForm("/oauth/token", form, url.Values{name: {value}}), "invalid_grant")
	}
	other.proofKey = c.generateKey()
	c.expectError(other.postForm("/oauth/token", form), "invalid_dpop_proof")
	tokens := c.expectError(c.postForm("/oauth/token", form), "")
	c.expectError(c.writeRecord(tokens, createRecord, note), "")
	c.expectError(c.postForm("/oauth/token", form), "invalid_grant")
	c.expectError(c.writeRecord(tokens, createRecord, note), "invalid_token")
}

func TestTokensAreUselessWithoutTheirKey(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, genericScope)
	tokens, other := c.obtainTokens(), *c
	other.proofKey = c.generateKey()
	c.expectError(other.writeRecord(tokens, createRecord, note), "invalid_token")
	c.expectError(other.refreshTokens(tokens, nil), "invalid_dpop_proof")
	c.expectError(c.sendRequest(http.MethodGet, getSession, http.Header{"Authorization": {"Bearer " + tokens.AccessToken}}, ""), "InvalidToken")
	c.expectError(c.sendRequest(http.MethodPost, "/xrpc/com.atproto.server.refreshSession", http.Header{"Authorization": {"Bearer " + tokens.RefreshToken}}, ""), "InvalidToken")
	for _, test := range []struct {
		claims        object
		expectedError string
	}{
		{object{"jti": "once"}, ""}, {object{"jti": "once"}, "invalid_dpop_proof"}, {object{"nonce": "old"}, "use_dpop_nonce"},
		{object{"htm": "POST"}, "invalid_dpop_proof"}, {object{"htu": "https://other.example" + getSession}, "invalid_dpop_proof"},
		{object{"ath": ""}, "invalid_dpop_proof"}, {object{"iat": 1}, "invalid_dpop_proof"},
	} {
		header := http.Header{"Authorization": {"DPoP " + tokens.AccessToken}, "Dpop": {c.signProof(http.MethodGet, getSession, tokens.AccessToken, test.claims)}}
		if result := c.expectError(c.sendRequest(http.MethodGet, getSession, header, ""), test.expectedError); !strings.Contains(result.header.Get("WWW-Authenticate"), test.expectedError) {
			t.Errorf("claims %v: the response has the headers %v, expected a challenge", test.claims, result.header)
		}
	}
}

func TestSessionEnds(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, genericScope)
	callAsOwner := func(method string, input object) func(response) {
		return func(response) {
			c.check(c.owner.Client.Procedure(t.Context(), "social.mumble.server."+method, input, nil))
		}
	}
	for _, endSession := range []func(tokens response){
		func(tokens response) {
			c.expectError(c.postForm("/oauth/revoke", url.Values{"token": {tokens.AccessToken}}), "")
		},
		callAsOwner("revokeAuthorization", object{"clientId": c.id}),
		callAsOwner("changePassword", object{"password": password, "newPassword": password}),
	} {
		first := c.obtainTokens()
		latest := c.expectError(c.refreshTokens(c.refreshTokens(first, nil), nil), "")
		c.expectError(c.refreshTokens(first, nil), "invalid_grant")
		c.expectError(c.writeRecord(latest, createRecord, note), "")
		endSession(latest)
		c.expectError(c.writeRecord(latest, createRecord, note), "invalid_token")
		c.expectError(c.refreshTokens(latest, nil), "invalid_grant")
	}
}

func TestScopesRestrictTheSession(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, "atproto repo:"+note+"?action=create blob:image/* rpc:com.example.getNotes?aud=* unknown")
	tokens := c.obtainTokens()
	const missing, serviceAuth = "ScopeMissingError", "server.getServiceAuth?aud=did:web:view.example&lxm="
	batch := fmt.Sprintf(`{"repo": %q, "writes": [{"$type": "com.atproto.repo.applyWrites#delete", "collection": %q, "rkey": "key"}]}`, c.owner.DID, note)
	for _, test := range []struct{ method, body, expectedError string }{
		{"repo.createRecord", c.formatWrite(note), ""}, {"repo.createRecord", c.formatWrite("com.example.other"), missing},
		{"repo.putRecord", c.formatWrite(note), missing}, {"repo.deleteRecord", c.formatWrite(note), missing}, {"repo.applyWrites", batch, missing},
		{"repo.applyWrites", fmt.Sprintf(`{"repo": %q, "writes": []}`, c.owner.DID), missing},
		{"repo.uploadBlob", "GIF89a", ""}, {"repo.uploadBlob", "text", missing}, {"repo.importRepo", "{}", missing},
		{serviceAuth + "com.example.getNotes", "", ""}, {serviceAuth + "app.bsky.feed.getTimeline", "", missing}, {serviceAuth, "", missing},
		{"identity.updateHandle", "{}", missing}, {"server.deactivateAccount", "{}", missing}, {"server.createAppPassword", "{}", "Forbidden"},
	} {
		httpMethod := http.MethodPost
		if test.body == "" {
			httpMethod = http.MethodGet
		}
		c.expectError(c.sendWithProof(httpMethod, "/xrpc/com.atproto."+test.method, tokens.AccessToken, test.body), test.expectedError)
	}
	c.expectError(c.sendWithProof(http.MethodGet, "/xrpc/app.bsky.actor.getPreferences", tokens.AccessToken, ""), missing)
	for range 20 { // The host serves a run of writes outside net/http.
		c.expectError(c.writeRecord(tokens, createRecord, note), "")
		c.expectError(c.writeRecord(tokens, createRecord, "com.example.other"), missing)
	}
	if session := c.expectError(c.sendWithProof(http.MethodGet, getSession, tokens.AccessToken, ""), ""); strings.Contains(session.body, "email") || strings.Contains(tokens.Scope, "unknown") {
		t.Errorf("the session is %s with scope %q, expected no email and no unknown scope", session.body, tokens.Scope)
	}
}

func TestConfidentialClientNeedsAFreshAssertion(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, genericScope)
	c.clientKey = c.generateKey()
	c.metadata["token_endpoint_auth_method"] = "private_key_jwt"
	c.metadata["jwks"] = object{"keys": []any{object{"kty": "unknown"}, jose.JSONWebKey{KeyID: "key", Key: c.clientKey.Public()}}}
	used, other := c.signAssertion(nil), *c
	other.clientKey = c.generateKey()
	tokens := c.expectError(c.refreshTokens(c.obtainTokens(), url.Values{"client_assertion": {used}}), "")
	for _, assertion := range []string{"", used, other.signAssertion(nil), c.signAssertion(object{"aud": "https://other.example"}), c.signAssertion(object{"iat": 1})} {
		c.expectError(c.refreshTokens(tokens, url.Values{"client_assertion": {assertion}}), "invalid_client")
	}
	c.expectError(c.refreshTokens(tokens, nil), "")
	pushed := url.Values{"client_assertion": {c.signAssertion(nil)}}
	c.expectError(c.pushRequest(rand.Text(), pushed), "")
	c.expectError(c.pushRequest(rand.Text(), pushed), "invalid_client")
}

// lexiconResolver answers DNS queries with the DID of one publisher.
type lexiconResolver struct {
	netclient.LoopbackNetwork
	did atomic.Value
}

func (r *lexiconResolver) LookupTXT(ctx context.Context, name string) ([]string, error) {
	if name != "_lexicon.example.com." {
		return r.LoopbackNetwork.LookupTXT(ctx, name)
	}
	return []string{fmt.Sprint("did=", r.did.Load())}, nil
}

func TestPermissionSetGrantsOnlyItsOwnNamespace(t *testing.T) {
	t.Parallel()
	const include = "include:com.example.authNotes?aud=did:web:view.example%23notes"
	resolver := new(lexiconResolver)
	c := newTestClient(t, "atproto include:org.absent.auth "+include, func(h *hosttest.Host) { h.Config.Resolver = resolver })
	resolver.did.Store(c.owner.DID)
	_, err := c.owner.Write(t.Context(), "putRecord", object{"collection": "com.atproto.lexicon.schema", "rkey": "com.example.authNotes", "record": object{
		"defs": object{"main": object{"type": "permission-set", "permissions": []object{
			{"type": "permission", "resource": "repo", "collection": []string{note}},
			{"type": "permission", "resource": "rpc", "lxm": []string{"com.example.getNotes"}, "inheritAud": true},
			{"type": "permission", "resource": "repo", "collection": []string{"com.example.draft", "app.bsky.feed.post"}},
			{"type": "permission", "resource": "repo", "collection": []string{"com.example.draft"}, "action": []string{}},
			{"type": "permission", "resource": "repo", "collection": []string{"*"}},
			{"type": "permission", "resource": "identity", "attr": "*"},
		}}},
	}})
	c.check(err)
	c.expectError(c.pushRequest(rand.Text(), nil), "invalid_scope")
	requester := *c
	requester.metadata = object{"scope": "atproto " + include}
	if actual, expected := requester.obtainTokens().Scope, "atproto repo:"+note+" rpc:com.example.getNotes?aud=did:web:view.example%23notes"; actual != expected {
		t.Errorf("scope = %q, expected %q", actual, expected)
	}
}

// BenchmarkRequests includes the client's own signatures.
func BenchmarkRequests(b *testing.B) {
	largeScope := "atproto"
	for index := range 250 {
		largeScope += fmt.Sprint(" repo:com.example.type", index)
	}
	for name, scope := range map[string]string{"small": genericScope, "large": largeScope + " repo:" + note} {
		c := newTestClient(b, scope)
		tokens := c.obtainTokens()
		for operation, run := range map[string]func() response{
			"push":    func() response { return c.pushRequest(rand.Text(), nil) },
			"refresh": func() response { tokens = c.refreshTokens(tokens, nil); return tokens },
			"write":   func() response { return c.writeRecord(tokens, createRecord, note) },
			"flow":    func() response { tokens = c.obtainTokens(); return tokens },
		} {
			b.Run(operation+"/scope="+name, func(b *testing.B) {
				for c.TB = b; b.Loop(); {
					c.expectError(run(), "")
				}
			})
		}
	}
}

func TestClientWithHundredsOfScopesSignsIn(t *testing.T) {
	t.Parallel()
	scopes := []string{"atproto"}
	for index := range 400 {
		scopes = append(scopes, fmt.Sprintf("rpc:com.example.feed.getItem%d?aud=*", index), fmt.Sprintf("repo:com.example.item%d", index))
	}
	c := newTestClient(t, strings.Join(scopes, " "))
	pushed := c.expectError(c.pushRequest(rand.Text()+rand.Text(), nil), "")
	page := c.sendRequest(http.MethodGet, "/oauth/authorize?request_uri="+url.QueryEscape(pushed.RequestURI), nil, "").body
	if lineCount := strings.Count(page, "<li>"); lineCount != 3 || !strings.Contains(page, "com.example.feed.getItem399") {
		t.Errorf("the consent page has %d lines, expected 3 that name every method: %s", lineCount, page)
	}
	tokens := c.expectError(c.refreshTokens(c.obtainTokens(), nil), "")
	c.expectError(c.writeRecord(tokens, createRecord, "com.example.item399"), "")
	c.expectError(c.writeRecord(tokens, createRecord, "com.example.item400"), "ScopeMissingError")
	if refusal := c.expectError(c.pushRequest(rand.Text()+rand.Text(), url.Values{"scope": {strings.Repeat("atproto ", 4097)}}), "invalid_scope"); !strings.Contains(refusal.body, "32776 bytes") {
		t.Errorf("the refusal is %s, expected it to name the size", refusal.body)
	}
}
