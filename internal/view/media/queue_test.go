package media

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
)

// runQueuedJob returns how long a job of the given duration waited.
func runQueuedJob(ctx context.Context, queue *fairQueue, host, account string, amount int64, duration time.Duration) (time.Duration, error) {
	start := time.Now()
	release, err := queue.acquire(ctx, hostedBlob{Blob{DID: ids.DID(account)}, host}, amount)
	waitTime := time.Since(start)
	if err == nil {
		time.Sleep(duration)
		release()
	}
	return waitTime, err
}

func TestJobWaitsForNoBacklogOfAnother(t *testing.T) {
	for _, test := range []struct {
		name, host             string
		capacity, accountCount int
		maxWaitTime            time.Duration
	}{
		{"host with many accounts", "other", 1, 8, time.Minute},
		{"account of the same host", "heavy", 1, 1, time.Minute},
		{"account that has its share", "heavy", 2, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			queue := &fairQueue{capacity: int64(test.capacity), accountCapacity: 1}
			for index := range 8 {
				go func() {
					_, _ = runQueuedJob(t.Context(), queue, "heavy", fmt.Sprint(index%test.accountCount), 1, time.Minute)
				}()
			}
			time.Sleep(90 * time.Second)
			for index := range 3 {
				go func() {
					if waitTime, err := runQueuedJob(t.Context(), queue, test.host, "light", 1, time.Second); err != nil || waitTime > test.maxWaitTime+2*time.Second {
						t.Errorf("%s: job %d waited %v, error = %v; expected at most %v", test.name, index, waitTime, err, test.maxWaitTime)
					}
				}()
			}
			time.Sleep(time.Hour)
			synctest.Wait()
			if queue.root.held != 0 || len(queue.root.children) != 0 {
				t.Errorf("%s: the idle queue has the state %+v", test.name, queue.root)
			}
		})
	}
}

func TestCanceledJobUnblocksSmallerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &fairQueue{capacity: 2, accountCapacity: 2}
		go func() { _, _ = runQueuedJob(t.Context(), queue, "host", "running", 1, time.Minute) }()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() {
			if _, err := runQueuedJob(ctx, queue, "host", "large", 2, 0); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the large job has error = %v, expected a timeout", err)
			}
		}()
		synctest.Wait()
		if waitTime, err := runQueuedJob(t.Context(), queue, "host", "small", 1, time.Hour); err != nil || waitTime != time.Second {
			t.Errorf("the small job waited %v, error = %v; expected 1s", waitTime, err)
		}
	})
}
