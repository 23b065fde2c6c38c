package host_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/sync/identity/identitytest"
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

// The handler starts on the former leader, as after a pause, with a proof that has the next leader's nonce.
func TestFormerLeaderDoesNotConsumeAProof(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	group, members := startReplicatedHost(t, f.directory.URL)
	members[0].CreateAccount("alice") // The first term has begun.
	key := jose.SigningKey{Algorithm: jose.EdDSA, Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	signer, err := jose.NewSigner(key, (&jose.SignerOptions{EmbedJWK: true}).WithType("dpop+jwt"))
	f.check(err)
	var drain sync.WaitGroup
	t.Cleanup(drain.Wait)
	former, _ := group.WaitForLeader()
	b, header := former.Service.GetBackend(), http.Header{"Dpop": {""}}
	formerTermID := b.Store.GetTermID()
	handOver := sync.OnceFunc(func() {
		drain.Go(func() { former.Service.Drain(t.Context()) })
		daemontest.WaitUntil(t, "the next term has begun", func() error {
			if termID := b.Store.GetTermID(); termID == formerTermID {
				return fmt.Errorf("the term ID is still %d", termID)
			}
			return nil
		})
		header["Dpop"][0], err = jwt.Signed(signer).Claims(map[string]any{
			"jti": "id", "iat": time.Now().Unix(), "htm": http.MethodPost, "htu": b.PublicURL + "/path", "nonce": b.Auth.Proofs.GetNonce(),
		}).Serialize()
		f.check(err)
	})
	request := httptest.NewRequest(http.MethodPost, "/path", nil)
	request.Header = header
	f.check(b.Store.ServeWrite(func(_ http.ResponseWriter, r *http.Request) error {
		handOver()
		if _, err := b.Auth.Proofs.VerifyProof(r, ""); !errors.Is(err, replication.ErrNotLeader) {
			t.Errorf("first attempt: error = %v, expected ErrNotLeader", err)
		}
		return nil
	})(httptest.NewRecorder(), request))
	_, err = b.Auth.Proofs.VerifyProof(request.Clone(t.Context()), "")
	f.check(err)
	if _, err := b.Auth.Proofs.VerifyProof(request.Clone(t.Context()), ""); err == nil {
		t.Error("a replay of the proof was accepted")
	}
}
