package host_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestDeletesThatWaitedForAKeyRotationShareCommits(t *testing.T) {
	const deleteCount = 40
	f := newFixture(t)
	for index := range deleteCount {
		f.writeItem(f.alice, "createRecord", fmt.Sprint(index), "text")
	}
	b := f.host.Service.GetBackend()
	applyEvent := func(event handover.Event) {
		_, err := b.Mutate(mutation.ByHost(f.alice.DID), func(change *commit.Change) error {
			return change.Account.Apply(event)
		})
		f.check(err)
	}
	release, err := b.Locks.Acquire(t.Context(), string(f.alice.DID))
	f.check(err)
	applyEvent(handover.NextKeyChosen{Key: signing.GenerateK256()})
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
	applyEvent(handover.RotationSuspended{})
	firstSeq := f.readLastSeq()
	release()
	deletes.Wait()
	if commitCount := f.readLastSeq() - firstSeq; commitCount > deleteCount/2 {
		t.Errorf("%d deletes took %d commits", deleteCount, commitCount)
	}
}

// A pending key whose lock is free belongs to a failed rotation. A wait for the lock separates any two commit attempts.
func TestWriteWaitsOnceForAFailedKeyRotation(t *testing.T) {
	f := newFixture(t)
	f.writeItem(f.alice, "createRecord", "key", "text")
	f.directory.Stop()
	_, err := f.host.Service.GetBackend().Mutate(mutation.ByHost(f.alice.DID), func(change *commit.Change) error {
		return change.Account.Apply(handover.NextKeyChosen{Key: signing.GenerateK256()})
	})
	f.check(err)
	err = f.call(f.alice.Client, "com.atproto.repo.deleteRecord", newItemWrite(f.alice, "key", ""))
	if err == nil || !strings.Contains(err.Error(), "is being rotated") {
		t.Fatalf("error = %v, expected ErrRotatingKey", err)
	}
	families, err := f.host.Node.Metrics.Gather()
	f.check(err)
	var attemptCount float64
	for _, family := range families {
		if strings.HasSuffix(family.GetName(), "host_deletes_per_commit") {
			attemptCount = family.Metric[0].Summary.GetSampleSum()
		}
	}
	if attemptCount != 2 {
		t.Errorf("the delete made %v commit attempts, expected 2", attemptCount)
	}
}

func TestWriteTimesOutBehindAStalledKeyRotation(t *testing.T) {
	f := newFixture(t)
	b := f.host.Service.GetBackend()
	release, err := b.Locks.Acquire(t.Context(), string(f.alice.DID))
	f.check(err)
	defer release()
	_, err = b.Mutate(mutation.ByHost(f.alice.DID), func(change *commit.Change) error {
		return change.Account.Apply(handover.NextKeyChosen{Key: signing.GenerateK256()})
	})
	f.check(err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	body, err := json.Marshal(newItemWrite(f.alice, "key", "text"))
	f.check(err)
	request, response := httptest.NewRequestWithContext(ctx, http.MethodPost, "/xrpc/com.atproto.repo.createRecord", bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+f.alice.AccessToken)
	if f.host.Node.Router.ServeHTTP(response, request); !strings.Contains(response.Body.String(), "is being rotated") || ctx.Err() != nil {
		t.Errorf("response %q with context error %v, expected ErrRotatingKey before the client's timeout", response.Body, ctx.Err())
	}
}
