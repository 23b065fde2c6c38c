package identity_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/pipetest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

var (
	gatewaySlots   = ids.SlotRange{First: 0, Last: 511}
	partitionSlots = ids.SlotRange{First: 512, Last: 639}
)

// startBarriers starts one every millisecond, and calls onStart after each, until stop is called.
func startBarriers(replica *identity.Replica, onStart func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var barriers sync.WaitGroup
	barriers.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			replica.StartBarrier()
			onStart()
		}
	})
	return func() {
		cancel()
		barriers.Wait()
	}
}

func expectOnlyOwnSlots(t *testing.T, partition *identity.Replica, dids []ids.DID) {
	t.Helper()
	for _, did := range dids {
		if _, found := partition.Lookup(did); found != partitionSlots.Contains(did.Slot()) {
			t.Fatalf("Lookup(%s) found = %t in slot %d of a mirror of %s", did, found, did.Slot(), partitionSlots)
		}
	}
}

// On a slow machine the sign-ups are no burst, and replicas rightly read them unfiltered. So the downloads are
// counted in a replay of the log in virtual time.
func TestBurstIsDownloadedAboutOnceAndOnlyForOwnSlots(t *testing.T) {
	const accountCount = 10_000
	directory := identitytest.Start(t)
	directoryProxy := startProxy(t, directory.URL)
	gateway := identitytest.StartReplica(t, identity.Config{DirectoryURL: directoryProxy.URL, Slots: gatewaySlots})
	gateway.Service.ServeGateway(gateway.Node.Router)
	partition := identitytest.StartReplica(t, identity.Config{DirectoryURL: directoryProxy.URL, GatewayURL: startProxy(t, gateway.URL).URL, Slots: partitionSlots})
	directoryProxy.setInterceptor(func(*http.Request, *httptest.ResponseRecorder) { time.Sleep(directoryDelay) })
	stopBarriers := startBarriers(partition.Service, func() {})
	dids := identitytest.CreatePopulation(t, directory.URL, firstHost, accountCount)
	waitForBarrier(t, partition.Service)
	stopBarriers()
	expectOnlyOwnSlots(t, partition.Service, dids)

	var lines [][]byte
	for len(lines) < accountCount {
		page, err := directory.PLC.Export(t.Context(), plc.ExportRequest{After: int64(len(lines)), Count: plc.MaxExportCount})
		if err != nil || len(page.Lines) == 0 {
			t.Fatalf("the export after seq %d has %d lines and error %v", len(lines), len(page.Lines), err)
		}
		lines = append(lines, page.Lines...)
	}
	synctest.Test(t, func(t *testing.T) { replayBurst(t, lines, dids) })
}

const (
	directoryDelay = 100 * time.Millisecond
	signUpInterval = 500 * time.Microsecond
)

func replayBurst(t *testing.T, lines [][]byte, dids []ids.DID) {
	slots := make([]int, len(lines))
	for index, line := range lines {
		var entry plc.Entry
		if err := json.Unmarshal(line, &entry); err != nil {
			t.Fatal(err)
		}
		slots[index] = entry.DID.Slot()
	}
	burstStart := time.Now().Add(10 * time.Second)
	directory := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	directory.HandleFunc("GET /export", func(w http.ResponseWriter, r *http.Request) error {
		return plc.ServeExport(w, r, func(_ context.Context, request plc.ExportRequest) (plc.ExportPage, error) {
			page := plc.ExportPage{Linearizable: true, HeadSeq: min(max(0, int64(time.Since(burstStart)/signUpInterval)), int64(len(lines)))}
			for index := request.After; index < page.HeadSeq && len(page.Lines) < request.Count; index++ {
				if index == request.After || index == page.HeadSeq-1 || request.Slots == nil || request.Slots.Contains(slots[index]) {
					page.Lines = append(page.Lines, lines[index])
				}
			}
			return page, nil
		})
	})
	network, gatewayRouter := pipeNetwork{}, xrpc.NewRouter(slog.New(slog.DiscardHandler))
	directoryURL, directoryLines := network.serveCounted(t, "localhost:1", directory, directoryDelay)
	gatewayURL, gatewayLines := network.serveCounted(t, "localhost:2", gatewayRouter, 0)
	network.runReplica(t, identity.Config{DirectoryURL: directoryURL, Slots: gatewaySlots}).ServeGateway(gatewayRouter)
	time.Sleep(time.Second)
	partition := network.runReplica(t, identity.Config{DirectoryURL: directoryURL, GatewayURL: gatewayURL, Slots: partitionSlots})
	time.Sleep(time.Until(burstStart) - time.Second)
	stopBarriers := startBarriers(partition, func() {
		// Reads still overlap until the first large page has arrived, so the start is not counted.
		if partition.Seq() < int64(len(lines)/2) {
			directoryLines.Store(0)
			gatewayLines.Store(0)
		}
	})
	time.Sleep(time.Until(burstStart) + time.Duration(len(lines))*signUpInterval)
	waitForBarrier(t, partition)
	stopBarriers()
	expectOnlyOwnSlots(t, partition, dids)
	t.Logf("the directory sent %d entries, and the gateway %d", directoryLines.Load(), gatewayLines.Load())
	// Overlapping reads would download each entry ten times.
	if count := int(directoryLines.Load()); count > 2*len(lines) {
		t.Errorf("the directory sent %d entries for %d operations", count, len(lines))
	}
	if count := int(gatewayLines.Load()); count > len(lines)/2 {
		t.Errorf("the gateway sent %d entries for %d operations, of which an eighth are in the caller's slots", count, len(lines))
	}
}

// pipeNetwork has the listeners of a synctest bubble, by address.
type pipeNetwork map[string]*pipetest.Listener

// serveCounted counts the entries of the responses, each of which it delays. It offers no export channel.
func (n pipeNetwork) serveCounted(t *testing.T, address string, handler http.Handler, delay time.Duration) (serviceURL string, lineCount *atomic.Int64) {
	n[address], lineCount = pipetest.NewListener(), new(atomic.Int64)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		response := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		handler.ServeHTTP(response, r)
		// Not counted: the entry that every read repeats.
		lineCount.Add(int64(bytes.Count(response.Body.Bytes(), []byte("\n"))))
		time.Sleep(delay)
		w.Header()[plc.HeadSeqHeader] = response.Header()[plc.HeadSeqHeader]
		w.WriteHeader(response.Code)
		_, _ = response.Body.WriteTo(w)
	})}
	listener := n[address]
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Minute) // Time stops when the test ends, so the handlers return now.
	})
	return "http://" + address, lineCount
}

func (n pipeNetwork) runReplica(t *testing.T, config identity.Config) *identity.Replica {
	dial := func(_ context.Context, _, address string) (net.Conn, error) { return n[address].Dial(), nil }
	node := &daemon.Node{
		Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(), FS: vfs.NewMem(), Now: time.Now, Router: xrpc.NewRouter(slog.New(slog.DiscardHandler)),
		Network: netclient.New(netclient.Config{AllowPrivateNetwork: true, Dial: dial}),
	}
	replica, err := identity.OpenReplica(node, config)
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error)
	go func() { result <- replica.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := errors.Join(<-result, replica.Close()); err != nil {
			t.Error(err)
		}
		node.Network.Close()
	})
	return replica
}
