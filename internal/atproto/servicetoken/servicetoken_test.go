package servicetoken

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"strings"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/auth"
	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/golang-jwt/jwt/v5"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	issuer  = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
	service = "did:web:view.example"
	method  = "app.bsky.feed.getTimeline"
)

var (
	issuerKey   = signing.DerivePrivateKey(signing.K256, []byte("issuer"))
	validClaims = Claims{Issuer: issuer, Audience: service, Method: method, IssuedAt: 940, ExpiresAt: 1001}
)

func verifyToken(text string, key signing.PublicKey, now time.Time) error {
	token, err := Parse(text)
	if err != nil {
		return err
	}
	if err := token.VerifySignature(key); err != nil {
		return err
	}
	return token.Check(now, method, service, "#bsky_appview")
}

func TestClaimsAreChecked(t *testing.T) {
	for name, test := range map[string]struct {
		change        func(*Claims)
		expectedError string
	}{
		"valid":            {func(*Claims) {}, ""},
		"service fragment": {func(c *Claims) { c.Audience += "#bsky_appview" }, ""},
		"other fragment":   {func(c *Claims) { c.Audience += "#atproto_labeler" }, "BadJwtAudience"},
		"longer DID":       {func(c *Claims) { c.Audience += ".org" }, "BadJwtAudience"},
		"expired":          {func(c *Claims) { c.ExpiresAt-- }, "JwtExpired"},
		"no method":        {func(c *Claims) { c.Method = "" }, "BadJwtLexiconMethod"},
		"malformed issuer": {func(c *Claims) { c.Issuer = "alice" }, "BadJwtIss"},
		"oversized":        {func(c *Claims) { c.Nonce = strings.Repeat("n", MaxTokenBytes) }, "BadJwt"},
	} {
		claims := validClaims
		test.change(&claims)
		text, err := Sign(claims, issuerKey)
		if err != nil {
			t.Fatal(err)
		}
		err = verifyToken(text, issuerKey.Public(), time.Unix(1000, 0))
		if test.expectedError == "" && err != nil || test.expectedError != "" && !xrpc.HasErrorName(err, test.expectedError) {
			t.Errorf("%s: error = %v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestIndigoTokensVerifyOnlyWithTheirKey(t *testing.T) {
	for _, curve := range []signing.Curve{signing.K256, signing.P256} {
		key := signing.DerivePrivateKey(curve, []byte("indigo"))
		indigoKey, err := atcrypto.ParsePrivateMultibase(key.Multibase())
		if err != nil {
			t.Fatal(err)
		}
		text, err := auth.SignServiceAuth(issuer, service, time.Hour, new(syntax.NSID(method)), indigoKey)
		if err != nil {
			t.Fatal(err)
		}
		if err := verifyToken(text, key.Public(), time.Now()); err != nil {
			t.Errorf("%s: %v", curve, err)
		}
		if err := verifyToken(text, issuerKey.Public(), time.Now()); !xrpc.HasErrorName(err, "BadJwtSignature") {
			t.Errorf("%s with another key: error = %v, expected BadJwtSignature", curve, err)
		}
	}
}

func TestTokensOfJOSELibrariesVerify(t *testing.T) {
	key := signing.DerivePrivateKey(signing.P256, []byte("jose"))
	libraryKey, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), key.Bytes()[1:])
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ tokenType, keyID, expectedError string }{
		{"JWT", "", ""}, {"jwt", "#atproto", ""}, {"application/jwt", issuer + "#atproto", ""},
		{"at+jwt", "", "BadJwtType"}, {"JWT", "#atproto_label", "BadJwt"},
	} {
		token := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{"iss": issuer, "aud": service, "lxm": method, "iat": 999.25, "exp": 1059.25})
		token.Header["typ"], token.Header["kid"] = test.tokenType, test.keyID
		for range 32 { // Half of the signatures have a high S.
			text, err := token.SignedString(libraryKey)
			if err == nil {
				err = verifyToken(text, key.Public(), time.Unix(1000, 0))
			}
			if test.expectedError == "" && err != nil || test.expectedError != "" && !xrpc.HasErrorName(err, test.expectedError) {
				t.Fatalf("%+v: error = %v", test, err)
			}
		}
	}
}

func FuzzParse(f *testing.F) {
	valid, err := Sign(validClaims, issuerKey)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Add(encodeSegment(header{Type: "JWT", Algorithm: "none"}) + "." + encodeSegment(validClaims) + ".")
	otherKey := signing.DerivePrivateKey(signing.K256, []byte("other")).Public()
	f.Fuzz(func(t *testing.T, text string) {
		if verifyToken(text, otherKey, time.Unix(1000, 0)) == nil {
			t.Fatalf("token %q verifies with a key that signed nothing", text)
		}
	})
}
