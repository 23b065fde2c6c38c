package fault

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/platform/syncutil"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/workload"
)

const (
	// rotationInterval lets a view show the account again between two rotations.
	rotationInterval = 500 * time.Millisecond
	// rotationWriteInterval is shorter than the time that a view takes to send one page of a snapshot.
	rotationWriteInterval = 2 * time.Millisecond
)

// repeatForAccounts calls runRound for each account of the fault's class, at least once, until the duration has passed.
func (e *execution) repeatForAccounts(ctx context.Context, runRound func(id population.ID, roundIndex int) error) (roundCount int64, err error) {
	e.subject = e.Class
	accounts := e.Population.OwnedOfClass(e.Class)
	var completed atomic.Int64
	err = e.ForEach(ctx, "", len(accounts), func(_ context.Context, index int) error {
		e.Population.Account(accounts[index]).SetDamaged()
		for roundIndex := 0; roundIndex == 0 || time.Since(e.started) < e.Duration; roundIndex++ {
			if err := runRound(accounts[index], roundIndex); err != nil {
				return err
			}
			completed.Add(1)
		}
		return nil
	})
	return completed.Load(), err
}

// changeStatuses takes accounts through the fault's statuses. A reactivated account posts at once, and reads that post
// with a minimum revision. Even rounds wait until the views have hidden an account; odd ones race with them.
func (e *execution) changeStatuses(ctx context.Context) (string, error) {
	roundCount, err := e.repeatForAccounts(ctx, func(id population.ID, roundIndex int) error {
		previous := workload.StatusActive
		for _, status := range e.Statuses {
			if err := session.Poll(ctx, func() error { return e.ChangeStatus("status_change", time.Now(), id, previous, status) }); err != nil {
				return err
			}
			previous = status
			if status == workload.StatusActive {
				// The probe returns before its timeout if the host, which another fault may have stopped, did not acknowledge the post.
				started := time.Now()
				_, isVisible, rejection := e.Generator.ProbePost(ctx, "reactivation", started, id)
				if rejection != nil {
					return fmt.Errorf("the host rejected the post of %s after its reactivation: %w", e.Population.DID(id), rejection)
				}
				if !isVisible && time.Since(started) >= e.Workload.Freshness.Timeout {
					return fmt.Errorf("the post of %s after its reactivation did not reach every view", e.Population.DID(id))
				}
			} else if roundIndex%2 == 0 {
				if err := e.WaitForHead(ctx, e.Network.Views, id); err != nil {
					return err
				}
			}
			e.Generator.RecordAccountState(id)
		}
		return nil
	})
	return fmt.Sprintf("the host acknowledged %d rounds of %v", roundCount, e.Statuses), err
}

// rotateKeys rotates the signing keys of accounts while they write. Each commit changes two distant paths.
func (e *execution) rotateKeys(ctx context.Context) (string, error) {
	roundCount, err := e.repeatForAccounts(ctx, func(id population.ID, roundIndex int) error {
		account, random := e.Population.Account(id), population.NewRandom(e.Workload.Seed, uint64(id), uint64(roundIndex))
		defer repeatUntil(ctx, rotationWriteInterval, func() {
			subject := e.Population.PickBulkSubject(random)
			e.Commit("write_rotating", time.Now(), id, account.BeginCreate(population.Like, subject), account.BeginCreate(population.Repost, subject))
		})()
		defer syncutil.Sleep(ctx, rotationInterval, nil)
		return session.Poll(ctx, func() error { return e.RotateSigningKey(id) })
	})
	return fmt.Sprintf("the host acknowledged %d rotations", roundCount), err
}
