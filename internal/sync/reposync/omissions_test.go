package reposync

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/atproto/repo/repotest"
)

func TestWebAccountThatACompleteListingOmitsIsHidden(t *testing.T) {
	runWithBothHostKinds(t, func(t *testing.T, hostKind networkOption) {
		n, _ := startWithAccount(t, hostKind)
		for index, host := range n.hosts { // The second has no other account.
			web := startWebIdentity(t)
			hosted := host.addRepo(repotest.New(web.did, n.directory.NewKey()))
			web.current.Store(hosted)
			n.publish(hosted.commit(newPost()))
			n.waitUntilSynchronized(&testAccount{hostedRepo: hosted})
			n.waitUntil("the host's first listing is complete", func() (err error) {
				e := n.engine()
				e.withLock(func() {
					if h := e.hosts.byURL[host.url]; h == nil || !h.audit.isComplete {
						err = errors.New("it has not ended, so a reset would invalidate no cursor")
					}
				})
				return err
			})
			web.isRemoved.Store(index == 1)
			host.update(func() {
				delete(host.repos, web.did)
				host.logID++
			})
			n.waitForHead(web.did, "the account is hidden", func(head Head) bool { return head.Status == StatusDeleted })
		}
	})
}
