// Package ids defines the identifiers used on hot paths: DIDs, their slots, TIDs and repository paths.
// Other syntax (handles, NSIDs, AT URIs) comes from indigo's syntax package. All types are immutable values.
package ids

import (
	"fmt"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"
)

// DID is a decentralized identifier with valid syntax.
type DID string

const (
	plcPrefix = "did:plc:"
	plcLength = len(plcPrefix) + 24
)

// ParseDID checks the syntax of text. It accepts every DID method.
func ParseDID(text string) (DID, error) {
	if DID(text).IsPLC() {
		return DID(text), nil
	}
	if _, err := syntax.ParseDID(text); err != nil {
		return "", fmt.Errorf("invalid DID %.80q: %w", text, err)
	}
	return DID(text), nil
}

// IsPLC reports whether d is "did:plc:" followed by 24 base32 characters.
func (d DID) IsPLC() bool {
	if len(d) != plcLength || !strings.HasPrefix(string(d), plcPrefix) {
		return false
	}
	for _, character := range []byte(d[len(plcPrefix):]) {
		if base32Values[character] == invalidDigit {
			return false
		}
	}
	return true
}

// String returns the DID as text.
func (d DID) String() string { return string(d) }
