package reposync

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/reposync/auditgateway"
)

func TestAuditThroughTheGatewayAndWithoutIt(t *testing.T) {
	gateway := auditgateway.NewGateway(http.DefaultClient, 50*time.Millisecond)
	var isGatewayDown atomic.Bool
	router := xrpc.NewRouter(slog.New(slog.DiscardHandler))
	router.Procedure(auditgateway.NSID, func(w http.ResponseWriter, r *http.Request) error {
		if isGatewayDown.Load() {
			return xrpc.Unavailable("down")
		}
		return gateway.Serve(w, r)
	})
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	n := newNetwork(t)
	account := n.createAccount(n.hosts[0])
	n.config.AuditGateway, n.reorderBound = xrpc.Client{HTTP: http.DefaultClient, BaseURL: server.URL}, time.Millisecond
	n.config.Slots = ids.SlotRange{First: account.DID.Slot(), Last: account.DID.Slot()} // Only a direct listing names slots.
	n.start()
	exited := make(chan error)
	go func() { exited <- gateway.Run(t.Context()) }()
	t.Cleanup(func() { <-exited })

	var directCount atomic.Int64
	account.host.update(func() {
		account.host.beforeRequest = func(r *http.Request) {
			if strings.HasSuffix(r.URL.Path, hostapi.MethodListChangedRepos) && r.FormValue("slots") != "" {
				directCount.Add(1)
			}
		}
	})
	waitUntilShared := func() {
		n.waitUntil("withheld commits are found without a direct listing", func() error {
			before := directCount.Load()
			for range 3 {
				account.commit(newPost())
				n.waitUntilSynchronized(account)
			}
			if count := directCount.Load() - before; count > 0 {
				return fmt.Errorf("%d direct listings", count)
			}
			return nil
		})
	}
	waitUntilShared()

	isGatewayDown.Store(true)
	account.commit(newPost())
	n.waitUntilSynchronized(account)
	isGatewayDown.Store(false)
	waitUntilShared()

	account.host.update(func() { account.host.logID, account.host.changeCount = 1, 0 })
	account.commit(newPost())
	n.waitUntilSynchronized(account)
	waitUntilShared()
}
