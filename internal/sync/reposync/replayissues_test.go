package reposync

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/sync/reposync/verify"
	"mumble.social/mumble/internal/testing/knownissue"
)

// A relay reads the next events of a host's status replay only when RepeatStatuses has returned.
func TestKnownIssueFailingAccountBlocksRepeatedStatuses(t *testing.T) {
	n := newNetwork(t, asRelay, withStandardHosts, withoutAudit)
	h := n.hosts[0]
	broken, other := n.createAccount(h), n.createAccount(h)
	n.start()
	n.waitUntilSynchronized(broken, other)
	h.update(func() {
		h.refusalStatus, h.refuseRequest = http.StatusInternalServerError, func(r *http.Request) bool { return r.FormValue("did") == string(broken.DID) }
	})
	if err := n.engine().RepeatStatuses(t.Context(), h.url, []ids.DID{other.DID}); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- n.engine().RepeatStatuses(ctx, h.url, []ids.DID{broken.DID, other.DID}) }()
	n.waitForRejections(verify.ReasonHostFailure, 4)
	cancel()
	var violation error
	if err := <-result; errors.Is(err, context.Canceled) {
		violation = errors.New("RepeatStatuses still waits after 4 failed requests for one account")
	} else if err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueDeadRelayKeepsAFailedHostUnconfirmedAfterAPowerLoss(t *testing.T) {
	n, account := startWithAccount(t, withRelayExtensions)
	n.publish(account.commit(newPost()))
	n.waitUntilSynchronized(account)
	dead := n.relays[0]
	n.restartAtRecord(func() { dead.update(func() { dead.isDown = true }) })
	n.waitUntil("the other relay is subscribed", n.relays[1].checkSubscribed)
	n.waitForNextUnconfirmedSet()
	n.expectUnconfirmed(account, true)
	dead.update(func() { dead.isDown = false })
	n.waitUntilConfirmed(account)
	knownissue.ExpectFailure(t, errors.New("the disk was current, but the account was unconfirmed until both relays answered"))
}
