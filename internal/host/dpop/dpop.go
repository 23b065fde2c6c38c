// Package dpop verifies the proofs of RFC 9449, by which an OAuth client shows that it holds the key that
// its tokens are bound to. A Verifier is safe for concurrent use.
package dpop

import (
	"crypto"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

// The canonical names of the request's header and of the response's.
const (
	ProofHeader = "Dpop"
	NonceHeader = "Dpop-Nonce"
)

const (
	// A nonce is valid in its own period and the two adjacent ones, because members' clocks differ.
	noncePeriod   = 100 * time.Second
	nonceLifetime = 3 * noncePeriod
	// maxClockSkew is generous, because the nonce is what bounds the age of a proof.
	maxClockSkew      = time.Hour
	maxProofBytes     = 4096
	maxRecordedProofs = 1 << 20
)

// Algorithms are the signature algorithms of proofs and client assertions.
var Algorithms = []jose.SignatureAlgorithm{jose.ES256, jose.ES384, jose.EdDSA, jose.RS256, jose.PS256}

// Refusal says why a proof is not accepted. Any other error of a Verifier is a failure of the host.
type Refusal struct {
	Code, Message string      // Code is an OAuth error code.
	Header        http.Header // For the response.
}

func (r *Refusal) Error() string { return r.Message }

func newRefusal(format string, args ...any) error {
	return &Refusal{Code: "invalid_dpop_proof", Message: fmt.Sprintf(format, args...)}
}

// Verifier checks the proofs that one member of a host receives. All members issue the same nonces.
type Verifier struct {
	origin         string
	store          *state.Store
	now            func() time.Time
	firstUses      *otter.Cache[string, firstUse]
	recordOnLeader xrpc.HandlerFunc
}

// NewVerifier returns the Verifier of the server at a normalized URL, and adds its route for the other members to router.
func NewVerifier(router *xrpc.Router, origin string, store *state.Store, now func() time.Time) *Verifier {
	v := &Verifier{origin: origin, store: store, now: now, firstUses: otter.Must(&otter.Options[string, firstUse]{
		MaximumSize: maxRecordedProofs, ExpiryCalculator: otter.ExpiryCreating[string, firstUse](nonceLifetime),
	})}
	v.recordOnLeader = store.ServeProofWrite(v.setVerdict)
	router.HandleFunc("GET "+recordPath, v.serveFollower)
	return v
}

type claims struct {
	ID        string          `json:"jti"`
	Method    string          `json:"htm"`
	URL       string          `json:"htu"`
	IssuedAt  jwt.NumericDate `json:"iat"`
	Nonce     string          `json:"nonce"`
	TokenHash string          `json:"ath"`
}

// VerifyProof returns the thumbprint of the key that signed the request's proof. accessToken is empty for a
// request to the authorization server.
func (v *Verifier) VerifyProof(r *http.Request, accessToken string) (thumbprint string, err error) {
	proofs := r.Header[ProofHeader]
	if len(proofs) != 1 || len(proofs[0]) > maxProofBytes {
		return "", newRefusal("the request needs one DPoP header of at most %d bytes", maxProofBytes)
	}
	proof, err := jwt.ParseSigned(proofs[0], Algorithms)
	if err != nil {
		return "", newRefusal("the DPoP proof is malformed: %v", err)
	}
	key := proof.Headers[0].JSONWebKey
	if key == nil || !key.IsPublic() || proof.Headers[0].ExtraHeaders[jose.HeaderType] != "dpop+jwt" {
		return "", newRefusal("the DPoP proof needs typ=dpop+jwt and a public jwk")
	}
	var signed claims
	if err := proof.Claims(key, &signed); err != nil {
		return "", newRefusal("the DPoP proof is invalid: %v", err)
	}
	if err := v.checkClaims(r, signed, accessToken); err != nil {
		return "", err
	}
	if thumbprint, err = ComputeThumbprint(key); err != nil {
		return "", newRefusal("the jwk of the DPoP proof has no thumbprint: %v", err)
	}
	return thumbprint, v.recordProof(r, thumbprint, signed)
}

func (v *Verifier) checkClaims(r *http.Request, signed claims, accessToken string) error {
	if signed.Method != r.Method || !v.isRequestURL(signed.URL, r) {
		return newRefusal("the DPoP proof is for %.20q %.300q, expected %s %s%s", signed.Method, signed.URL, r.Method, v.origin, r.URL.Path)
	}
	if signed.ID == "" || v.now().Sub(signed.IssuedAt.Time()).Abs() > maxClockSkew {
		return newRefusal("the DPoP proof needs a jti, and an iat within %v of %d", maxClockSkew, v.now().Unix())
	}
	if accessToken != "" && signed.TokenHash != ComputeHash(accessToken) {
		return newRefusal("the ath of the DPoP proof is not the hash of the access token")
	}
	return nil
}

func (v *Verifier) isRequestURL(text string, r *http.Request) bool {
	parsed, err := url.Parse(text)
	if err != nil {
		return false
	}
	origin, err := netclient.NormalizeURL(parsed.Scheme + "://" + parsed.Host)
	return err == nil && origin == v.origin && parsed.Path == r.URL.Path
}

// ComputeThumbprint returns the identifier of a key by RFC 7638.
func ComputeThumbprint(key *jose.JSONWebKey) (string, error) {
	digest, err := key.Thumbprint(crypto.SHA256)
	return base64.RawURLEncoding.EncodeToString(digest), err
}

// ComputeHash returns SHA-256 in base64url, as in the ath claim and in a PKCE challenge.
func ComputeHash(text string) string {
	digest := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(digest[:])
}
