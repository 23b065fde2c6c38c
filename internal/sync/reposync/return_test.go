package reposync

import (
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
)

func TestRelayAnnouncesTheReturnOfADeletedAccountWithASync(t *testing.T) {
	for _, name := range []string{"lost", "lost and written", "erased and written"} {
		t.Run(name, func(t *testing.T) {
			n, account := startWithAccount(t, asRelay, withoutAudit)
			h := account.host
			deletion := account.setStatus(hostapi.StatusDeleted)
			if name != "erased and written" {
				h.update(func() { delete(h.repos, account.DID) })
			}
			n.publish(deletion)
			n.waitUntilHidden(account.DID)
			n.waitUntilIdle()
			if name != "lost" {
				account.commit(newPost())
			}
			h.update(func() { h.repos[account.DID] = account.hostedRepo })
			n.publish(account.setStatus(""))
			n.waitUntilSynchronized(account)
			n.expectRepublished(account, "#identity #account #commit #account #account #sync")
		})
	}
}
