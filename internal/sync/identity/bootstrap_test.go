package identity_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// bootstrapAccountCount fills three pages.
const bootstrapAccountCount = 2100

func newBootstrapOptions(location string, requestsPerMinute int) identity.Options {
	return identity.Options{Bootstrap: location, Standard: &identity.StandardOptions{RequestsPerMinute: requestsPerMinute, MaxLag: time.Hour}}
}

func requireIdentities(t *testing.T, replica *identity.Replica, dids []ids.DID) {
	t.Helper()
	for _, did := range dids {
		if _, found := replica.Lookup(did); !found {
			t.Fatalf("the mirror lacks %s", did)
		}
	}
}

// startOmittingCopy serves the pages of the server at url without their third entry.
func startOmittingCopy(t *testing.T, url string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request, _ := plc.ParseExportRequest(r.URL.Query())
		request.Count = plc.MaxSlotExportCount
		if page, err := (plc.Client{HTTP: http.DefaultClient, BaseURL: url}).Export(r.Context(), request); err == nil && len(page.Lines) > 3 {
			page.Lines = slices.Delete(page.Lines, 2, 3)
			page.Write(w, r)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestReplicaTakesASignedLogFromARelayUnlessThatOmitsAnEntry(t *testing.T) {
	t.Parallel()
	directory := identitytest.Start(t)
	dids := identitytest.CreatePopulation(t, directory.URL, firstHost, bootstrapAccountCount)
	relay := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL, KeepsLog: true})
	for url, isHonest := range map[string]bool{relay.URL: true, startOmittingCopy(t, relay.URL): false} {
		instance := identitytest.StartReplica(t, identity.Config{DirectoryURL: directory.URL, Options: identity.Options{Bootstrap: url}})
		requireIdentities(t, instance.Service, dids)
		copyCount := sumCounter(t, instance.Node, "mumble_identity_reads_total", "bootstrap", "success")
		if directoryCount := sumCounter(t, instance.Node, "mumble_identity_reads_total", "backlog", "success"); isHonest != (copyCount > 0 && directoryCount == 1) {
			t.Errorf("isHonest=%t: %v pages of the copy and %v of the directory's backlog", isHonest, copyCount, directoryCount)
		}
	}
}

func TestReplicaTakesAStandardLogFromARelay(t *testing.T) {
	t.Parallel()
	directory := identitytest.Start(t)
	dids := identitytest.CreatePopulation(t, directory.URL, firstHost, bootstrapAccountCount)
	relay := identitytest.StartReplica(t, identity.Config{DirectoryURL: identitytest.StartStandardProxy(t, directory.URL).URL, KeepsLog: true, Options: newBootstrapOptions("", 240)})
	request := plc.ExportRequest{After: 995, Count: 10}
	copied, copyErr := plc.Client{HTTP: http.DefaultClient, BaseURL: relay.URL}.Export(t.Context(), request)
	original, err := directory.PLC.Export(t.Context(), request)
	if err := errors.Join(err, copyErr); err != nil || copied.Linearizable || !slices.EqualFunc(copied.Lines, original.Lines, bytes.Equal) {
		t.Errorf("the copy's page is %q, error = %v; expected %q", copied.Lines, err, original.Lines)
	}
	proxy := identitytest.StartStandardProxy(t, directory.URL)
	requireIdentities(t, identitytest.StartReplica(t, identity.Config{DirectoryURL: proxy.URL, Options: newBootstrapOptions(relay.URL, 1)}).Service, dids)
	if count := proxy.RequestCount.Load(); count != 1 {
		t.Errorf("the directory got %d requests, expected 1", count)
	}
}

func TestReplicaStopsForGoodAfterASampledPageDiffers(t *testing.T) {
	t.Parallel()
	directory := identitytest.Start(t)
	identitytest.CreatePopulation(t, directory.URL, firstHost, 10)
	proxy := identitytest.StartStandardProxy(t, directory.URL)
	options := newBootstrapOptions(startOmittingCopy(t, proxy.URL), 1e10) // Every page is sampled.
	instance := daemontest.New(t, "identity-mirror", func(node *daemon.Node) (*identity.Replica, error) {
		return identity.OpenReplica(node, identity.Config{DirectoryURL: proxy.URL, Options: options})
	})
	err := instance.TryStart()
	select {
	case <-instance.Exited():
	case <-time.After(daemontest.Timeout):
	}
	for _, err := range []error{errors.Join(err, instance.Stop()), instance.TryStart()} {
		if !strings.Contains(fmt.Sprint(err), "differs from the directory") {
			t.Errorf("error = %v, expected the copy to be refused", err)
		}
	}
}
