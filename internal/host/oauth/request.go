package oauth

import (
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"mumble.social/mumble/internal/host/auth"
	"mumble.social/mumble/internal/host/dpop"
	"mumble.social/mumble/internal/platform/ratelimit"
)

const (
	requestURIPrefix = "urn:ietf:params:oauth:request_uri:"
	// requestLifetime leaves time to sign up, or to reset a password.
	requestLifetime = 30 * time.Minute
	// maxScopeBytes is three times what a client of every app.bsky and chat.bsky method requests.
	maxScopeBytes = 32 << 10
	// minCompressedScopeBytes spares a usual request the compressor, which allocates 1 MB.
	minCompressedScopeBytes = 512
	// maxRequestURIBytes keeps the authorization URL within the default limits of proxies.
	maxRequestURIBytes = 6000
)

var responseModes = []string{"query", "fragment"}

// pushedRequest is a validated authorization request.
type pushedRequest struct {
	auth.Grant
	RedirectURI, ResponseMode string
	State, CodeChallenge      string
	LoginHint, Prompt         string
	// ServiceToken makes a sign-up that of an existing account, which moves to this host.
	ServiceToken string
	// EmailHint fills in the address of a sign-up.
	EmailHint string `json:",omitempty"`
}

func (s *server) pushRequest(r *http.Request, form url.Values) (any, error) {
	if err := s.Limits.AuthorizationsPerAddress.Take(ratelimit.GetClientKey(r), 1); err != nil {
		return nil, err
	}
	var err error
	proofKey := form.Get("dpop_jkt")
	if r.Header[dpop.ProofHeader] != nil {
		if proofKey, err = s.verifyProof(r, proofKey); err != nil {
			return nil, err
		}
	}
	caller, err := s.authenticateClient(r.Context(), form)
	if err != nil {
		return nil, err
	}
	if err := s.consumeAssertion(r.Context(), caller); err != nil {
		return nil, err
	}
	request := pushedRequest{
		Grant:       auth.Grant{ClientID: caller.ID, Scope: form.Get("scope"), ProofKey: proofKey, ClientKey: caller.key, CreatedAt: s.Committer.Clock.Now()},
		RedirectURI: form.Get("redirect_uri"), ResponseMode: cmp.Or(form.Get("response_mode"), responseModes[0]),
		State: form.Get("state"), CodeChallenge: form.Get("code_challenge"), LoginHint: form.Get("login_hint"), Prompt: form.Get("prompt"),
		ServiceToken: form.Get("mumble_service_token"), EmailHint: form.Get("mumble_email_hint"),
	}
	if len(caller.RedirectURIs) == 1 {
		request.RedirectURI = cmp.Or(request.RedirectURI, caller.RedirectURIs[0])
	}
	if err := request.validate(caller.client, form); err != nil {
		return nil, err
	}
	if _, _, err := s.requireUnusedChallenge(request, ""); err != nil {
		return nil, err
	}
	if request.Scope, err = s.expandScope(r.Context(), request.Scope); err != nil {
		return nil, err
	}
	requestURI, err := s.sealRequest(request)
	return map[string]any{"request_uri": requestURI, "expires_in": int(requestLifetime.Seconds())}, err
}

func (p pushedRequest) validate(caller *client, form url.Values) error {
	challenge, err := base64.RawURLEncoding.Strict().DecodeString(p.CodeChallenge)
	switch {
	case form.Get("response_type") != "code":
		return newError("unsupported_response_type", "response_type=%.100q, expected code", form.Get("response_type"))
	case form.Has("request") || form.Has("request_uri"):
		return newError("request_not_supported", "send the parameters themselves instead of request or request_uri")
	case form.Get("code_challenge_method") != "S256" || err != nil || len(challenge) != sha256.Size:
		return newError("invalid_request", "the request needs a code_challenge with code_challenge_method=S256")
	case !slices.Contains(responseModes, p.ResponseMode):
		return newError("invalid_request", "response_mode=%.100q is not one of %v", p.ResponseMode, responseModes)
	case !caller.hasRedirectURI(p.RedirectURI):
		return newError("invalid_request", "redirect_uri=%.300q is not among the client's redirect_uris", p.RedirectURI)
	case len(p.Scope) > maxScopeBytes:
		return newError("invalid_scope", "scope has %d bytes, and the limit is %d", len(p.Scope), maxScopeBytes)
	case !slices.Contains(strings.Fields(p.Scope), "atproto"):
		return newError("invalid_scope", "scope must include atproto")
	}
	declared := slices.Sorted(strings.FieldsSeq(caller.Scope))
	for scope := range strings.FieldsSeq(p.Scope) {
		if _, isDeclared := slices.BinarySearch(declared, scope); !isDeclared {
			return newError("invalid_scope", "the client's metadata does not declare the scope %.300q", scope)
		}
	}
	return nil
}

func (s *server) deriveSealingKey() []byte {
	key := sha256.Sum256(append([]byte("OAuth request "), s.Store.GetSecrets().TokenKey...))
	return key[:]
}

func (s *server) sealRequest(request pushedRequest) (requestURI string, err error) {
	var options jose.EncrypterOptions
	if len(request.Scope) >= minCompressedScopeBytes {
		options.Compression = jose.DEFLATE
	}
	encrypter, err := jose.NewEncrypter(jose.A128CBC_HS256, jose.Recipient{Algorithm: jose.DIRECT, Key: s.deriveSealingKey()}, &options)
	if err != nil {
		return "", err
	}
	sealed, err := jwt.Encrypted(encrypter).Claims(request).Serialize()
	if len(sealed) > maxRequestURIBytes {
		return "", newError("invalid_request", "the parameters take %d bytes when compressed and encoded, and the limit is %d", len(sealed), maxRequestURIBytes)
	}
	return requestURIPrefix + sealed, err
}

func (s *server) openRequest(requestURI, formID string) (request pushedRequest, err error) {
	sealed, err := jwt.ParseEncrypted(strings.TrimPrefix(requestURI, requestURIPrefix), []jose.KeyAlgorithm{jose.DIRECT}, []jose.ContentEncryption{jose.A128CBC_HS256})
	if err != nil || sealed.Claims(s.deriveSealingKey(), &request) != nil {
		return request, newError("invalid_request", "This host has not issued the request_uri in this address.")
	}
	if s.Committer.Clock.Now().Sub(request.CreatedAt) > requestLifetime {
		return request, newError("invalid_request", "This request has expired.")
	}
	_, _, err = s.requireUnusedChallenge(request, formID)
	return request, err
}
