package administration

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"iter"
	"net/http"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/store"
)

// RoleInviteReader is the lowest role that may read invite codes. A lower one sees their fingerprints.
const RoleInviteReader = RoleModerator

// InviteFingerprintPrefix starts every result of ComputeInviteFingerprint, and no code.
const InviteFingerprintPrefix = "invite-"

// inviteCodeLength is that of rand.Text, which generates the codes.
const inviteCodeLength = 26

// ComputeInviteFingerprint identifies code without revealing it: a code has 130 random bits. Both have the same length.
func ComputeInviteFingerprint(code string) string {
	digest := sha256.Sum256([]byte(code))
	return (InviteFingerprintPrefix + hex.EncodeToString(digest[:]))[:inviteCodeLength]
}

// MatchesInvite reports whether text is code or its fingerprint.
func MatchesInvite(text, code string) bool {
	return text == code || strings.HasPrefix(text, InviteFingerprintPrefix) && code != "" && text == ComputeInviteFingerprint(code)
}

// bufferedResponse keeps the body instead of sending it.
type bufferedResponse struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (b *bufferedResponse) Write(data []byte) (int, error) { return b.body.Write(data) }

// withInviteRedaction wraps a handler of a named token's query. For a role below RoleInviteReader, it replaces the codes
// in the whole response, because free text such as a reason or a report can quote one.
func (s *Service) withInviteRedaction(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if _, err := s.authorize(r, RoleInviteReader); err == nil {
			return handler(w, r)
		}
		response := &bufferedResponse{ResponseWriter: w}
		if err := handler(response, r); err != nil {
			return err
		}
		if err := redactInviteCodes(r.Context(), s.store.Group.Reader(), response.body.Bytes()); err != nil {
			w.Header().Del("Content-Length")
			return err
		}
		xrpc.WriteEncodedJSON(w, response.body.Bytes())
		return nil
	}
}

// redactInviteCodes overwrites each code of this host in the JSON body, in any letter case, with its fingerprint.
// It reads as many rows as the body has candidates or the host has codes, whichever is less, within a constant factor.
func redactInviteCodes(ctx context.Context, reader pebble.Reader, body []byte) error {
	var candidateCount int
	for start, end := range findBase32Runs(body) {
		candidateCount += end - start - inviteCodeLength + 1
	}
	prefixes, err := loadCodePrefixes(reader, candidateCount)
	if err != nil {
		return err
	}
	for runStart, runEnd := range findBase32Runs(body) {
		lowerCase := bytes.ToLower(body[runStart:runEnd])
		for offset := 0; offset+inviteCodeLength <= len(lowerCase); offset++ {
			if _, mayBeCode := prefixes[codePrefix(lowerCase[offset:])]; prefixes != nil && !mayBeCode {
				continue
			}
			code := string(lowerCase[offset : offset+inviteCodeLength])
			_, hasUses, usesError := store.Get(reader, state.InviteKey(code))
			_, hasDetails, detailsError := store.Get(reader, state.InviteDetailsKey(code))
			if err := cmp.Or(usesError, detailsError, ctx.Err()); err != nil {
				return err
			}
			if hasUses || hasDetails {
				offset += copy(body[runStart+offset:], ComputeInviteFingerprint(code)) - 1
			}
		}
	}
	return nil
}

// codePrefix has 40 of the random bits of a code.
type codePrefix [8]byte

// loadCodePrefixes returns the prefixes of all codes, or nil if a table has over maxRowCount of them.
func loadCodePrefixes(reader pebble.Reader, maxRowCount int) (map[codePrefix]struct{}, error) {
	prefixes := make(map[codePrefix]struct{})
	for _, table := range [][]byte{state.InviteKey(""), state.InviteDetailsKey("")} {
		rowCount := 0
		err := store.Scan(reader, store.PrefixBounds(table), func(key, _ []byte) error {
			if rowCount++; rowCount > maxRowCount {
				return store.ErrStopScan
			}
			if code := key[len(table):]; len(code) == inviteCodeLength {
				prefixes[codePrefix(code)] = struct{}{}
			}
			return nil
		})
		if err != nil || rowCount > maxRowCount {
			return nil, err
		}
	}
	return prefixes, nil
}

// findBase32Runs yields the start and the end of each text that is long enough to contain a code. None starts inside a JSON escape.
func findBase32Runs(body []byte) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start, index := 0, 0; index <= len(body); index++ {
			if index < len(body) && isBase32Character(body[index]) {
				continue
			}
			if index-start >= inviteCodeLength && !yield(start, index) {
				return
			}
			if bytes.HasPrefix(body[index:], []byte(`\u`)) {
				index += len("u0000")
			} else if index < len(body) && body[index] == '\\' {
				index++
			}
			start = index + 1
		}
	}
}

func isBase32Character(character byte) bool {
	return 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '2' <= character && character <= '7'
}
