package changestream

import (
	"context"
	"fmt"
	"net/url"
	"testing"

	"github.com/gobwas/ws/wsutil"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/scrape"
)

func TestReplayThatMatchesNothingRunsAsBulkWork(t *testing.T) {
	f := startFixture(t)
	f.readUntilPost(1, f.createPost())
	initialCount := countBulkTurns(t.Context(), f.node.Client())
	if _, err := f.dialJetstream(url.Values{"cursor": {"1"}, "wantedDids": {"did:web:absent.test"}}); err != nil {
		t.Fatal(err)
	}
	// The node does no other work, and a replay has a step that decodes and one that filters.
	daemontest.WaitUntil(t, "the replay has taken turns as bulk work", func() error {
		if count := countBulkTurns(t.Context(), f.node.Client()) - initialCount; count < 2 {
			return fmt.Errorf("it has taken %v", count)
		}
		return nil
	})
}

func TestMessagesOfASubscriberAreParsedAsBulkWork(t *testing.T) {
	const messageCount = 50
	f := startFixture(t)
	f.readUntilPost(1, f.createPost())
	initialCount := countBulkTurns(t.Context(), f.node.Client())
	c, err := f.dialJetstream(url.Values{"wantedDids": {"did:web:absent.test"}})
	for index := 0; index < messageCount && err == nil; index++ {
		err = wsutil.WriteClientText(c.conn, []byte(`{"type":"options_update","payload":{}}`))
	}
	if err != nil {
		t.Fatal(err)
	}
	daemontest.WaitUntil(t, "each message has taken a turn", func() error {
		if count := countBulkTurns(t.Context(), f.node.Client()) - initialCount; count < messageCount {
			return fmt.Errorf("they have taken %v", count)
		}
		return nil
	})
}

func countBulkTurns(ctx context.Context, client xrpc.Client) float64 {
	metrics, _ := scrape.Fetch(ctx, client.HTTP, client.BaseURL) // A failure counts as none.
	return metrics.SumByLabel("scheduler_turns_total", "class")["bulk"]
}
