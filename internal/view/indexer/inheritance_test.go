package indexer

import (
	"errors"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/viewstate"
)

const firstViewURL, secondViewURL = "https://first.test", "https://second.test"

// waitUntilAdmitted returns once member answers a query node of the view at viewURL.
func waitUntilAdmitted(t *testing.T, member *testMember, viewURL string) {
	t.Helper()
	connector := member.Service.newConnector().IdentifyView(viewURL)
	daemontest.WaitUntil(t, "the partition answers the view", func() error {
		_, err := connector.NewPartition(member.Service.Slots(), []string{member.URL}).Fill(t.Context(), viewstate.FeedPosition{}, nil)
		return err
	})
}

func (v *testView) startPartitionOfView(viewURL string) *testMember {
	member := v.startGroup(ids.AllSlots, 1, false).Members[0]
	waitUntilAdmitted(v.t, member, viewURL)
	return member
}

func TestViewsWithOneSecretKeepTheirOwnPolicies(t *testing.T) {
	view, _ := newArchivedView(t)
	subjects := view.createSubjects()
	first := view.startPartitionOfView(firstViewURL)
	view.checkPolicies(first.Service, subjects, false)
	requireNoError(t, view.updatePolicies(first.Service, subjects, true))
	second := view.startPartitionOfView(secondViewURL)
	view.checkPolicies(second.Service, subjects, false)

	requireNoError(t, second.Stop())
	second = view.startPartitionOfView("https://rebuilt.test")
	view.checkPolicies(second.Service, subjects, false)

	// The other view's later reversal does not undo a takedown either.
	requireNoError(t, view.updatePolicies(second.Service, subjects, false), first.Stop())
	first = view.startPartitionOfView(firstViewURL)
	view.checkPolicies(first.Service, subjects, true)

	// The source of a move is no stopped partition of either view.
	target := view.startGroup(ids.AllSlots, 1, true).Members[0]
	requireNoError(t, first.Service.newConnector().HandOver(t.Context(), first.URL, []string{target.URL}, func(string) {}))
	requireNoError(t, view.updatePolicies(target.Service, subjects, true), second.Stop())
	view.checkPolicies(view.startPartitionOfView(secondViewURL).Service, subjects, false)
}

func TestReplacementOfARunningPartitionInheritsBeforeItsViewReadsIt(t *testing.T) {
	view, _ := newArchivedView(t)
	subjects := view.createSubjects()
	running := view.startPartitionOfView(firstViewURL)
	view.checkPolicies(running.Service, subjects, false)
	requireNoError(t, view.updatePolicies(running.Service, subjects, false))
	requireNoError(t, view.startGroup(ids.AllSlots, 1, false).Members[0].Stop()) // An abandoned attempt.
	replacement := view.startGroup(ids.AllSlots, 1, false).Members[0]
	requireNoError(t, view.updatePolicies(running.Service, subjects, true))

	client := replacement.Service.newConnector().IdentifyView(firstViewURL).NewPartition(ids.AllSlots, []string{replacement.URL})
	if _, err := client.ListTakedowns(t.Context(), remote.TakedownPage{Limit: 10}); !errors.Is(err, viewstate.ErrUnavailable) {
		t.Fatalf("the view's first request has error = %v, expected ErrUnavailable", err)
	}
	waitUntilAdmitted(t, replacement, firstViewURL)
	view.checkPolicies(replacement.Service, subjects, true)
}

func TestRebuildInheritsThePoliciesOfAnEarlierRelease(t *testing.T) {
	view, _ := newArchivedView(t)
	subjects, other := view.createSubjects(), view.startPartitionOfView(firstViewURL)
	view.checkPolicies(other.Service, subjects, false)
	requireNoError(t, view.updatePolicies(other.Service, subjects, true))
	policies, err := other.Service.archive.MergePolicies(t.Context(), nil)
	requireNoError(t, err, other.Service.viewArchive.RaisePolicies(t.Context(), policies))
	view.checkPolicies(view.startPartitionOfView(secondViewURL).Service, subjects, true)
}
