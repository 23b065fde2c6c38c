package reposync

import (
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/sync/reposync/repair"
)

func TestHostThatFailedOnceIsRepairedWhileOthersHoldEveryRequest(t *testing.T) {
	n, account := startWithAccount(t)
	n.engine().env.WithLock(func() { n.engine().repairs.RequestCount += repair.MaxRequestCount })
	hasFailed := false
	account.host.update(func() {
		account.host.refuseRequest = func(r *http.Request) bool {
			isRefused := !hasFailed && strings.HasSuffix(r.URL.Path, hostapi.MethodGetHeads)
			hasFailed = hasFailed || isRefused
			return isRefused
		}
	})
	account.commit(newPost())
	n.waitUntilSynchronized(account)
}
