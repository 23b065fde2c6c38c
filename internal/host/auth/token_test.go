package auth

import (
	"strings"
	"testing"

	"github.com/golang-jwt/jwt/v5"
)

func FuzzDecodeToken(f *testing.F) {
	key, claims := []byte("key"), Claims{Subject: "did:web:example.test", ExpiresAt: 1 << 40, Scope: ScopeRefresh, SessionID: 1<<53 - 1, RefreshCount: 2}
	codec := newTokenCodec(func() []byte { return key })
	issued, err := codec.encode(claims)
	if err != nil {
		f.Fatal(err)
	}
	if _, err := jwt.Parse(issued, func(*jwt.Token) (any, error) { return key, nil }); err != nil {
		f.Fatalf("another JWT implementation rejects the token: %v", err)
	}
	foreign, _ := newTokenCodec(func() []byte { return []byte("other key") }).encode(claims)
	for _, token := range []string{issued, foreign, issued[:len(issued)-1], issued[:strings.LastIndex(issued, ".")+1], tokenHeader, ""} {
		f.Add(token)
	}
	f.Fuzz(func(t *testing.T, token string) {
		decoded, err := codec.decode(token)
		if (err == nil) != (token == issued) || err == nil && *decoded != claims {
			t.Errorf("decode(%q) = %+v, %v", token, decoded, err)
		}
	})
}
