package repostate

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
	restarted := Machine{storesRecords: true, Head: stored}
	restarted.RequestCheck(now, true)
	restarted.ObserveHostHead(restarted.StartStep(now), HostHead{Status: StatusDeactivated}, now)
	var violation error
	if restarted.Head.Status != StatusDeactivated {
		violation = fmt.Errorf("the host's answer is ignored; %d of %d attempts are made", restarted.repair.attempts, maxActivationAttempts)
	}
	knownissue.ExpectFailure(t, violation)
}
