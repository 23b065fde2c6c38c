package reposync

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/sync/hostmembers"
)

func TestListedMembersAnswerOnlyForAccountsWithTheirKey(t *testing.T) {
	n := newNetwork(t)
	down, member := n.hosts[0], startMockHost(t, false)
	covered, other := n.createAccount(down), n.createAccount(down)
	member.addRepo(covered.clone())
	member.addRepo(other.clone())
	down.server.Close()
	listMembers := func() []string { return []string{down.url, member.url} }
	n.relays[0].serveMembers = hostmembers.NewHostHandler(down.url, listMembers, func() signing.PrivateKey { return covered.identity.RotationKey })
	n.start()
	n.waitUntilSynchronized(covered)
	n.waitUntilConfirmed(covered)

	n.publish(other.log[0])
	n.waitUntil("the other account's repair has failed", func() error {
		if status, _ := n.engine().GetRepoStatus(other.DID); status.RepairAttempts == 0 {
			return fmt.Errorf("status = %+v", status)
		}
		return nil
	})
	n.expectUnconfirmed(other, true)
}
