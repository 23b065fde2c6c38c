package host_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

func TestHandoverWaitsForAnIdentityChangeInProgress(t *testing.T) {
	for _, method := range []string{updateHandleMethod, hostapi.MethodRotateSigningKey} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			f := &fixture{TB: t, directory: identitytest.Start(t)}
			var beforeSubmission atomic.Pointer[func()]
			cluster, members := startReplicatedHost(t, f.startDirectoryGateway(func(_ http.ResponseWriter, r *http.Request) bool {
				if r.Method == http.MethodPost {
					if hook := beforeSubmission.Swap(nil); hook != nil {
						(*hook)()
					}
				}
				return false
			}))
			alice, input := members[0].CreateAccount("alice"), object{"handle": members[0].FormatHandle("renamed")}
			leader, _ := cluster.WaitForLeader()
			drained := make(chan struct{})
			beforeSubmission.Store(new(func() {
				go func() {
					defer close(drained)
					leader.Service.Drain(t.Context())
				}()
				select {
				case <-drained:
				case <-time.After(300 * time.Millisecond):
				}
			}))
			if err := f.call(alice.Client, method, input); err != nil {
				t.Error(err)
			}
			if beforeSubmission.Load() != nil {
				t.Fatal("the host submitted no operation")
			}
			f.check(f.call(alice.Client, method, input))
			<-drained
		})
	}
}
