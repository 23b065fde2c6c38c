package identity_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func pollBarrier(ticket identity.Ticket, dids ...ids.DID) error {
	ctx, cancel := context.WithTimeout(context.Background(), 50*time.Millisecond)
	defer cancel()
	return ticket.Wait(ctx, dids...)
}

func TestBarrierIgnoresReadThatStartedEarlier(t *testing.T) {
	directory := identitytest.Start(t)
	proxy := startProxy(t, directory.URL)
	replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL}).Service
	account := directory.CreateAccount("alice.test", firstHost)

	// One response is computed before the migration and delivered after it. Later ones fail.
	computed, release := make(chan struct{}), make(chan struct{})
	var responseCount atomic.Int64
	proxy.setInterceptor(func(_ *http.Request, response *httptest.ResponseRecorder) {
		if responseCount.Add(1) > 1 {
			response.Code = http.StatusServiceUnavailable
			return
		}
		close(computed)
		<-release
	})
	<-computed
	directory.Migrate(account, secondHost)
	ticket := replica.StartBarrier()
	close(release)
	daemontest.WaitUntil(t, "failed reads", func() error {
		if responseCount.Load() < 4 {
			return errors.New("fewer than 4 responses")
		}
		return nil
	})
	if pollBarrier(ticket) == nil {
		t.Fatal("barrier passed on a read that started before it")
	}

	proxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) {})
	daemontest.WaitUntil(t, "the barrier", func() error { return pollBarrier(ticket) })
	if current, _ := replica.Lookup(account.DID); current.Host != secondHost {
		t.Fatalf("host after the barrier = %s, expected %s", current.Host, secondHost)
	}
}

func TestBarriersShareReads(t *testing.T) {
	directory := identitytest.Start(t)
	instance := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL})
	start := time.Now()
	for time.Since(start) < 200*time.Millisecond {
		instance.Service.StartBarrier()
	}
	waitForBarrier(t, instance.Service)
	readCount := sumCounter(t, instance.Node, "mumble_identity_reads_total")
	if limit := 2000*time.Since(start).Seconds() + 10; readCount > limit {
		t.Fatalf("%v reads, expected at most %v at 2,000 per second", readCount, limit)
	}
}

func TestBarriersOfADistantDirectoryShareAHundredReadsPerSecond(t *testing.T) {
	proxy := startProxy(t, identitytest.Start(t).URL)
	proxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) { time.Sleep(3 * time.Millisecond) })
	instance := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL})
	for range 50 { // The average latency converges.
		waitForBarrier(t, instance.Service)
	}
	start, earlierCount := time.Now(), sumCounter(t, instance.Node, "mumble_identity_reads_total")
	for time.Since(start) < 500*time.Millisecond {
		instance.Service.StartBarrier()
	}
	readCount := sumCounter(t, instance.Node, "mumble_identity_reads_total") - earlierCount
	if limit := 100*time.Since(start).Seconds() + 10; readCount > limit {
		t.Fatalf("%v reads, expected at most %v at 100 per second", readCount, limit)
	}
}

func TestBarrierOutlastsHungRead(t *testing.T) {
	directory := identitytest.Start(t)
	proxy := startProxy(t, directory.URL)
	replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL}).Service
	var responseCount atomic.Int64
	proxy.setInterceptor(func(r *http.Request, _ *httptest.ResponseRecorder) {
		if responseCount.Add(1) == 1 {
			<-r.Context().Done()
		}
	})
	waitForBarrier(t, replica)
	if responseCount.Load() < 2 {
		t.Fatal("barrier passed without a second read")
	}
}

func TestBarrierFailsClosedAgainstRestoredDirectory(t *testing.T) {
	directory, restored := identitytest.Start(t), identitytest.Start(t)
	proxy := startProxy(t, directory.URL)
	instance := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL})
	account := directory.CreateAccount("alice.test", firstHost)
	directory.Migrate(account, secondHost)
	waitForBarrier(t, instance.Service)

	proxy.setTarget(t, restored.URL)
	if err := instance.Stop(); err != nil {
		t.Fatal(err)
	}
	instance.Start()
	ticket := instance.Service.StartBarrier()
	for index := range 4 { // The restored log is shorter than the replica's, then as long, then longer.
		before := sumCounter(t, instance.Node, "mumble_identity_divergent_reads_total")
		daemontest.WaitUntil(t, "divergent reads", func() error {
			if sumCounter(t, instance.Node, "mumble_identity_divergent_reads_total") < before+2 {
				return errors.New("not counted")
			}
			return nil
		})
		if err := pollBarrier(ticket); !errors.Is(err, identity.ErrDiverged) || instance.Service.Seq() != 2 {
			t.Fatalf("restored log of %d entries: error = %v and Seq = %d, expected ErrDiverged and 2", index, err, instance.Service.Seq())
		}
		if err := instance.Service.CheckDirectory(); !errors.Is(err, identity.ErrDiverged) {
			t.Fatalf("CheckDirectory = %v, expected ErrDiverged", err)
		}
		restored.CreateAccount(fmt.Sprintf("user%d.test", index), firstHost)
	}
	proxy.setTarget(t, directory.URL)
	if current := lookupAfterBarrier(t, instance.Service, account.DID); current.Host != secondHost {
		t.Fatalf("host = %s, expected %s", current.Host, secondHost)
	}
}

func TestReplicaSkipsInvalidOperations(t *testing.T) {
	directory := identitytest.Start(t)
	victim := directory.CreateAccount("alice.test", firstHost)
	directory.Migrate(victim, secondHost)
	directory.CreateAccount("malformed.test", firstHost)
	bystander := directory.CreateAccount("bob.test", firstHost)
	proxy := startProxy(t, directory.URL)
	replacer := strings.NewReplacer(secondHost, "https://forged.example", `["at://malformed.test"]`, "7")
	proxy.setInterceptor(func(_ *http.Request, response *httptest.ResponseRecorder) {
		response.Header().Del(plc.CheckpointHeader)
		response.Body = bytes.NewBufferString(replacer.Replace(response.Body.String()))
	})
	instance := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL})
	for _, did := range []ids.DID{victim.DID, bystander.DID} {
		if current := lookupAfterBarrier(t, instance.Service, did); current.Host != firstHost {
			t.Errorf("host of %s = %s, expected %s", did, current.Host, firstHost)
		}
	}
	if count := sumCounter(t, instance.Node, "mumble_identity_invalid_operations_total"); count != 2 {
		t.Errorf("invalid operation count = %v, expected 2", count)
	}
}

func TestBarrierChecksEachDIDWhenExportLags(t *testing.T) {
	directory := identitytest.Start(t)
	moved, idle := directory.CreateAccount("alice.test", firstHost), directory.CreateAccount("bob.test", firstHost)
	var isLagging atomic.Bool
	proxy := startProxy(t, directory.URL)
	proxy.setInterceptor(func(r *http.Request, response *httptest.ResponseRecorder) {
		response.Header().Del(plc.HeadSeqHeader)
		response.Header().Del(plc.CheckpointHeader)
		if r.URL.Path == "/export" && isLagging.Load() {
			firstLine, _, _ := strings.Cut(response.Body.String(), "\n")
			response.Body = bytes.NewBufferString(firstLine)
		}
	})
	replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL}).Service
	isLagging.Store(true)
	directory.Migrate(moved, secondHost)
	waitForBarrier(t, replica, idle.DID)
	ticket := replica.StartBarrier()
	waitForBarrier(t, replica)
	if pollBarrier(ticket, moved.DID) == nil {
		t.Fatal("barrier passed before the export delivered the migration")
	}
	isLagging.Store(false)
	if current := lookupAfterBarrier(t, replica, moved.DID); current.Host != secondHost {
		t.Fatalf("host = %s, expected %s", current.Host, secondHost)
	}
}

func TestBarrierFetchesWebDocument(t *testing.T) {
	directory := identitytest.Start(t)
	replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL}, func(config *daemon.Config) {
		config.AllowPrivateNetwork = true
	}).Service
	var document atomic.Pointer[plc.Document]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(document.Load())
	}))
	defer server.Close()
	did := ids.DID(netclient.WebDID(server.URL))
	data := plc.NewData(directory.NewKey().Public(), "alice.test", firstHost)

	document.Store(new(data.FormatDocument(did)))
	first := lookupAfterBarrier(t, replica, did)
	document.Store(new(data.WithHost(secondHost).FormatDocument(did)))
	second := lookupAfterBarrier(t, replica, did)
	if first.SigningKey.DIDKey() != data.SigningKey() || second.Host != secondHost || second.Epoch == first.Epoch || !second.KeyReused {
		t.Fatalf("identity before the move = %+v, and after = %+v", first, second)
	}

	document.Store(new(data.FormatDocument("did:web:other.example")))
	err := replica.StartBarrier().Wait(t.Context(), did, "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa")
	if failure, ok := errors.AsType[*identity.UnconfirmedError](err); !ok || len(failure.Causes) != 1 || failure.Causes[did] == nil {
		t.Fatalf("document of another DID: error = %v, expected only %s to be unconfirmed", err, did)
	}
}

func TestGatewayServesBarriersUntilItStops(t *testing.T) {
	directory := identitytest.Start(t)
	account := directory.CreateAccount("alice.test", firstHost)
	slot := account.DID.Slot()
	otherSlot := 1 + slot%(ids.SlotCount-1)
	gateway := daemontest.Start(t, "gateway", func(node *daemon.Node) (*identity.Replica, error) {
		replica, err := identity.OpenReplica(node, identity.Config{DirectoryURL: directory.URL, Slots: ids.SlotRange{First: otherSlot, Last: otherSlot}})
		if err == nil {
			replica.ServeGateway(node.Router)
		}
		return replica, err
	})
	proxy := startProxy(t, directory.URL)
	proxy.setInterceptor(func(_ *http.Request, response *httptest.ResponseRecorder) { response.Code = http.StatusForbidden })
	replica := identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL, GatewayURL: gateway.URL}).Service
	checkRotations := func() { requireRotationsBehindBarriers(t, directory, account, replica) }
	checkRotations()
	gateway.Restart()
	checkRotations()
	if err := gateway.Stop(); err != nil {
		t.Fatal(err)
	}
	proxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) {})
	checkRotations()
}
