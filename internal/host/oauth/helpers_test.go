package oauth_test

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/dpop"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

type object = map[string]any

const (
	password     = "correct horse"
	createRecord = "/xrpc/com.atproto.repo.createRecord"
	getSession   = "/xrpc/com.atproto.server.getSession"
)

// testClient is an OAuth client with one user, and that user's browser.
type testClient struct {
	testing.TB
	host  *hosttest.Host
	owner *hosttest.Account
	http  *http.Client

	id, redirectURI string
	metadata        object // It may be changed before the first request.
	proofKey        *ecdsa.PrivateKey
	clientKey       *ecdsa.PrivateKey // Nil for a public client.
	nonce           string
}

func (c *testClient) check(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *testClient) generateKey() *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	c.check(err)
	return key
}

func newTestClient(t testing.TB, scope string, options ...func(*hosttest.Host)) *testClient {
	return newTestClientAt(t, hosttest.Start(t, identitytest.Start(t).URL, options...), scope)
}

func newTestClientAt(t testing.TB, host *hosttest.Host, scope string) *testClient {
	c := &testClient{TB: t, host: host}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = xrpc.WriteJSON(w, c.metadata) }))
	t.Cleanup(server.Close)
	c.http, c.id, c.redirectURI, c.proofKey = server.Client(), server.URL+"/client.json", server.URL+"/callback", c.generateKey()
	c.http.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	c.metadata = object{
		"client_id": c.id, "redirect_uris": []string{c.redirectURI}, "scope": scope, "dpop_bound_access_tokens": true,
		"grant_types": []string{"authorization_code", "refresh_token"},
	}
	var err error
	input := object{"handle": c.host.FormatHandle("alice"), "password": password, "email": "alice@example.test"}
	c.owner, err = c.host.OpenSession(t.Context(), "com.atproto.server.createAccount", "", input)
	c.check(err)
	return c
}

func (c *testClient) signToken(key *ecdsa.PrivateKey, options *jose.SignerOptions, claims ...object) string {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: key}, options)
	c.check(err)
	builder := jwt.Signed(signer).Claims(object{"jti": rand.Text(), "iat": time.Now().Unix()})
	for _, additional := range claims {
		builder = builder.Claims(additional)
	}
	token, err := builder.Serialize()
	c.check(err)
	return token
}

func (c *testClient) signProof(method, path, accessToken string, overrides object) string {
	claims := object{"htm": method, "htu": c.host.Node.PublicURL + path, "nonce": c.nonce, "ath": dpop.ComputeHash(accessToken)}
	return c.signToken(c.proofKey, (&jose.SignerOptions{EmbedJWK: true}).WithType("dpop+jwt"), claims, overrides)
}

func (c *testClient) signAssertion(overrides object) string {
	return c.signToken(c.clientKey, new(jose.SignerOptions).WithHeader("kid", "key"), object{"iss": c.id, "sub": c.id, "aud": c.host.Node.PublicURL}, overrides)
}

type response struct {
	status                int
	header, requestHeader http.Header
	body                  string
	Error, Scope          string
	RequestURI            string `json:"request_uri"`
	AccessToken           string `json:"access_token"`
	RefreshToken          string `json:"refresh_token"`
}

func (c *testClient) sendRequest(method, path string, header http.Header, body string) response {
	c.Helper()
	request, err := http.NewRequestWithContext(c.Context(), method, c.host.URL+path, strings.NewReader(body))
	c.check(err)
	maps.Copy(request.Header, header)
	received, err := c.http.Do(request)
	c.check(err)
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	c.check(err)
	result := response{status: received.StatusCode, header: received.Header, requestHeader: header, body: string(content)}
	_ = json.Unmarshal(content, &result) // A page has no fields.
	c.nonce = cmp.Or(received.Header.Get("DPoP-Nonce"), c.nonce)
	return result
}

// sendWithProof repeats the request once if the host asks for a nonce.
func (c *testClient) sendWithProof(method, path, accessToken, body string) (result response) {
	c.Helper()
	for attempt := 0; attempt == 0 || attempt == 1 && result.Error == "use_dpop_nonce"; attempt++ {
		header := http.Header{"Dpop": {c.signProof(method, path, accessToken, nil)}, "Authorization": {"DPoP " + accessToken}}
		result = c.sendRequest(method, path, header, body)
	}
	return result
}

func (c *testClient) postForm(path string, forms ...url.Values) response {
	c.Helper()
	merged := url.Values{"client_id": {c.id}}
	if c.clientKey != nil {
		merged.Set("client_assertion_type", "urn:ietf:params:oauth:client-assertion-type:jwt-bearer")
		merged.Set("client_assertion", c.signAssertion(nil))
	}
	for _, form := range forms {
		maps.Copy(merged, form)
	}
	return c.sendWithProof(http.MethodPost, path, "", merged.Encode())
}

// expectError requires success if name is empty.
func (c *testClient) expectError(actual response, name string) response {
	c.Helper()
	if actual.Error != name || (actual.status < http.StatusBadRequest) != (name == "") {
		c.Fatalf("status %d and body %s, expected the error %q", actual.status, actual.body, name)
	}
	return actual
}

func (c *testClient) pushRequest(verifier string, overrides url.Values) response {
	return c.postForm("/oauth/par", url.Values{
		"response_type": {"code"}, "code_challenge": {dpop.ComputeHash(verifier)}, "code_challenge_method": {"S256"},
		"redirect_uri": {c.redirectURI}, "scope": {c.metadata["scope"].(string)}, "state": {"state"},
	}, overrides)
}

func (c *testClient) submitPage(requestURI string, form url.Values) response {
	return c.sendRequest(http.MethodPost, "/oauth/authorize?request_uri="+url.QueryEscape(requestURI), nil, form.Encode())
}

// obtainCode returns the form that redeems it.
func (c *testClient) obtainCode() url.Values {
	c.Helper()
	verifier := rand.Text() + rand.Text()
	approved := c.submitPage(c.expectError(c.pushRequest(verifier, nil), "").RequestURI, url.Values{"identifier": {"@Alice"}, "password": {password}})
	location, err := url.Parse(c.expectError(approved, "").header.Get("Location"))
	c.check(err)
	return url.Values{"grant_type": {"authorization_code"}, "code": {location.Query().Get("code")}, "code_verifier": {verifier}, "redirect_uri": {c.redirectURI}}
}

func (c *testClient) obtainTokens() response {
	c.Helper()
	return c.expectError(c.postForm("/oauth/token", c.obtainCode()), "")
}

func (c *testClient) refreshTokens(tokens response, overrides url.Values) response {
	return c.postForm("/oauth/token", url.Values{"grant_type": {"refresh_token"}, "refresh_token": {tokens.RefreshToken}}, overrides)
}

func (c *testClient) formatWrite(collection string) string {
	return fmt.Sprintf(`{"repo": %q, "collection": %q, "rkey": %q, "record": {}}`, c.owner.DID, collection, rand.Text())
}

func (c *testClient) writeRecord(tokens response, path, collection string) response {
	return c.sendWithProof(http.MethodPost, path, tokens.AccessToken, c.formatWrite(collection))
}
