package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"hash"
	"strconv"
	"strings"
	"sync"

	"mumble.social/mumble/internal/atproto/ids"
)

// tokenHeader is the one JWT header that the host issues and accepts, so a token cannot select its algorithm.
var tokenHeader = base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"HS256","typ":"JWT"}`)) + "."

// Claims are the contents of a token.
type Claims struct {
	Subject      ids.DID `json:"sub"`
	ExpiresAt    int64   `json:"exp"`
	Scope        Scope   `json:"scope"`
	SessionID    int64   `json:"sid"`
	RefreshCount int64   `json:"gen,omitempty"`
	RestoreID    int64   `json:"rst,omitempty"` // Only in a refresh token; see restoreIDKey.
}

// tokenCodec signs and checks tokens under one key. It is safe for concurrent use.
type tokenCodec struct {
	states sync.Pool // Of *tokenState.
}

type tokenState struct {
	mac    hash.Hash
	buffer []byte
}

// newTokenCodec calls getKey when it first needs the key, which must never change.
func newTokenCodec(getKey func() []byte) *tokenCodec {
	return &tokenCodec{states: sync.Pool{New: func() any { return &tokenState{mac: hmac.New(sha256.New, getKey())} }}}
}

// computeSignature returns the text of the signature, which is valid until the state's next use.
func (s *tokenState) computeSignature(signedPart string) []byte {
	s.buffer = append(s.buffer[:0], signedPart...)
	s.mac.Reset()
	s.mac.Write(s.buffer)
	digest := s.mac.Sum(s.buffer[:0])
	s.buffer = base64.RawURLEncoding.AppendEncode(digest, digest)
	return s.buffer[len(digest):]
}

func (c *tokenCodec) encode(claims Claims) (string, error) {
	state := c.states.Get().(*tokenState)
	defer c.states.Put(state)
	payload, err := json.Marshal(claims)
	signedPart := tokenHeader + base64.RawURLEncoding.EncodeToString(payload)
	return signedPart + "." + string(state.computeSignature(signedPart)), err
}

var errInvalidToken = newTokenError("InvalidToken", "the token is malformed or was not issued by this host")

// decode checks the signature before it parses anything.
func (c *tokenCodec) decode(text string) (_ *Claims, err error) {
	end := strings.LastIndexByte(text, '.')
	if end < len(tokenHeader) || len(text) > maxTokenBytes || !strings.HasPrefix(text, tokenHeader) {
		return nil, errInvalidToken
	}
	state := c.states.Get().(*tokenState)
	defer c.states.Put(state)
	if !hmac.Equal([]byte(text[end+1:]), state.computeSignature(text[:end])) {
		return nil, errInvalidToken
	}
	if state.buffer, err = base64.RawURLEncoding.AppendDecode(state.buffer[:0], []byte(text[len(tokenHeader):end])); err != nil {
		return nil, errInvalidToken
	}
	return parseClaims(string(state.buffer)), nil
}

// parseClaims reads only what encode wrote, in which no value has a comma or an escape.
func parseClaims(payload string) *Claims {
	claims := new(Claims)
	for field := range strings.SplitSeq(strings.Trim(payload, "{}"), ",") {
		switch name, value, _ := strings.Cut(field, ":"); name {
		case `"sub"`:
			claims.Subject = ids.DID(strings.Trim(value, `"`))
		case `"scope"`:
			claims.Scope = Scope(strings.Trim(value, `"`))
		case `"exp"`:
			claims.ExpiresAt, _ = strconv.ParseInt(value, 10, 64)
		case `"sid"`:
			claims.SessionID, _ = strconv.ParseInt(value, 10, 64)
		case `"rst"`:
			claims.RestoreID, _ = strconv.ParseInt(value, 10, 64)
		case `"gen"`:
			claims.RefreshCount, _ = strconv.ParseInt(value, 10, 64)
		}
	}
	return claims
}
