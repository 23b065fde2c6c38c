package host_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestDeletesThatWaitedForAKeyRotationShareCommits(t *testing.T) {
	const deleteCount = 40
	f := newFixture(t)
	for index := range deleteCount {
		f.writeItem(f.alice, "createRecord", fmt.Sprint(index), "text")
	}
	b := f.host.Service.GetBackend()
	setPendingKey := func(key signing.PrivateKey) {
		_, err := b.UpdateAccount(f.alice.DID, func(change *commit.Change) error {
			change.Account.PendingSigningKey = key
			return nil
		})
		f.check(err)
	}
	release, err := b.Locks.Acquire(t.Context(), string(f.alice.DID))
	f.check(err)
	setPendingKey(signing.GenerateK256())
	var deletes sync.WaitGroup
	for index := range deleteCount {
		deletes.Go(func() {
			if err := f.call(f.alice.Client, "com.atproto.repo.deleteRecord", newItemWrite(f.alice, fmt.Sprint(index), "")); err != nil {
				t.Error(err)
			}
		})
	}
	daemontest.WaitUntil(t, "every delete has met the rotation", func() error {
		families, err := f.host.Node.Metrics.Gather()
		for _, family := range families {
			if strings.HasSuffix(family.GetName(), "host_deletes_per_commit") && family.Metric[0].Summary.GetSampleSum() >= deleteCount {
				return nil
			}
		}
		return fmt.Errorf("host_deletes_per_commit_sum is below %d, error %v", deleteCount, err)
	})
	setPendingKey(signing.PrivateKey{})
	firstSeq := f.readLastSeq()
	release()
	deletes.Wait()
	if commitCount := f.readLastSeq() - firstSeq; commitCount > deleteCount/2 {
		t.Errorf("%d deletes took %d commits", deleteCount, commitCount)
	}
}
