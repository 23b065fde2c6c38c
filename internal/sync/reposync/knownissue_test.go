package reposync

import (
	"fmt"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/testing/knownissue"
)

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
