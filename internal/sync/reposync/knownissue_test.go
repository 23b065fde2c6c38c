package reposync

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/repo/repotest"
	"mumble.social/mumble/internal/testing/knownissue"
)

func TestKnownIssueAccountThatItsHostNeverHadIsShown(t *testing.T) {
	n, stored := startWithAccount(t)
	h := stored.host
	n.waitUntilAudited(h)
	h.update(func() { h.refuseRequest = refuseListings })
	id := n.directory.CreateAccount("foreign.test", h.url)
	n.publish(repotest.New(id.DID, id.SigningKey).Apply(newPost()))
	n.waitUntilConsumed()
	var violation error
	n.waitForHead(id.DID, "the commit is decided", func(head Head) bool {
		if head.Commit.Defined() && head.Status == StatusActive {
			violation = fmt.Errorf("%s is active at revision %s, although its host does not have it", id.DID, head.Rev)
		}
		return true
	})
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueDeactivationAfterAMoveIsDelayedByARestart(t *testing.T) {
	now, link := time.Now(), cid.SumCBOR(nil)
	stored := Head{Rev: 1, Commit: link, Data: link, Epoch: link, Host: NewHostID("https://new.test"), State: AwaitingHost}
	restarted := repoMachine{storesRecords: true, head: stored}
	restarted.requestCheck(now, true)
	restarted.observeHostHead(restarted.startStep(now), hostHead{status: StatusDeactivated}, now)
	var violation error
	if restarted.head.Status != StatusDeactivated {
		violation = fmt.Errorf("the host's answer is ignored; %d of %d attempts are made", restarted.repair.attempts, maxActivationAttempts)
	}
	knownissue.ExpectFailure(t, violation)
}
