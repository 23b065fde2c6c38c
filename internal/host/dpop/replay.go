package dpop

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"
	"weak"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/replication/forward"
)

// The leader's memory is the one record of used proofs, and a nonce is valid only in the term of
// the leader that holds that record. So a restart or a change of leader reopens no proof.

const (
	// recordPath is the leader's route for the other members. Its fields are headers.
	recordPath                            = "/oauth/_record-proof"
	proofIDHeader, attemptHeader          = "Mumble-Proof-Id", "Mumble-Proof-Attempt"
	nonceHashHeader, verdictHeader        = "Mumble-Nonce-Hash", "Mumble-Proof-Verdict"
	verdictNew, verdictUsed, verdictStale = "new", "used", "stale"
)

// firstUse identifies the request that first carried a proof.
type firstUse struct {
	// request is set on the member that serves it, which may authenticate it twice.
	request weak.Pointer[http.Request]
	// attempt lets the leader recognize a message that a follower has repeated.
	attempt string
}

// GetNonce returns the value of NonceHeader.
func (v *Verifier) GetNonce() string { return v.deriveNonce(0) }

func (v *Verifier) deriveNonce(offset time.Duration) string {
	mac := hmac.New(sha256.New, v.store.GetSecrets().TokenKey)
	fmt.Fprint(mac, "DPoP nonce ", v.now().Add(offset).Truncate(noncePeriod).Unix(), v.store.GetTermID())
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// recordProof returns nil if the nonce of a verified proof is current, and r is the first request with that proof on any member.
func (v *Verifier) recordProof(r *http.Request, thumbprint string, signed claims) error {
	id, use := ComputeHash(thumbprint+signed.ID), firstUse{weak.Make(r), strconv.FormatUint(rand.Uint64(), 36)}
	if first, _ := v.firstUses.GetIfPresent(id); first.request == use.request {
		return nil
	}
	request, err := http.NewRequestWithContext(r.Context(), http.MethodGet, v.origin+recordPath, http.NoBody)
	if err != nil {
		return err
	}
	// Forwarded requests are admitted fairly by their Authorization.
	request.Header = http.Header{proofIDHeader: {id}, attemptHeader: {use.attempt}, nonceHashHeader: {ComputeHash(signed.Nonce)}, "Authorization": r.Header["Authorization"]}
	response := xrpc.HeaderRecorder{}
	if err := v.recordOnLeader(response, request); err != nil {
		return err
	}
	switch response.Header().Get(verdictHeader) {
	case verdictNew:
		v.firstUses.Set(id, use)
		return nil
	case verdictUsed:
		return newRefusal("the DPoP proof with jti=%.100q has been used", signed.ID)
	case verdictStale:
		return &Refusal{Code: "use_dpop_nonce", Message: "the DPoP proof needs the nonce in the DPoP-Nonce header", Header: http.Header{NonceHeader: response[NonceHeader]}}
	}
	return xrpc.Unavailable("the leader did not record the DPoP proof; the request had no effect")
}

func (v *Verifier) serveFollower(w http.ResponseWriter, r *http.Request) error {
	if !forward.IsForwarded(r) {
		return xrpc.NewError(http.StatusForbidden, "Forbidden", "%s serves only the members of this host", recordPath)
	}
	return v.recordOnLeader(w, r)
}

// setVerdict runs on the leader.
func (v *Verifier) setVerdict(w http.ResponseWriter, r *http.Request) error {
	verdict, attempt := verdictNew, r.Header.Get(attemptHeader)
	hasNonce := func(offset time.Duration) bool {
		return r.Header.Get(nonceHashHeader) == ComputeHash(v.deriveNonce(offset))
	}
	if !slices.ContainsFunc([]time.Duration{0, -noncePeriod, noncePeriod}, hasNonce) {
		verdict = verdictStale
		w.Header().Set(NonceHeader, v.GetNonce())
	} else if first, _ := v.firstUses.SetIfAbsent(r.Header.Get(proofIDHeader), firstUse{attempt: attempt}); first.attempt != attempt {
		verdict = verdictUsed
	}
	w.Header().Set(verdictHeader, verdict)
	return nil
}
