package host_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/host/mutation"
)

// A new route fails this test until testdata/policies.txt lists it, so that a review sees its guards. A policy applies to the
// changes of ByOwner and ByCaller, so it has no effect on a route that changes only sessions, or no existing account.
func TestEveryRouteHasTheListedPolicy(t *testing.T) {
	f := newFixture(t, func(h *hosttest.Host) { h.HostConfig.ViewURL = startEchoView(t) })
	registered := f.host.Node.Router.ListPostRoutes()
	var actual strings.Builder
	for _, route := range slices.Compact(slices.Sorted(slices.Values(append(mutation.ListRoutesWithWaivers(), registered...)))) {
		if guards := mutation.GetPolicy(route); guards == mutation.AllGuards {
			fmt.Fprintf(&actual, "%s all\n", route)
		} else {
			fmt.Fprintf(&actual, "%s %s\n", route, guards)
		}
		// The proxy serves the private state, which a misspelled policy would leave with every guard.
		if !slices.Contains(registered, route) && strings.HasPrefix(route, "app.bsky.") {
			f.expectError(f.call(f.alice.Client, route, json.RawMessage("[]")), "InvalidRequest")
		}
	}
	if expected, err := os.ReadFile("testdata/policies.txt"); err != nil || actual.String() != string(expected) {
		t.Errorf("the policies differ from testdata/policies.txt (error %v):\n%s", err, &actual)
	}
}

func TestRouteWithoutAPolicyHasEveryGuard(t *testing.T) {
	f := newFixtureWithPassword(t)
	b := f.host.Service.GetBackend()
	mutate := func(account *hosttest.Account, expectedVersion string) error {
		request := httptest.NewRequest(http.MethodPost, "/xrpc/com.example.newEndpoint", nil)
		request.Header.Set(handover.ExpectedVersionHeader, expectedVersion)
		_, err := b.Mutate(mutation.ByOwner(request, b.Store.GetRepo(account.DID)), func(*commit.Change) error { return nil })
		return err
	}
	f.check(mutate(f.alice, ""))
	f.expectError(mutate(f.alice, "3333333333333"), "InvalidSwap")
	f.check(f.call(f.alice.Client, deactivateAccount, object{}))
	f.expectError(mutate(f.alice, ""), "AccountDeactivated")

	bob, rotationKey := f.signUpWithKey("bob")
	release, err := b.Locks.Acquire(t.Context(), string(bob.DID)) // It keeps the periodic poll from fencing the account.
	f.check(err)
	defer release()
	f.publishUpdate(bob, rotationKey, moveToOtherHost)
	f.expectError(mutate(bob, ""), "AccountMigrated")
}

func TestSessionChangeCannotBypassTheArchiveForOtherFields(t *testing.T) {
	f := newFixture(t)
	_, err := f.host.Service.GetBackend().Mutate(mutation.ForSessions(f.alice.DID), func(change *commit.Change) error {
		change.Account.Email = "new@example.test"
		return nil
	})
	if err == nil {
		t.Error("a change of the sessions has changed the email address")
	}
}
