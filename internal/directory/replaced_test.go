package directory_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/storage/replication"
	"mumble.social/mumble/internal/storage/replication/logarchive"
	"mumble.social/mumble/internal/storage/replication/replicationtest"
)

// The former members reach no archive. They pass barriers for as long as their public URL leads to them.
func TestFormerGroupPassesNoBarrierAfterARestore(t *testing.T) {
	t.Parallel()
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			t.Parallel()
			var targetURL atomic.Pointer[url.URL]
			proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(targetURL.Load()) }})
			t.Cleanup(proxy.Close)
			setTarget := func(memberURL string) {
				parsed, err := url.Parse(memberURL)
				requireNoError(t, err)
				targetURL.Store(parsed)
			}
			store := objectstoretest.NewMemory()
			formerPath := objectstoretest.NewFaulty(store)
			former := replicationtest.New(t, "directory", memberCount, func(node *daemon.Node, members replication.Config) (*directory.Directory, error) {
				if memberCount == 1 {
					members = replication.Config{}
				}
				return directory.Open(node, directory.Config{Replication: members})
			})
			for _, member := range former.Members {
				member.Config.PublicURL, member.Config.Archive = proxy.URL, archivetest.OpenLocation(formerPath)
			}
			setTarget(former.Members[0].URL)
			former.Start()
			readBarrier := func(memberURL string, acceptsVote bool) error {
				_, err := plc.Client{HTTP: &http.Client{}, BaseURL: memberURL}.Export(t.Context(), plc.ExportRequest{Count: 1, AcceptsVote: acceptsVote})
				return err
			}
			daemontest.WaitUntil(t, "the key is archived", func() error {
				leader, _ := former.WaitForLeader()
				if err := readBarrier(leader.URL, false); err != nil {
					return err
				}
				return leader.Service.WaitUntilArchived(t.Context())
			})

			formerPath.SetFault(objectstoretest.Fault{IsRefused: true})
			restored := daemontest.New(t, "directory", func(node *daemon.Node) (*directory.Directory, error) { return directory.Open(node, directory.Config{}) })
			restored.Config.PublicURL, restored.Config.Archive = proxy.URL, archivetest.OpenLocation(store)
			log := logarchive.New(restored.Config.Archive.OpenService("directory", proxy.URL, ""), logarchive.Options{}, time.Now)
			_, err := replication.RestoreArchive(t.Context(), vfs.Default, restored.Config.DataDir, "directory", log, time.Time{})
			requireNoError(t, err)
			for _, member := range former.Members {
				daemontest.WaitUntil(t, "a barrier passes during the outage", func() error { return readBarrier(member.URL, true) })
			}

			restored.Start()
			restored.WaitUntilReady()
			setTarget(restored.URL)
			for index, member := range former.Members {
				if readBarrier(member.URL, index%2 == 0) == nil {
					t.Fatalf("the former member %s has passed a barrier", member.URL)
				}
			}
			<-former.Members[0].Exited()
			if err := former.Members[0].Stop(); err == nil || !strings.Contains(err.Error(), "has been replaced") {
				t.Errorf("the former member exits with %v, expected the reason", err)
			}
			for _, member := range former.Members[1:] {
				_ = member.Stop() // It exits too if it has asked the public URL.
			}
			requireNoError(t, readBarrier(proxy.URL, true))
		})
	}
}

// The proxy passes only every third request to a member that answers.
func TestFaultyMembersBehindThePublicURLFailNoReadDuringAnArchiveOutage(t *testing.T) {
	t.Parallel()
	var memberURL atomic.Pointer[url.URL]
	var requestCount atomic.Int64
	forwarder := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(memberURL.Load()) }}
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch requestCount.Add(1) % 3 {
		case 1:
			<-r.Context().Done()
		case 2:
			w.WriteHeader(http.StatusBadGateway)
		default:
			forwarder.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	store := objectstoretest.NewFaulty(objectstoretest.NewMemory())
	member := daemontest.New(t, "directory", func(node *daemon.Node) (*directory.Directory, error) { return directory.Open(node, directory.Config{}) })
	member.Config.PublicURL, member.Config.Archive = proxy.URL, archivetest.OpenLocation(store)
	parsed, err := url.Parse(member.URL)
	requireNoError(t, err)
	memberURL.Store(parsed)
	member.Start()
	readBarrier := func() error {
		_, err := plc.Client{HTTP: &http.Client{}, BaseURL: member.URL}.Export(t.Context(), plc.ExportRequest{Count: 1})
		return err
	}
	daemontest.WaitUntil(t, "a barrier passes", readBarrier)

	store.SetFault(objectstoretest.Fault{IsRefused: true})
	// With one request for each read, no two reads in a row pass.
	daemontest.WaitUntil(t, "three barriers in a row pass by asking the public URL", func() error {
		for range 3 {
			earlierCount := requestCount.Load()
			if err := readBarrier(); err != nil {
				return err
			} else if requestCount.Load() == earlierCount {
				return errors.New("the member still holds its lease")
			}
		}
		return nil
	})
}
