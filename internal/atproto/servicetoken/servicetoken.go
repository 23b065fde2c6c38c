// Package servicetoken signs and verifies the JSON Web Tokens with which an
// account authenticates to a service other than its host.
//
// Verification has two steps, because the issuer's key is known only after the
// token is parsed. A Token is immutable and safe for concurrent use.
package servicetoken

import (
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// MaxTokenBytes limits an encoded token.
const MaxTokenBytes = 8192

var segmentEncoding = base64.RawURLEncoding.Strict()

// Claims are the signed contents of a token. Times are Unix seconds.
type Claims struct {
	Issuer    ids.DID `json:"iss"`
	Audience  string  `json:"aud"`           // A DID, optionally with a service fragment.
	Method    string  `json:"lxm,omitempty"` // The NSID that the token authorizes.
	IssuedAt  int64   `json:"iat"`
	ExpiresAt int64   `json:"exp"`
	Nonce     string  `json:"jti"` // Sign generates it if it is empty.
}

type header struct {
	Type      string `json:"typ"`
	Algorithm string `json:"alg"`
	KeyID     string `json:"kid,omitempty"`
}

// Sign returns a token signed with the issuer's repository signing key.
func Sign(claims Claims, key signing.PrivateKey) (string, error) {
	if claims.Nonce == "" {
		claims.Nonce = rand.Text()
	}
	signed := encodeSegment(header{Type: "JWT", Algorithm: getAlgorithm(key.Curve())}) + "." + encodeSegment(claims)
	signature, err := key.Sign(sha256.Sum256([]byte(signed)))
	if err != nil {
		return "", err
	}
	return signed + "." + segmentEncoding.EncodeToString(signature), nil
}

// Token is a well-formed token whose claims are not yet verified.
type Token struct {
	Claims
	algorithm string
	digest    [32]byte
	signature []byte
}

// Parse decodes a token. All errors of this package are *xrpc.Error values
// with status 401 and the names that the reference services use.
func Parse(text string) (*Token, error) {
	if len(text) > MaxTokenBytes {
		return nil, newError("BadJwt", "token has %d bytes, and the limit is %d", len(text), MaxTokenBytes)
	}
	segments := strings.SplitN(text, ".", 4)
	if len(segments) != 3 {
		return nil, newError("BadJwt", "token does not have three segments")
	}
	var parsedHeader header
	var claims struct {
		Claims
		// RFC 7519 allows a fraction in a time.
		IssuedAt  float64 `json:"iat"`
		ExpiresAt float64 `json:"exp"`
	}
	if !decodeSegment(segments[0], &parsedHeader) || !decodeSegment(segments[1], &claims) {
		return nil, newError("BadJwt", "token header or claims are not valid JSON in base64url")
	}
	token := &Token{Claims: claims.Claims, digest: sha256.Sum256([]byte(text[:strings.LastIndexByte(text, '.')]))}
	token.IssuedAt, token.ExpiresAt = roundTime(claims.IssuedAt), roundTime(claims.ExpiresAt)
	// RFC 7515 defines typ as a media type, whose case does not matter and whose prefix is optional.
	if mediaType := strings.TrimPrefix(strings.ToLower(parsedHeader.Type), "application/"); mediaType != "" && mediaType != "jwt" {
		return nil, newError("BadJwtType", "token typ is %.40q, expected JWT; get one from com.atproto.server.getServiceAuth", parsedHeader.Type)
	}
	if keyID := strings.TrimPrefix(parsedHeader.KeyID, string(token.Issuer)); keyID != "" && keyID != "#atproto" {
		return nil, newError("BadJwt", "token kid is %.40q, expected #atproto", parsedHeader.KeyID)
	}
	var err error
	if token.Issuer, err = ids.ParseDID(string(token.Issuer)); err != nil {
		return nil, newError("BadJwtIss", "token iss: %v", err)
	}
	if token.signature, err = segmentEncoding.DecodeString(segments[2]); err != nil {
		return nil, newError("BadJwt", "token signature is not base64url")
	}
	token.algorithm = parsedHeader.Algorithm
	return token, nil
}

// VerifySignature checks the token against the issuer's current signing key.
func (t *Token) VerifySignature(key signing.PublicKey) error {
	return t.VerifySignatureWith(key, signing.PublicKey.Verify)
}

// VerifySignatureWith is VerifySignature with an equivalent of signing.PublicKey.Verify.
func (t *Token) VerifySignatureWith(key signing.PublicKey, verify func(signing.PublicKey, [32]byte, []byte) error) error {
	if t.algorithm != getAlgorithm(key.Curve()) || verify(key, t.digest, normalizeSignature(t.signature, key.Curve())) != nil {
		return newError("BadJwtSignature", "token is not signed by the current signing key of %s", t.Issuer)
	}
	return nil
}

// Check returns an error unless the claims authorize a call of the NSID method
// at time now. The audience must be serviceDID, alone or followed by one of
// serviceIDs, such as "#bsky_appview". It does no cryptography, so a caller
// that caches verified tokens runs it on every request.
func (c *Claims) Check(now time.Time, method, serviceDID string, serviceIDs ...string) error {
	if now.Unix() >= c.ExpiresAt {
		return newError("JwtExpired", "token expired at %s", time.Unix(c.ExpiresAt, 0).UTC().Format(time.RFC3339))
	}
	fragment, hasDID := strings.CutPrefix(c.Audience, serviceDID)
	if !hasDID || fragment != "" && !slices.Contains(serviceIDs, fragment) {
		return newError("BadJwtAudience", "token aud is %.200q, expected %s", c.Audience, serviceDID)
	}
	if c.Method != method {
		return newError("BadJwtLexiconMethod", "token lxm is %.200q, expected %s", c.Method, method)
	}
	return nil
}

func getAlgorithm(curve signing.Curve) string {
	if curve == signing.P256 {
		return "ES256"
	}
	return "ES256K"
}

func encodeSegment(value any) string {
	encoded, _ := json.Marshal(value) // Strings and integers always encode.
	return segmentEncoding.EncodeToString(encoded)
}

func decodeSegment(segment string, value any) bool {
	decoded, err := segmentEncoding.DecodeString(segment)
	return err == nil && json.Unmarshal(decoded, value) == nil
}

func newError(name, format string, args ...any) error {
	return xrpc.NewError(http.StatusUnauthorized, name, format, args...)
}

func roundTime(seconds float64) int64 {
	const maxExactInteger = 1 << 53
	return int64(min(max(seconds, 0), maxExactInteger))
}

var k256Order, _ = new(big.Int).SetString("fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141", 16)

// normalizeSignature returns the equivalent signature with a low S. JOSE libraries produce either form, and
// a token, unlike a commit, is not addressed by its hash.
func normalizeSignature(signature []byte, curve signing.Curve) []byte {
	const scalarBytes = signing.SignatureSize / 2
	if len(signature) != signing.SignatureSize {
		return signature
	}
	order := k256Order
	if curve == signing.P256 {
		order = elliptic.P256().Params().N
	}
	s := new(big.Int).SetBytes(signature[scalarBytes:])
	if negated := new(big.Int).Sub(order, s); negated.Sign() > 0 && negated.Cmp(s) < 0 {
		signature = slices.Clone(signature)
		negated.FillBytes(signature[scalarBytes:])
	}
	return signature
}
