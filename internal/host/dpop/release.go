package dpop

import (
	"net/http"
	"weak"

	"github.com/go-jose/go-jose/v4/jwt"
)

// ReleaseProof forgets that r has used its proof, if it has one. It runs on the leader, for a request that had no
// effect and that the member which received it will send again.
func (v *Verifier) ReleaseProof(r *http.Request) {
	var signed claims
	proof, err := jwt.ParseSigned(r.Header.Get(ProofHeader), Algorithms)
	if err != nil || proof.Headers[0].JSONWebKey == nil || proof.UnsafeClaimsWithoutVerification(&signed) != nil {
		return
	}
	thumbprint, _ := ComputeThumbprint(proof.Headers[0].JSONWebKey) // After an error, no use is found.
	id := ComputeHash(thumbprint + signed.ID)
	if first, _ := v.firstUses.GetIfPresent(id); first.request == weak.Make(r) {
		v.firstUses.Invalidate(id)
	}
}
