package indexer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/platform/archive/archivetest"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/objectstore/objectstoretest"
	"mumble.social/mumble/internal/sync/hostpolicy"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/viewstate"
)

const bannedHostURL = "https://banned.test"

func TestMergedPoliciesAreEqualAndKeepTheLatestDecision(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		stored := policySet{"key": {random.Int64N(4), fmt.Sprint(random.IntN(2))}}
		archived, err := decodePolicies(policySet{"key": {random.Int64N(4), fmt.Sprint(random.IntN(2))}}.encode())
		requireNoError(t, err)
		recent, expected := policySet{}, archived["key"].value
		if random.IntN(4) == 0 {
			recent = stored
		}
		if len(recent) > 0 || stored["key"].version >= archived["key"].version {
			expected = stored["key"].value
		}
		toStore, toArchive := mergePolicies(stored, archived, recent)
		if raised, exists := toArchive.encode()["key"]; exists && raised <= archived.encode()["key"] {
			t.Fatalf("%q does not replace %+v", raised, archived)
		}
		maps.Copy(stored, toStore)
		maps.Copy(archived, toArchive)
		if stored["key"] != archived["key"] || stored["key"].value != expected {
			t.Fatalf("stored = %+v and archived = %+v, expected the value %q in both", stored, archived, expected)
		}
	}
}

// createSubjects returns the takedowns of a new account, and of a record of another.
func (v *testView) createSubjects() []repostore.Takedown {
	v.CreateAccounts(2)
	accounts := v.Accounts[len(v.Accounts)-2:]
	v.WriteRecords(accounts[1], 4, 1000)
	path := slices.Min(slices.Collect(maps.Keys(v.Repositories[accounts[1].DID].Records)))
	return []repostore.Takedown{{DID: accounts[0].DID}, {DID: accounts[1].DID, Path: path}}
}

func (v *testView) updatePolicies(x *Indexer, subjects []repostore.Takedown, isApplied bool) error {
	_, err := x.UpdateHost(v.t.Context(), hostpolicy.Update{Hostname: bannedHostURL, Banned: &isApplied})
	for _, subject := range subjects {
		subject.IsApplied = isApplied
		err = errors.Join(err, x.UpdateTakedown(v.t.Context(), subject))
	}
	return err
}

// checkPolicies waits until the accounts of subjects are stored, and fails unless the first such answer has the expected state.
func (v *testView) checkPolicies(x *Indexer, subjects []repostore.Takedown, isApplied bool) {
	v.t.Helper()
	for _, subject := range subjects {
		daemontest.WaitUntil(v.t, "the account is stored", func() error {
			queries := []viewstate.Query{{Kind: viewstate.QueryAccount, DID: subject.DID}, {Kind: viewstate.QueryPaths, DID: subject.DID, Limit: 1}}
			response, err := x.Fill(v.t.Context(), viewstate.FeedPosition{}, queries)
			if err != nil || !response.Results[0].Found || subject.Path != "" && len(response.Results[1].Records) == 0 {
				return fmt.Errorf("results = %+v, error = %v", response.Results, err)
			}
			if isHidden := !response.Results[0].Account.Active || subject.Path != "" && response.Results[1].Records[0].IsTakenDown; isHidden != isApplied {
				v.t.Fatalf("%+v has isHidden=%t, expected %t", subject, isHidden, isApplied)
			}
			return nil
		})
	}
	if policy := x.getEngine().GetHostPolicy(bannedHostURL); policy.Banned != isApplied {
		v.t.Fatalf("host policy = %+v, expected banned=%t", policy, isApplied)
	}
}

func startInDirectory(t *testing.T, member *testMember, directory string) {
	requireNoError(t, member.Stop())
	member.Config.DataDir = directory
	member.Start()
}

func TestPoliciesSurviveEmptyAndOldDisks(t *testing.T) {
	view, _ := newArchivedView(t)
	member, subjects := view.newStandalone(), view.createSubjects()
	member.Start()
	view.checkPolicies(member.Service, subjects, false)
	requireNoError(t, member.Stop())
	diskBeforeTakedown := copyDisk(t, member)
	member.Start()
	member.WaitUntilReady()
	requireNoError(t, view.updatePolicies(member.Service, subjects, true))
	diskBeforeReversal := member.Config.DataDir

	startInDirectory(t, member, diskBeforeTakedown)
	view.checkPolicies(member.Service, subjects, true)
	startInDirectory(t, member, t.TempDir())
	view.checkPolicies(member.Service, subjects, true)
	requireNoError(t, view.Host.Stop()) // The accounts then arrive after the partition has begun to serve.
	startInDirectory(t, member, t.TempDir())
	member.WaitUntilReady()
	view.Host.Start()
	view.checkPolicies(member.Service, subjects, true)

	requireNoError(t, view.updatePolicies(member.Service, subjects, false))
	view.waitUntilMatching(member.Service)
	startInDirectory(t, member, diskBeforeReversal)
	view.checkPolicies(member.Service, subjects, false)
}

func TestPolicyAppliesAtOnceAndIsAcknowledgedOnceArchived(t *testing.T) {
	view, store := newArchivedView(t)
	member, subjects := view.newStandalone(), view.createSubjects()
	member.Start()
	view.checkPolicies(member.Service, subjects, false)
	requireNoError(t, view.updatePolicies(member.Service, subjects, false))
	store.SetFault(objectstoretest.Fault{IsRefused: true})
	if err := view.updatePolicies(member.Service, subjects, true); !errors.Is(err, viewstate.ErrUnavailable) {
		t.Fatalf("error = %v without the archive, expected ErrUnavailable", err)
	}
	view.checkPolicies(member.Service, subjects, true)
	if policy, err := member.Service.UpdateHost(t.Context(), hostpolicy.Update{Hostname: bannedHostURL}); err != nil || !policy.Banned {
		t.Errorf("policy = %+v, error = %v; expected the ban", policy, err)
	}
	member.Restart()
	store.SetFault(objectstoretest.Fault{})
	waitForArchivedPolicies(t, member)
	view.checkPolicies(member.Service, subjects, true)
	startInDirectory(t, member, t.TempDir())
	view.checkPolicies(member.Service, subjects, true)
}

// waitForArchivedPolicies waits until the archive has the member's policies, without causing that.
func waitForArchivedPolicies(t *testing.T, member *testMember) {
	t.Helper()
	daemontest.WaitUntil(t, "the archive has the stored policies", func() error {
		stored, loadErr := waitForSession(t, member).policies.loadPolicies()
		archived, err := member.Service.archive.MergePolicies(t.Context(), nil)
		if loadErr != nil || err != nil || !maps.Equal(archived, stored.encode()) {
			return fmt.Errorf("archived = %v, stored = %v, error = %v", archived, stored, errors.Join(loadErr, err))
		}
		return nil
	})
}

func TestExistingPoliciesRegisterThemselves(t *testing.T) {
	view := newTestView(t)
	member, subjects := view.newStandalone(), view.createSubjects()
	member.Start()
	view.checkPolicies(member.Service, subjects, false)
	// An earlier release stores no versions.
	_, err := member.Service.getEngine().UpdateHost(t.Context(), hostpolicy.Update{Hostname: bannedHostURL, Banned: new(true)})
	for _, subject := range subjects {
		subject.IsApplied = true
		requireNoError(t, waitForSession(t, member).executeControl(t.Context(), repostore.Control{Takedown: &subject}))
	}
	requireNoError(t, err, member.Stop())
	member.Config.Archive = archivetest.NewLocation()
	member.Start()
	member.WaitUntilReady()
	startInDirectory(t, member, t.TempDir())
	view.checkPolicies(member.Service, subjects, true)
}

func TestSuccessorsArchiveTheirPolicies(t *testing.T) {
	view, _ := newArchivedView(t)
	source, subjects := view.startGroup(ids.AllSlots, 1, false), view.createSubjects()
	view.checkPolicies(source.Members[0].Service, subjects, false)
	requireNoError(t, view.updatePolicies(source.Members[0].Service, subjects, true))
	low, high := view.startGroup(lowSlots, 1, true), view.startGroup(highSlots, 1, true)
	requireNoError(t, source.Members[0].Service.newConnector().HandOver(t.Context(), source.URL, []string{low.URL, high.URL}, func(string) {}))
	for _, member := range []*testMember{low.Members[0], high.Members[0]} {
		slots := member.Service.Slots()
		ownSubjects := slices.DeleteFunc(slices.Clone(subjects), func(subject repostore.Takedown) bool { return !slots.Contains(subject.DID.Slot()) })
		view.checkPolicies(member.Service, ownSubjects, true)
		waitForArchivedPolicies(t, member)
		config := member.Service.config
		config.Standby = false
		member.Open = func(node *daemon.Node) (*Indexer, error) { return Open(node, config) }
		startInDirectory(t, member, t.TempDir())
		member.WaitUntilReady()
		view.checkPolicies(member.Service, ownSubjects, true)
	}
}

func TestPoliciesSurviveARebuildAtOtherURLsAndSlots(t *testing.T) {
	view, _ := newArchivedView(t)
	first, subjects := view.startGroup(ids.AllSlots, 1, false).Members[0], view.createSubjects()
	view.checkPolicies(first.Service, subjects, false)
	requireNoError(t, view.updatePolicies(first.Service, subjects, true), first.Stop())

	for _, member := range slices.Concat(view.startGroup(lowSlots, 1, false).Members, view.startGroup(highSlots, 1, false).Members) {
		slots := member.Service.Slots()
		ownSubjects := slices.DeleteFunc(slices.Clone(subjects), func(subject repostore.Takedown) bool { return !slots.Contains(subject.DID.Slot()) })
		view.checkPolicies(member.Service, ownSubjects, true)
		waitForArchivedPolicies(t, member)
		requireNoError(t, view.updatePolicies(member.Service, ownSubjects, false), member.Stop())
	}

	// The record at the first URL still has the takedowns.
	startInDirectory(t, first, t.TempDir())
	first.WaitUntilReady()
	view.checkPolicies(first.Service, subjects, false)
}

func TestPartitionWithAnotherSecretKeepsOnlyThePoliciesOfItsURL(t *testing.T) {
	view, _ := newArchivedView(t)
	member, subjects := view.startGroup(ids.AllSlots, 1, false).Members[0], view.createSubjects()
	other := view.startGroup(ids.AllSlots, 1, false).Members[0]
	view.checkPolicies(member.Service, subjects, false)
	requireNoError(t, view.updatePolicies(member.Service, subjects, true))
	requireNoError(t, other.Stop())
	other.Start()
	other.WaitUntilReady()
	view.checkPolicies(other.Service, subjects, false) // A current disk inherits nothing.

	for rebuilt, isApplied := range map[*testMember]bool{member: true, other: false} {
		config := rebuilt.Service.config
		config.Replication.Secret += rebuilt.URL
		rebuilt.Open = func(node *daemon.Node) (*Indexer, error) { return Open(node, config) }
		startInDirectory(t, rebuilt, t.TempDir())
		rebuilt.WaitUntilReady()
		view.checkPolicies(rebuilt.Service, subjects, isApplied)
	}
}
