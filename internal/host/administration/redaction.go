package administration

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"regexp"
	"strings"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

// RoleInviteReader is the lowest role that may read invite codes. A lower one sees their fingerprints.
const RoleInviteReader = RoleModerator

// InviteFingerprintPrefix starts every result of ComputeInviteFingerprint, and no code.
const InviteFingerprintPrefix = "invite-"

// inviteCodeLength is that of rand.Text, which generates the codes.
const inviteCodeLength = 26

// base32RunPattern matches the text that is long enough to contain a code. It also matches JSON escapes, so that no run starts inside one.
var base32RunPattern = regexp.MustCompile(`\\u....|\\.|[a-zA-Z2-7]{26,}`)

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
		if err := s.redactInviteCodes(r.Context(), response.body.Bytes()); err != nil {
			w.Header().Del("Content-Length")
			return err
		}
		xrpc.WriteEncodedJSON(w, response.body.Bytes())
		return nil
	}
}

// redactInviteCodes overwrites each code of this host in the JSON body, in any letter case, with its fingerprint.
func (s *Service) redactInviteCodes(ctx context.Context, body []byte) error {
	for _, run := range base32RunPattern.FindAllIndex(body, -1) {
		for start := run[0]; start+inviteCodeLength <= run[1]; start++ {
			code := string(bytes.ToLower(body[start : start+inviteCodeLength]))
			remainingUses, usesError := s.store.ReadRow(state.InviteKey(code))
			details, detailsError := s.store.ReadRow(state.InviteDetailsKey(code))
			if err := cmp.Or(usesError, detailsError, ctx.Err()); err != nil {
				return err
			}
			if remainingUses != nil || details != nil {
				start += copy(body[start:], ComputeInviteFingerprint(code)) - 1
			}
		}
	}
	return nil
}
