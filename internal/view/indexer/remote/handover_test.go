package remote

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/view/indexer/repostore"
)

func TestHandoverWaitsForASuccessorThatIsStarting(t *testing.T) {
	for startDuration, expectsPhase := range map[time.Duration]bool{0: true, 3 * time.Second: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), handoverCallTimeout)
			defer cancel()
			readyAt := time.Now().Add(startDuration)
			description, err := waitForPhase(ctx, func(context.Context) (Description, error) {
				if time.Now().Before(readyAt) {
					return Description{NotReady: "is starting"}, nil
				}
				return Description{Phase: repostore.PhaseStandby}, nil
			})
			if err != nil || (description.Phase == repostore.PhaseStandby) != expectsPhase {
				t.Errorf("startDuration=%v gives phase=%q and the error %v", startDuration, description.Phase, err)
			}
		})
	}
}
