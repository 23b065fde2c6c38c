package reposync

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/sync/repostate"
	"mumble.social/mumble/internal/sync/reposync/resumestate"
)

func TestSweepContinuesAfterAnEmptyPageAndAMalformedRow(t *testing.T) {
	n := newNetwork(t, withStandardHosts)
	h := n.hosts[0]
	wellFormed, malformed := n.createAccount(h), n.createAccount(h)
	h.replaceResponse = func(r *http.Request, body []byte) []byte {
		switch {
		case !strings.HasSuffix(r.URL.Path, "listRepos"):
			return body
		case r.FormValue("cursor") == "":
			return []byte(`{"repos": [], "cursor": "next"}`)
		}
		row := regexp.MustCompile(`"did":"` + string(malformed.DID) + `"[^}]*`)
		return row.ReplaceAll(body, []byte(`"did":"`+malformed.DID+`","head":7,"rev":""},null,{"did":1`))
	}
	n.start()
	n.waitUntilSynchronized(wellFormed, malformed)
	wellFormed.commit(newPost())
	malformed.commit(newPost())
	n.waitUntilSynchronized(wellFormed, malformed)
}

func TestHostWhoseProxyRefusesOtherMethodsIsRepaired(t *testing.T) {
	for _, test := range []struct {
		status int
		method string
	}{{403, "social.mumble"}, {500, "social.mumble"}, {502, "social.mumble"}, {403, "social.mumble.sync.get"}, {501, "social.mumble|getRepoStatus"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			n := newNetwork(t)
			h, refused := n.hosts[0], regexp.MustCompile(test.method)
			h.refusalStatus, h.refuseRequest = test.status, func(r *http.Request) bool { return refused.MatchString(r.URL.Path) }
			account := n.createAccount(h)
			n.start()
			n.waitUntilSynchronized(account)
			account.setStatus(hostapi.StatusDeactivated)
			n.waitForHead(account.DID, "the account is hidden", func(head repostate.Head) bool { return head.Status == repostate.StatusDeactivated })
		})
	}
}

// The standard requests that follow the failures succeed, because the outage has ended by then or has spared them.
func TestHostThatFailedInAnOutageIsStillAskedForLostRevisions(t *testing.T) {
	for _, failedMethod := range []string{hostapi.MethodGetHeads, "social.mumble"} {
		for _, endsAtOnce := range []bool{true, false} {
			t.Run(fmt.Sprint(failedMethod, " endsAtOnce=", endsAtOnce), func(t *testing.T) {
				n := newNetwork(t, withoutAudit)
				h, hasEnded := n.hosts[0], false
				h.refusalStatus, h.refuseRequest = http.StatusBadGateway, func(r *http.Request) bool {
					hasEnded = hasEnded || endsAtOnce && strings.HasSuffix(r.URL.Path, "getRepoStatus")
					return !hasEnded && strings.Contains(r.URL.Path, failedMethod)
				}
				h.replaceResponse = func(r *http.Request, body []byte) []byte {
					if !strings.HasSuffix(r.URL.Path, hostapi.MethodGetHeads) {
						return body
					}
					var output hostapi.SignedHeads
					_ = json.Unmarshal(body, &output) // The mock has encoded it.
					for index := range output.Heads {
						output.Heads[index].LostRevs = []hostapi.RevRange{{First: 1, Last: 2}}
					}
					body, _ = json.Marshal(output)
					return body
				}
				account := n.createAccount(h)
				n.start()
				if n.waitUntilSynchronized(account); !endsAtOnce {
					n.waitUntilIdle()
					h.update(func() { hasEnded = true })
					account.commit(newPost()) // The next one reveals this gap.
					n.publish(account.commit(newPost()))
					n.waitUntilSynchronized(account)
				}
				if !slices.ContainsFunc(n.sink.getRepo(account.DID).Changes, func(change repostate.Change) bool { return len(change.LostRevs) > 0 }) {
					t.Error("no change has the lost revisions that getHeads reports")
				}
			})
		}
	}
}

func TestDeactivationDuringADownloadIsNotLost(t *testing.T) {
	n := newNetwork(t)
	account := n.createAccount(n.hosts[0])
	account.setStatus(hostapi.StatusDeactivated)
	n.start()
	n.waitForHead(account.DID, "the account is known", repostate.Head.Exists)
	isDownloading, release := make(chan struct{}), make(chan struct{})
	account.host.update(func() {
		account.host.replaceResponse = func(r *http.Request, body []byte) []byte {
			if strings.HasSuffix(r.URL.Path, hostapi.MethodGetRepos) {
				close(isDownloading)
				<-release
			}
			return body
		}
	})
	account.setStatus("")
	<-isDownloading
	account.setStatus(hostapi.StatusDeactivated)
	n.waitUntilAudited(account.host)
	close(release)
	n.waitUntilIdle()
	if head, _ := n.sink.LoadHead(account.DID); head.Active() {
		t.Errorf("head = %+v, expected it to be deactivated", head)
	}
}

// waitUntilAudited waits until the stored cursor has passed every change of h.
func (n *testNetwork) waitUntilAudited(h *mockHost) {
	n.t.Helper()
	n.waitUntil("the audit has passed the changes", func() (err error) {
		cursor, _ := n.engine().env.LoadValue(resumestate.AuditPrefix + h.url)
		h.update(func() {
			if expected := fmt.Sprintf("%d-%d", h.logID, h.changeCount); cursor != expected {
				err = fmt.Errorf("cursor = %q, expected %q", cursor, expected)
			}
		})
		return err
	})
}

func TestCommitBehindARelaysSyncIsNotAwaitedFromTheStream(t *testing.T) {
	n, account := startWithAccount(t, withoutAudit, withDeliveryTimeout(time.Hour))
	account.commit(newPost())
	// The second event starts a check before the gap of the first has timed out.
	n.relays[0].publish(account.Head.NewSyncEvent(1, account.Now()), &firehose.Account{Seq: 1, DID: account.DID, Time: account.Now(), Status: hostapi.StatusDeactivated})
	n.waitUntilSynchronized(account)
}

func TestAccountsAroundAFailingPageOfASweepAreRepaired(t *testing.T) {
	for _, test := range []struct {
		status int
		cursor string
	}{{500, ""}, {500, "1"}, {400, "1"}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			n, accounts := startWithAccounts(t, 3, withStandardHosts)
			h := n.hosts[0]
			accounts[2].setStatus(hostapi.StatusDeactivated)
			n.waitForHead(accounts[2].DID, "the account is hidden", func(head repostate.Head) bool { return !head.Active() })
			h.update(func() {
				h.listsOneRepoPerPage, h.refusalStatus = true, test.status
				h.refuseRequest = func(r *http.Request) bool {
					return strings.HasSuffix(r.URL.Path, "listRepos") && r.FormValue("cursor") == test.cursor
				}
			})
			accounts[0].commit(newPost())
			accounts[1].commit(newPost())
			accounts[2].setStatus("")
			n.waitUntilSynchronized(append(accounts, n.createAccount(h))...)
			h.update(func() { accounts[0].status = hostapi.StatusDeactivated }) // It stays on the first page.
			n.waitForHead(accounts[0].DID, "the account is hidden", func(head repostate.Head) bool { return !head.Active() })
		})
	}
}
