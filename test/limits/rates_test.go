//go:build linux

package limits

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/admission"
)

// checkRate expects the first refusal after count attempts, plus those that the bucket has regained
// meanwhile. It regains one per refillInterval.
func checkRate(t *testing.T, name string, count int, refillInterval time.Duration, attempt func(index int) error) {
	t.Helper()
	startedAt := time.Now()
	for index := 0; index <= count+1+int(time.Since(startedAt)/refillInterval); index++ {
		err := attempt(index)
		refusal, isResponse := errors.AsType[*xrpc.Error](err)
		switch {
		case err == nil:
		case !isResponse || refusal.Name != rateLimited || refusal.RetryAfter <= 0 || index < count:
			t.Fatalf("%s: attempt %d gave %v, expected %d successes and then %s with Retry-After", name, index+1, err, count, rateLimited)
		default:
			return
		}
	}
	t.Errorf("%s: no attempt was refused, expected a limit of %d", name, count)
}

func TestDefaultRateLimits(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0, "--no-rate-limits")
	alice := n.createAccount("alice")
	checkRate(t, "signups", 30-1, time.Hour/30, func(index int) error {
		_, err := n.signUp(fmt.Sprint("user", index), object{})
		return err
	})
	checkRate(t, "password attempts", 50, 5*time.Minute/50, func(int) error {
		err := n.call(n.host, "com.atproto.server.createSession", object{"identifier": "nobody.test", "password": "wrong"})
		return ignoreError(err, "AuthenticationRequired")
	})
	checkRate(t, "batches of 200 writes", 50, time.Hour/50, func(int) error {
		return n.createRecords(alice, slices.Repeat([]any{object{}}, 200)...)
	})
	checkRate(t, "identity requests", 60, time.Hour/60, func(int) error {
		return n.query(alice.client, "com.atproto.identity.getRecommendedDidCredentials", url.Values{})
	})
	n.check(n.call(alice.client, "com.atproto.server.deactivateAccount", object{}))
	checkRate(t, "imports", 20, time.Hour/20, func(int) error {
		return ignoreError(n.call(alice.client, "com.atproto.repo.importRepo", object{}), invalidRequest)
	})
	checkRate(t, "refreshes", 1000, time.Hour/1000, func(int) error {
		alice.client.Token = alice.RefreshJWT
		return alice.client.Procedure(t.Context(), "com.atproto.server.refreshSession", nil, alice)
	})
}

func TestDirectoryRateLimit(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0, "--no-rate-limits")
	checkRate(t, "operations", 10_000, time.Hour/10_000, func(int) error {
		return ignoreError(n.send(n.directory, http.MethodPost, "/did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", "{}"), invalidRequest)
	})
	n.check(n.send(n.directory, http.MethodGet, "/export?after=0", ""))
}

// Each attempt names another address in X-Forwarded-For, as a proxy would, so that only the account's limit applies.
func TestPasswordRateLimitOfAnAccount(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0, "--no-rate-limits")
	alice := n.createAccount("alice") // It has no password, so an attempt computes no hash.
	checkRate(t, "password attempts for one account", 300, time.Hour/300, func(index int) error {
		body := fmt.Sprintf(`{"identifier":%q,"password":"wrong"}`, alice.DID)
		header := http.Header{"X-Forwarded-For": {fmt.Sprintf("2001:db8:%x::1", index)}}
		err := n.sendStream(n.host, http.MethodPost, "/xrpc/com.atproto.server.createSession", header, strings.NewReader(body))
		return ignoreError(err, "AuthenticationRequired")
	})
}

func TestBlobLimiterCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := admission.NewLimits(admission.DefaultSignupsPerHour, nil).BlobKiB
		checkBoundaries(t, []boundary{{"KiB of blobs", 2 << 20, rateLimited, func(count int) error { return limiter.Take("account", count) }}})
	})
}

// A host charges 129 KiB for each 128 KiB of a blob, so 2 GiB allow 2,032 blobs of 1 MiB.
func TestBlobRateLimit(t *testing.T) {
	skipUnlessLargeTestsEnabled(t, "uploads 2 GiB")
	t.Parallel()
	const budgetKiB, uploadCostKiB = 2 << 20, 8 * 129
	n := startNetwork(t, 0, "--no-rate-limits")
	alice, blob := n.createAccount("alice"), fill(1<<20)
	checkRate(t, "blobs of 1 MiB", budgetKiB/uploadCostKiB, time.Hour*uploadCostKiB/budgetKiB, func(int) error {
		return n.send(alice.client, http.MethodPost, "/xrpc/com.atproto.repo.uploadBlob", blob)
	})
}

func TestCrawlRateLimit(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 0)
	notAHost := httptest.NewServer(http.NotFoundHandler())
	defer notAHost.Close()
	checkRate(t, "new hosts", 1000, time.Second/10, func(int) error {
		return ignoreError(n.call(n.relay, "com.atproto.sync.requestCrawl", object{"hostname": notAHost.URL}), invalidRequest)
	})
}
