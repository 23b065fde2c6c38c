// Package dpop verifies the proofs of RFC 9449, by which an OAuth client shows that it holds the key that
// its tokens are bound to. A Verifier is safe for concurrent use.
package dpop

import (
	"crypto"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"
	"weak"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/platform/netclient"
)

// ProofHeader is the canonical name of the request header.
const ProofHeader = "Dpop"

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

// ErrNonceRequired tells the client to repeat the request with the nonce of the response.
var ErrNonceRequired = errors.New("the DPoP proof needs the nonce in the DPoP-Nonce header")

// Verifier checks the proofs that one member of a host receives. All members issue the same nonces.
type Verifier struct {
	origin    string
	getSecret func() []byte
	now       func() time.Time
	// firstUses holds the request that first carried each proof, since one request may be authenticated twice.
	firstUses *otter.Cache[[sha256.Size]byte, weak.Pointer[http.Request]]
}

// NewVerifier returns the Verifier of the server at a normalized URL.
func NewVerifier(origin string, getSecret func() []byte, now func() time.Time) *Verifier {
	return &Verifier{origin, getSecret, now, otter.Must(&otter.Options[[sha256.Size]byte, weak.Pointer[http.Request]]{
		MaximumSize: maxRecordedProofs, ExpiryCalculator: otter.ExpiryCreating[[sha256.Size]byte, weak.Pointer[http.Request]](nonceLifetime),
	})}
}

// GetNonce returns the value of the DPoP-Nonce header.
func (v *Verifier) GetNonce() string { return v.deriveNonce(0) }

func (v *Verifier) deriveNonce(offset time.Duration) string {
	mac := hmac.New(sha256.New, v.getSecret())
	fmt.Fprint(mac, "DPoP nonce ", v.now().Add(offset).Truncate(noncePeriod).Unix())
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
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
		return "", fmt.Errorf("the request needs one DPoP header of at most %d bytes", maxProofBytes)
	}
	proof, err := jwt.ParseSigned(proofs[0], Algorithms)
	if err != nil {
		return "", fmt.Errorf("the DPoP proof is malformed: %w", err)
	}
	key := proof.Headers[0].JSONWebKey
	if key == nil || !key.IsPublic() || proof.Headers[0].ExtraHeaders[jose.HeaderType] != "dpop+jwt" {
		return "", errors.New("the DPoP proof needs typ=dpop+jwt and a public jwk")
	}
	var signed claims
	if err := proof.Claims(key, &signed); err != nil {
		return "", fmt.Errorf("the DPoP proof is invalid: %w", err)
	}
	if err := v.checkClaims(r, signed, accessToken); err != nil {
		return "", err
	}
	if thumbprint, err = ComputeThumbprint(key); err != nil {
		return "", err
	}
	if first, _ := v.firstUses.SetIfAbsent(sha256.Sum256([]byte(thumbprint+signed.ID)), weak.Make(r)); first != weak.Make(r) {
		return "", fmt.Errorf("the DPoP proof with jti=%.100q has been used", signed.ID)
	}
	return thumbprint, nil
}

func (v *Verifier) checkClaims(r *http.Request, signed claims, accessToken string) error {
	if signed.Method != r.Method || !v.isRequestURL(signed.URL, r) {
		return fmt.Errorf("the DPoP proof is for %.20q %.300q, expected %s %s%s", signed.Method, signed.URL, r.Method, v.origin, r.URL.Path)
	}
	if signed.ID == "" || v.now().Sub(signed.IssuedAt.Time()).Abs() > maxClockSkew {
		return fmt.Errorf("the DPoP proof needs a jti, and an iat within %v of %d", maxClockSkew, v.now().Unix())
	}
	if accessToken != "" && signed.TokenHash != ComputeHash(accessToken) {
		return errors.New("the ath of the DPoP proof is not the hash of the access token")
	}
	if !slices.ContainsFunc([]time.Duration{0, -noncePeriod, noncePeriod}, func(offset time.Duration) bool { return signed.Nonce == v.deriveNonce(offset) }) {
		return ErrNonceRequired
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
