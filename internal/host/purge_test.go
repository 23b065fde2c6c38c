package host_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/moderation"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
)

// expectBatchOutput compares the output of a batch of one account with expected, apart from its DID and error message.
func (f *fixture) expectBatchOutput(method string, batch object, expected string) {
	f.Helper()
	var output struct {
		Results              []object
		RunClosedReportCount int
	}
	f.check(f.host.NewAdminClient().Procedure(f.Context(), method, batch, &output))
	delete(output.Results[0], "did")
	delete(output.Results[0], "error")
	if actual := fmt.Sprint(output.Results[0], output.RunClosedReportCount); actual != expected {
		f.Errorf("%s with %v returned %s, expected %s", method, batch, actual, expected)
	}
}

func (f *fixture) reportAccount(account *hosttest.Account) {
	f.Helper()
	subject := hostapi.Subject{Type: hostapi.RepoSubjectType, DID: string(account.DID)}
	f.check(f.call(f.alice.Client, "com.atproto.moderation.createReport", object{"reasonType": "spam", "subject": subject}))
}

func TestPurgeSkipsAnAccountThatNoLongerMatches(t *testing.T) {
	f := newFixture(t)
	f.reportAccount(f.alice)
	for _, method := range []string{moderation.MethodTakeDownAccounts, moderation.MethodDeleteAccounts} {
		for _, selection := range []string{"status=takendown", "handle=bob*", "takedownRef=wave", "createdBefore=2001-01-01T00:00:00Z"} {
			f.expectBatchOutput(method, object{"accounts": []any{f.alice.DID}, "selection": selection, "runId": "run"}, "map[changed:false skipped:true] 0")
		}
	}
	f.expectStatus(f.alice.DID, "")
	f.expectBatchOutput(moderation.MethodDeleteAccounts, object{"accounts": []any{f.alice.DID}, "selection": "status=active&handle=alice*", "runId": "run"}, "map[changed:true] 1")
}

func TestRepeatedBatchReportsItsChangesAndMakesThemOnce(t *testing.T) {
	f := newFixture(t)
	bob := f.host.CreateAccount("bob")
	f.reportAccount(bob)
	takedown := object{"accounts": []any{bob.Handle}, "selection": "status=active", "runId": "takedown"}
	f.expectBatchOutput(moderation.MethodTakeDownAccounts, takedown, "map[changed:true] 1")
	f.host.Restart()
	f.expectBatchOutput(moderation.MethodTakeDownAccounts, takedown, "map[changed:true] 1")
	for range 2 {
		f.expectBatchOutput(moderation.MethodReinstateAccounts, object{"accounts": []any{bob.Handle}, "runId": "reinstatement"}, "map[changed:true] 0")
	}
	f.expectBatchOutput(moderation.MethodTakeDownAccounts, takedown, "map[changed:true] 1")
	f.expectStatus(bob.DID, "")
	for range 2 { // The handle no longer exists at the repetition.
		f.expectBatchOutput(moderation.MethodDeleteAccounts, object{"accounts": []any{bob.Handle}, "runId": "deletion"}, "map[changed:true] 0")
	}
}

func TestBatchSaysThatATakedownAppliesWithoutTheArchive(t *testing.T) {
	f, store := newFixtureWithFaultyArchive(t)
	batch := object{"accounts": []any{f.alice.DID}, "runId": "run"}
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	f.expectBatchOutput(moderation.MethodTakeDownAccounts, batch, "map[changed:true transient:true unarchived:true] 0")
	if status, err := f.host.API.GetRepoStatus(t.Context(), f.alice.DID); err != nil || status.Status != hostapi.StatusTakendown {
		t.Errorf("getRepoStatus = %+v, error %v; expected a takedown", status, err)
	}
}

func TestReversalOfAPurgeSparesALaterTakedownOfOneAccount(t *testing.T) {
	f := newFixture(t)
	f.expectBatchOutput(moderation.MethodTakeDownAccounts, object{"accounts": []any{f.alice.DID}, "ref": "wave"}, "map[changed:true] 0")
	f.check(f.trySetTakedown(f.alice, true))
	if listed := f.query(f.host.NewAdminClient(), moderation.MethodListAccounts, map[string][]string{"takedownRef": {"wave"}}); fmt.Sprint(listed["accounts"]) != "[]" {
		t.Errorf("the purge's reference selects %v, expected no account", listed["accounts"])
	}
	f.expectStatus(f.alice.DID, hostapi.StatusTakendown)
}

func TestTakedownClosesAReportWhoseURIHasTheHandle(t *testing.T) {
	f := newFixture(t)
	subject := hostapi.Subject{Type: hostapi.RecordSubjectType, URI: strings.Replace(f.post(f.alice).URI, string(f.alice.DID), f.alice.Handle, 1)}
	f.check(f.call(f.alice.Client, "com.atproto.moderation.createReport", object{"reasonType": "spam", "subject": subject}))
	f.expectBatchOutput(moderation.MethodTakeDownAccounts, object{"accounts": []any{f.alice.DID}, "runId": "run"}, "map[changed:true] 1")
}

func TestReturnStoresANewArrivalTime(t *testing.T) {
	for name, beginReturn := range map[string]func(f *fixture, moved *hosttest.Account){
		"createAccount": func(f *fixture, moved *hosttest.Account) { f.createIncomingAccount(moved, f.host) },
		"importRepo":    func(f *fixture, moved *hosttest.Account) { f.check(f.importArchive(f.alice, f.export(moved))) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithPassword(t)
			moved := f.completeMove(f.alice, f.createIncomingAccount(f.alice, hosttest.Start(t, f.directory.URL)))
			daemontest.WaitUntil(t, "the host has seen the move", func() error {
				if !f.host.Service.GetBackend().Store.GetRepo(f.alice.DID).HasDeparted() {
					return errors.New("the account has not departed")
				}
				return nil
			})
			leftAt := time.Now()
			beginReturn(f, moved)
			listed := f.query(f.host.NewAdminClient(), moderation.MethodListAccounts, map[string][]string{"createdAfter": {leftAt.Format(time.RFC3339Nano)}})
			if !strings.Contains(fmt.Sprint(listed), string(f.alice.DID)) {
				t.Errorf("the accounts since the departure are %v, expected %s", listed, f.alice.DID)
			}
		})
	}
}
