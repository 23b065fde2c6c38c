package host_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

func (f *fixture) expectNoEffect(name string, err error) {
	f.Helper()
	if f.expectUnavailable(name, err); err != nil && !strings.Contains(err.Error(), "had no effect") {
		f.Errorf("%s: error = %v, expected one that says that the request had no effect", name, err)
	}
}

func (f *fixture) expectUnknownOutcome(name string, err error) {
	f.Helper()
	if !xrpc.HasErrorName(err, "OutcomeUnknown") || strings.Contains(err.Error(), "no effect") || strings.Contains(err.Error(), "not applied") {
		f.Errorf("%s: error = %v, expected OutcomeUnknown", name, err)
	}
}

func TestRetriedCommitIsRefusedBeforeItIsAppliedDuringAnOutage(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			f := newRestoreFixture(t, memberCount, withArchive, withoutRelay)
			f.post(f.alice)
			// Only uploads fail, so nothing shows the outage before a commit is in flight.
			f.storePath.SetFaultFunc(func(request objectstoretest.Request) objectstoretest.Fault {
				return objectstoretest.Fault{IsRefused: request.IsWrite()}
			})
			expectedCount, err := 1, f.tryPost(f.alice)
			if xrpc.HasErrorName(err, "OutcomeUnknown") {
				expectedCount++
			} else { // An upload of the host's own has failed first.
				f.expectNoEffect("the first post", err)
			}
			for range 3 {
				f.expectNoEffect("a repeated post", f.tryPost(f.alice))
			}
			f.expectRecordCount(f.alice, expectedCount)

			f.expectUnknownOutcome("takedown", f.trySetTakedown(f.alice, true))
			_, err = f.download(f.host.API.XRPC, "com.atproto.sync.getRepo", url.Values{"did": {string(f.alice.DID)}})
			f.expectError(err, "RepoTakendown")

			f.storePath.SetFault(objectstoretest.Fault{})
			daemontest.WaitUntil(t, "the account is reinstated", func() error { return f.trySetTakedown(f.alice, false) })
			f.post(f.alice)
			f.expectRecordCount(f.alice, expectedCount+1)
		})
	}
}

func TestExistingHostAcknowledgesNothingBeforeItsRegistration(t *testing.T) {
	f := newFixture(t)
	location, store := archivetest.NewFaultyLocation()
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	f.host.Config.Archive = location
	f.host.Restart()
	f.expectNoEffect("createRecord", f.tryPost(f.alice))
	f.expectNoEffect("createAccount", f.call(f.host.API.XRPC, createAccount, object{"handle": f.host.FormatHandle("bob")}))
	f.expectNoEffect("putPreferences", f.putEmptyPreferences(f.alice))
	f.expectRecordCount(f.alice, 0)
	store.SetFault(objectstoretest.Fault{})
	daemontest.WaitUntil(t, "a post is acknowledged", func() error { return f.tryPost(f.alice) })
}

func TestChangeThatTheDirectoryHasPublishedIsNotReportedAsRefused(t *testing.T) {
	for _, nsid := range []string{"com.atproto.identity.updateHandle", hostapi.MethodRotateSigningKey} {
		t.Run(nsid, func(t *testing.T) {
			f, store := newFixtureWithFaultyArchive(t)
			initialSeq, err := f.directory.PLC.FetchHeadSeq(t.Context())
			f.check(err)
			store.SetFaultFunc(func(objectstoretest.Request) objectstoretest.Fault {
				seq, _ := f.directory.PLC.FetchHeadSeq(t.Context()) // It fails only at the end of the test.
				return objectstoretest.Fault{IsRefused: seq > initialSeq}
			})
			f.expectUnknownOutcome(nsid, f.call(f.alice.Client, nsid, object{"handle": f.host.FormatHandle("renamed")}))
		})
	}
}

func TestWriteThatWaitsForTheArchiveIsNotStartedAfterItsClientHasLeft(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		t.Run(fmt.Sprint(memberCount, " members"), func(t *testing.T) {
			// The host's goroutines inherit the label, which tells them from those of parallel tests.
			pprof.SetGoroutineLabels(pprof.WithLabels(t.Context(), pprof.Labels("test", t.Name())))
			f := newRestoreFixture(t, memberCount, withArchive, withoutRelay)
			isWaitingWrite := func(stack string) bool {
				return strings.Contains(stack, t.Name()) && strings.Contains(stack, "(*Committer).acquireChangeGate")
			}
			for _, member := range f.cluster.Members {
				f.waitUntilOperationsAreVerified(f.host) // The first upload is then that of the change.
				f.waitUntilArchived()
				_, before := f.verifyExport(f.alice)
				started, release := holdUploads(t, f.storePath)
				var change errgroup.Group
				change.Go(func() error { return f.putEmptyPreferences(f.alice) })
				<-started
				conn := f.sendWithoutWaiting(member.URL, f.alice, "com.atproto.repo.createRecord", newItemWrite(f.alice, "abandoned", "text"))
				daemontest.WaitUntil(t, "the write waits behind the change", func() error {
					var stacks strings.Builder
					if err := pprof.Lookup("goroutine").WriteTo(&stacks, 1); !slices.ContainsFunc(strings.Split(stacks.String(), "\n\n"), isWaitingWrite) {
						return errors.Join(err, errors.New("no commit of this host waits"))
					}
					return nil
				})
				f.check(conn.CloseWrite())
				release()
				response, err := io.ReadAll(conn)
				f.check(errors.Join(err, change.Wait()))
				if _, after := f.verifyExport(f.alice); len(after) != len(before) {
					t.Fatalf("the abandoned write was committed; response = %s", response)
				}
			}
		})
	}
}

// sendWithoutWaiting returns the connection on which it has sent a request.
func (f *fixture) sendWithoutWaiting(memberURL string, account *hosttest.Account, nsid string, input any) *net.TCPConn {
	f.Helper()
	body, err := json.Marshal(input)
	f.check(err)
	request, err := http.NewRequest(http.MethodPost, memberURL+xrpc.PathPrefix+nsid, bytes.NewReader(body))
	f.check(err)
	request.Header = http.Header{"Authorization": {"Bearer " + account.AccessToken}, "Content-Type": {"application/json"}}
	request.Close = true
	conn, err := net.Dial("tcp", request.URL.Host)
	f.check(err)
	f.Cleanup(func() { conn.Close() })
	f.check(request.Write(conn))
	return conn.(*net.TCPConn)
}
