package host_test

import (
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/storage/replication"
)

// During a handover, the next attempt can reach the same leader.
func TestRequestThatIsSentAgainInOneTermKeepsItsProof(t *testing.T) {
	f := newFixture(t)
	b, attemptCount := f.host.Service.GetBackend(), 0
	key := jose.SigningKey{Algorithm: jose.EdDSA, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	signer, err := jose.NewSigner(key, (&jose.SignerOptions{EmbedJWK: true}).WithType("dpop+jwt"))
	f.check(err)
	proof, err := jwt.Signed(signer).Claims(object{
		"jti": "id", "iat": time.Now().Unix(), "htm": http.MethodPost, "htu": b.PublicURL + "/path", "nonce": b.Auth.Proofs.GetNonce(),
	}).Serialize()
	f.check(err)
	request := httptest.NewRequest(http.MethodPost, "/path", nil)
	request.Header = http.Header{"Dpop": {proof}, "Authorization": {"Bearer " + f.alice.AccessToken}}
	f.check(b.Store.ServeWrite(b.Authenticate(func(_ http.ResponseWriter, r *http.Request, _ *state.Repo) error {
		attemptCount++
		if _, err := b.Auth.Proofs.VerifyProof(r, ""); err != nil || attemptCount > 1 {
			return err
		}
		return replication.ErrNotLeader
	}))(httptest.NewRecorder(), request))
}
