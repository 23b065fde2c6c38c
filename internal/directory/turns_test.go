package directory_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/gobwas/ws"

	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scrape"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// startWithLongHistory returns a directory with one identity, whose entries exceed what is read without a turn.
func startWithLongHistory(t *testing.T) (*identitytest.Directory, *identitytest.Account) {
	server := identitytest.Start(t)
	account := server.CreateAccount("alice.test", hostURL)
	for range 40 {
		server.Update(account, account.Data)
	}
	return server, account
}

func TestEveryPublicRouteTakesTurnsOrCostsLittle(t *testing.T) {
	t.Parallel()
	server, account := startWithLongHistory(t)
	server.CheckRoutesTakeTurns(t, daemontest.AnonymousRequest{Params: url.Values{"after": {"0"}}, PathValues: strings.NewReplacer("{did}", string(account.DID))},
		// Each of these has a small input, and reads a few rows.
		"GET /checkpoint", "GET /checkpoint/frontier", "GET /checkpoint/proof", "GET /{did}", "GET /{did}/data", "GET /{did}/log/last", "POST /{did}", "POST /copies",
		"social.mumble.sync.getHostMembers", "social.mumble.sync.putHostMembers", "social.mumble.sync.getIncarnation", "social.mumble.sync.putIncarnation",
		"GET /export/stream", // The next test has its turns.
	)
}

func TestOneClientCannotTakeEverySubscriptionAndItsReplaysTakeTurns(t *testing.T) {
	t.Parallel()
	server, _ := startWithLongHistory(t)
	subscribe := func(address, query string) error {
		dialer := ws.Dialer{Header: ws.HandshakeHeaderHTTP(http.Header{"X-Forwarded-For": {address}})}
		conn, _, _, err := dialer.Dial(t.Context(), strings.Replace(server.URL, "http", "ws", 1)+"/export/stream"+query)
		if err == nil {
			t.Cleanup(func() { _ = conn.Close() })
		}
		return err
	}
	for count := 0; subscribe("192.0.2.1", "") == nil; count++ {
		if count == 1024 {
			t.Fatal("one client has over 1,024 subscriptions")
		}
	}
	if err := subscribe("192.0.2.2", "?cursor=0"); err != nil {
		t.Fatalf("another client cannot subscribe: %v", err)
	}
	daemontest.WaitUntil(t, "the replay has taken a turn", func() error {
		metrics, err := scrape.Fetch(t.Context(), server.Client().HTTP, server.URL)
		if metrics.SumByLabel("scheduler_turns_total", "class")["bulk"] == 0 {
			return fmt.Errorf("it has taken none, error = %v", err)
		}
		return nil
	})
}
