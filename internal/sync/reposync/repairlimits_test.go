package reposync

import (
	"net/http"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/hostapi"
)

func TestHostThatFailedOnceIsRepairedWhileOthersHoldEveryRequest(t *testing.T) {
	n, account := startWithAccount(t)
	n.engine().withLock(func() { n.engine().repairs.requestCount += maxRequestCount })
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
