package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"strings"

	"mumble.social/mumble/internal/dagcbor"
	"mumble.social/mumble/internal/ids"
)

// tokenHeader is the one JWT header that the host issues and accepts, so a token cannot select its algorithm.
var tokenHeader = base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"HS256","typ":"JWT"}`)) + "."

// Claims are the contents of a token.
type Claims struct {
	Subject    ids.DID `json:"sub"`
	ExpiresAt  int64   `json:"exp"`
	Scope      Scope   `json:"scope"`
	SessionID  int64   `json:"sid"`
	Generation int64   `json:"gen,omitempty"`
}

func appendSignature(dst, signedPart, key []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(signedPart)
	return base64.RawURLEncoding.AppendEncode(dst, mac.Sum(nil))
}

func encodeToken(claims Claims, key []byte) (string, error) {
	payload, err := json.Marshal(claims)
	signedPart := base64.RawURLEncoding.AppendEncode([]byte(tokenHeader), payload)
	return string(appendSignature(append(signedPart, '.'), signedPart, key)), err
}

var errInvalidToken = newTokenError("InvalidToken", "the token is malformed or was not issued by this host")

// decodeToken checks the signature before it parses anything.
func decodeToken(text string, key []byte) (*Claims, error) {
	end := strings.LastIndexByte(text, '.')
	if end < len(tokenHeader) || len(text) > maxTokenBytes || !strings.HasPrefix(text, tokenHeader) {
		return nil, errInvalidToken
	}
	token := []byte(text)
	if !hmac.Equal(token[end+1:], appendSignature(nil, token[:end], key)) {
		return nil, errInvalidToken
	}
	payload, err := base64.RawURLEncoding.AppendDecode(nil, token[len(tokenHeader):end])
	if err != nil {
		return nil, errInvalidToken
	}
	var fields dagcbor.Value
	if fields, err = dagcbor.FromJSON(payload); err != nil {
		return nil, errInvalidToken
	}
	return &Claims{
		Subject: ids.DID(fields.Get("sub").Text()), ExpiresAt: fields.Get("exp").Int(), Scope: Scope(fields.Get("scope").Text()),
		SessionID: fields.Get("sid").Int(), Generation: fields.Get("gen").Int(),
	}, nil
}
